package io.starling.cluster.agent;

import io.starling.cluster.wire.Cut;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Turns the leader's "settled up to snapshot S" into a time on this node's clock.
 *
 * <p>A heartbeat that a cut confirms was sent before that cut existed, and so before any gateway heard of it. Once the
 * cut is settled, every write that had reached any gateway when the heartbeat was sent has had its outcome.
 */
final class Coverage {
    private static final int MOST_WAITING = 1_000;

    private final ArrayDeque<Confirmed> waiting = new ArrayDeque<>();
    private @Nullable Confirmed newest;
    private @Nullable Confirmed covered;

    /** Returns the cut with the newest barrier and coverage that are known. */
    Cut complete(Cut cut, long settled) {
        if (cut.getFloor() != 0 && (newest == null || cut.getAskedNanos() - newest.askedNanos > 0)) {
            newest = new Confirmed(cut.getSnapshot(), cut.getFloor(), cut.getAskedNanos());
            waiting.addLast(newest);
            if (waiting.size() > MOST_WAITING) {
                waiting.removeFirst();
            }
        }
        while (!waiting.isEmpty() && waiting.getFirst().snapshot <= settled) {
            covered = waiting.removeFirst();
        }
        Cut.Builder complete = cut.toBuilder().clearShards();
        if (newest != null) {
            complete.setFloor(newest.floor).setAskedNanos(newest.askedNanos);
        }
        if (covered != null) {
            complete.setCoveredNanos(covered.askedNanos);
        }
        return complete.build();
    }

    private record Confirmed(long snapshot, long floor, long askedNanos) {}
}
