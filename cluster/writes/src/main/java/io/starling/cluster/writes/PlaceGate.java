package io.starling.cluster.writes;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.FillingTurns;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Says, for one batch, which pieces must wait for one of the {@link FillingTurns}. Those of other spaces pass them. */
final class PlaceGate {
    /** Then a piece goes without places, so that only its new ids are refused, and only they are late. */
    private static final long PATIENCE_NANOS = Freshness.GRACE_NANOS / 2;

    private final Env env;
    private final FillingTurns turns;
    private final BatchEncoder encoder;
    private final Map<Account, Integer> places = new HashMap<>();
    private final Set<Account> waiting = new HashSet<>();

    PlaceGate(Env env, FillingTurns turns, BatchEncoder encoder) {
        this.env = env;
        this.turns = turns;
        this.encoder = encoder;
    }

    /** Takes the pieces in their order. */
    boolean holdsBack(Piece piece) {
        Account account = piece.request.account;
        if (!account.hasMaxIds()) {
            return false;
        }
        int own = encoder.rowsWithoutHint(piece.rows);
        boolean lacksTurn = own > 0
                && turns.needsTurn(account, places.merge(account, own, Integer::sum))
                && !turns.tryTurn(account);
        if (lacksTurn && hasPatience(piece)) {
            waiting.add(account);
        }
        piece.rows.setPlaceless(lacksTurn);
        return waiting.contains(account);
    }

    private boolean hasPatience(Piece piece) {
        long sinceNanos = piece.awaitsTurnNanos.orElseGet(env::nanos);
        piece.awaitsTurnNanos = OptionalLong.of(sinceNanos);
        return env.nanos() - sinceNanos < PATIENCE_NANOS;
    }
}
