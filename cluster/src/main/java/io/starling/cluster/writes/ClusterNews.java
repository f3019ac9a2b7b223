package io.starling.cluster.writes;

import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.View;
import java.util.Optional;

/** The newest that a gateway has heard from the sequencer. */
final class ClusterNews {
    private View view = View.getDefaultInstance();
    private long snapshot;
    private long floor;
    private long askedNanos;
    private boolean barrierWanted;

    void onView(View next) {
        view = next;
    }

    void onCut(Cut cut) {
        snapshot = cut.getSnapshot();
        if (cut.getFloor() != 0) {
            floor = cut.getFloor();
            askedNanos = cut.getAskedNanos();
        }
    }

    long snapshot() {
        return snapshot;
    }

    Optional<String> primaryNode(int shard) {
        return shard < view.getShardsCount() && view.getShards(shard).hasPrimary()
                ? Optional.of(view.getShards(shard).getPrimary().getNode())
                : Optional.empty();
    }

    /** A snapshot that covers all that was committed before this time, or 0 if none is known yet. */
    long floorAfter(long nanos) {
        if (floor != 0 && askedNanos > nanos) {
            return floor;
        }
        wantBarrier();
        return 0;
    }

    void wantBarrier() {
        barrierWanted = true;
    }

    /** Whether something has asked for a barrier since the last call. */
    boolean takeBarrierWish() {
        boolean wanted = barrierWanted;
        barrierWanted = false;
        return wanted;
    }
}
