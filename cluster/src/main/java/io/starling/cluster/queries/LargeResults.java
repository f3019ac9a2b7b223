package io.starling.cluster.queries;

import io.starling.api.Fields;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Holds the pieces of large results, and sends them no faster than leaves room for a stream's other queries. The regions
 * together gather a result many times as fast as a subscriber reads it.
 */
final class LargeResults {
    /** A change of this size is large, and a large one is cut into pieces of about this size. */
    static final int PIECE_BYTES = 128 << 10;

    private final Map<Plan, ArrayDeque<byte[]>> unsent = new LinkedHashMap<>();
    private final Fields field = new Fields();

    /** Copies the change. Returns false if the node's callers have no room for it. */
    boolean add(Plan plan, byte[] change, int offset, int length) {
        plan.paced = true;
        ArrayDeque<byte[]> pieces = unsent.computeIfAbsent(plan, unused -> new ArrayDeque<>());
        // A key occurs once at most and a reset comes first, so a change can be cut between any two fields.
        int from = offset;
        for (field.open(change, offset, offset + length); field.next(); ) {
            if (field.end() - from >= PIECE_BYTES || field.end() == offset + length) {
                pieces.add(Arrays.copyOfRange(change, from, field.end()));
                from = field.end();
            }
        }
        return plan.stream.outlet.subscriber.hold(length);
    }

    void drop(Plan plan) {
        if (plan.paced) {
            plan.paced = false;
            Objects.requireNonNull(unsent.remove(plan))
                    .forEach(piece -> plan.stream.outlet.subscriber.hold(-piece.length));
        }
    }

    /** Sends what the streams have room for, and returns the plans that have nothing left to send. */
    List<Plan> send() {
        List<Plan> drained = new ArrayList<>(0);
        unsent.forEach((plan, pieces) -> {
            Outlet outlet = plan.stream.outlet;
            while (!pieces.isEmpty() && outlet.takeRoomForPiece(pieces.getFirst().length)) {
                byte[] piece = pieces.removeFirst();
                plan.stream.result(plan.number, piece, 0, piece.length, true, true);
                outlet.subscriber.hold(-piece.length);
            }
            if (pieces.isEmpty()) {
                drained.add(plan);
            }
        });
        drained.forEach(this::drop);
        return drained;
    }
}
