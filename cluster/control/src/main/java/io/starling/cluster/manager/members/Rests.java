package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.Map;

/** How long nodes stay without some work. One that is relieved of it no longer looks bad, so each relapse lengthens its rest. */
final class Rests {
    static final long FIRST_NANOS = SECONDS.toNanos(4);

    private static final int RELAPSE = 4;
    private static final long LONGEST_NANOS = FIRST_NANOS * RELAPSE * RELAPSE * RELAPSE;

    /** Counts from when the node last looked bad. */
    private record Rest(long fromNanos, long lengthNanos) {
        long nanosPastEnd(long nowNanos) {
            return nowNanos - fromNanos - lengthNanos;
        }
    }

    private final Map<Peer, Rest> rests = new HashMap<>();

    /** Goes on from an earlier leader's verdict. */
    void inherit(Peer node, long lengthNanos, boolean goesOn, long nowNanos) {
        long length = Math.max(FIRST_NANOS, lengthNanos);
        rests.put(node, new Rest(goesOn ? nowNanos : nowNanos - length, length));
    }

    /** Starts a rest, or starts the present one over. */
    void impose(Peer node, long nowNanos) {
        long lengthNanos =
                rests.containsKey(node) ? lengthNanos(node) * (holds(node, nowNanos) ? 1 : RELAPSE) : FIRST_NANOS;
        rests.put(node, new Rest(nowNanos, Math.min(LONGEST_NANOS, lengthNanos)));
    }

    boolean holds(Peer node, long nowNanos) {
        Rest rest = rests.get(node);
        return rest != null && rest.nanosPastEnd(nowNanos) < 0;
    }

    /** Of its last rest, or 0. */
    long lengthNanos(Peer node) {
        Rest rest = rests.get(node);
        return rest == null ? 0 : rest.lengthNanos;
    }

    boolean hasRelapsedTwice(Peer node) {
        return lengthNanos(node) >= FIRST_NANOS * RELAPSE * RELAPSE;
    }

    void forgetOld(long nowNanos) {
        rests.values().removeIf(rest -> rest.nanosPastEnd(nowNanos) > LONGEST_NANOS);
    }
}
