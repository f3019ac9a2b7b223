package io.starling.cluster.writes;

import io.starling.cluster.env.Env;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.tickets.TicketBook;
import java.util.Optional;

/** Holds writes to their space's limits. */
final class SpaceLimits {
    private final Env env;
    private final Accounts accounts;
    private final TicketBook book;

    SpaceLimits(Env env, Accounts accounts, TicketBook book) {
        this.env = env;
        this.accounts = accounts;
        this.book = book;
    }

    /** Empty if its space has been deleted. */
    Optional<Account> accountOf(Writes request) {
        return accounts.numbered(request.space());
    }

    /** Cuts the request to what its space's rate allows. Returns the space, unless it has been deleted. Any thread may call it. */
    Optional<Account> admit(Writes request) {
        Account account = accountOf(request).orElse(null);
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
        if (account.isThrottled(now)) {
            book.onLimited(account.name());
        }
        return Optional.of(account);
    }

    /** Comes before the piece's reply. */
    void onAnswered(Piece piece, long nowNanos) {
        Account account = piece.request.account;
        piece.rows.releasePlaces();
        if (piece.refusedForSpace > 0) {
            String why = account.tooManyIds();
            account.onRefused(piece.refusedForSpace, why, nowNanos);
            boolean lasts = account.isFull() || account.end().isPresent();
            piece.request.outcomes.setFailure(why, lasts ? GrowthLimit.RETRY_AFTER_MS : Piece.RETRY_AFTER_MS);
            piece.staleShards |= lasts ? 0 : piece.placelessShards;
        }
    }
}
