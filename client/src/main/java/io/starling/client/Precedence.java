package io.starling.client;

import io.starling.api.v1.Write;

/**
 * Which writes to one object may share a request. The cluster can refuse one write of a request and apply the next, and
 * a retry would then come out of order. So a write may only follow those that it makes needless.
 */
final class Precedence {
    static final int BITS = 2;
    static final int MASK = (1 << BITS) - 1;

    /** A report that leaves the tags alone, or a write whose order does not matter. */
    static final int PLAIN = 0;

    /** A report that replaces the tags. */
    static final int TAGGED = 1;

    /** It follows only its like: after a newer report that was refused, it would clear what it should leave alone. */
    static final int REMOVAL = 2;

    /** It follows none, and none follows it. All its bits are set. */
    static final int ALONE = MASK;

    private Precedence() {}

    static int of(Write write) {
        return switch (write.getOp()) {
            case UPDATE -> write.hasTags() ? TAGGED : PLAIN;
            case REMOVE -> REMOVAL;
            case RESTORE -> write.getStored().hasKey() ? PLAIN : ALONE;
            case FORGET -> PLAIN;
            default -> ALONE;
        };
    }

    static boolean mayFollow(int later, int earlier) {
        return later == earlier ? later != ALONE : earlier == PLAIN && later == TAGGED;
    }
}
