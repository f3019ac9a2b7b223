package io.starling.cluster.writes;

import io.starling.cluster.debts.Debts;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.rows.GrowthLimit;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.cluster.sources.SourceDesk;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.Accounts;
import java.util.Optional;

/**
 * Holds writes to their space's limits. What a limit keeps out is no fault of the cluster, so it never becomes a debt, which
 * would make all results stale. It counts as a sender of that space who is behind.
 */
final class SpaceLimits {
    private final Env env;
    private final Accounts accounts;
    private final SourceDesk sources;

    SpaceLimits(Env env, Accounts accounts, SourceDesk sources) {
        this.env = env;
        this.accounts = accounts;
        this.sources = sources;
    }

    /** Cuts the request to what its space's rate allows. Returns the space, unless nothing is left. Any thread may call it. */
    Optional<Account> admit(Writes request, Arrival arrival) {
        Account account = accounts.numbered(request.space()).orElse(null);
        if (account == null) {
            request.admitOnly(0, "The space has been deleted.");
            return Optional.empty();
        }
        long now = env.nanos();
        boolean followsRefusal =
                account.isThrottled(now) && request.turn().refusal().isPresent();
        int admitted = followsRefusal ? 0 : account.admitWrites(request.count(), now);
        if (admitted < request.count()) {
            request.admitOnly(admitted, followsRefusal ? account.lastRefusal() : account.tooManyWrites());
            account.onRefused(request.count() - admitted, request.whyNotAll(), now);
            request.turn().fail();
        }
        boolean waits = account.isThrottled(now) && request.forgetHolding() >= Debts.GRACE_NANOS;
        if ((waits || admitted < request.count() || (admitted > 0 && account.isAtItsRate(now)))
                && arrival.isAwaited()) {
            sources.sayBehind(account.number, true);
        }
        return admitted == 0 && request.count() > 0 ? Optional.empty() : Optional.of(account);
    }

    /** Comes before the piece's debts are made, and before its reply. */
    void onAnswered(Piece piece, long nowNanos) {
        Account account = piece.request.account;
        piece.rows.releasePlaces();
        if (piece.refusedForSpace > 0) {
            String why = account.tooManyIds();
            account.onRefused(piece.refusedForSpace, why, nowNanos);
            piece.request.outcomes.setFailure(
                    why, account.isFull() ? GrowthLimit.RETRY_AFTER_MS : Piece.RETRY_AFTER_MS);
        }
        if (piece.staleShards != 0 && account.isThrottled(nowNanos)) {
            piece.staleShards = 0;
            if (piece.request.isLive()) {
                sources.sayBehind(account.number, true);
            }
        }
    }
}
