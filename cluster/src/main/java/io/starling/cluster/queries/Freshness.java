package io.starling.cluster.queries;

import io.starling.cluster.env.Lease;
import io.starling.cluster.wire.Cut;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.concurrent.TimeUnit;

/** What the cuts say about time: which snapshot a new query needs, and how old a snapshot is. */
final class Freshness {
    /** Leaves room, within the promised 500 ms, for the wait until the next progress. */
    private static final long STALE_NANOS = TimeUnit.MILLISECONDS.toNanos(430);

    private static final long UNKNOWN_AGE_NANOS = TimeUnit.DAYS.toNanos(1);
    private static final int KEPT_CUTS = 512;

    final Lease lease = new Lease();

    private final Long2LongSortedMap coveredNanos = new Long2LongRBTreeMap();
    private Cut newest = Cut.getDefaultInstance();

    void onCut(Cut cut) {
        lease.onCut(cut);
        newest = cut;
        if (cut.hasCoveredNanos()) {
            coveredNanos.put(cut.getSnapshot(), cut.getCoveredNanos());
            if (coveredNanos.size() > KEPT_CUTS) {
                coveredNanos.remove(coveredNanos.firstLongKey());
            }
        }
    }

    long newestSnapshot() {
        return newest.getSnapshot();
    }

    /** Whether {@link #floor} is no older than any snapshot that was committed at that time. */
    boolean hasBarrierAfter(long arrivedNanos) {
        return newest.getFloor() != 0 && newest.getAskedNanos() - arrivedNanos > 0;
    }

    boolean shedding() {
        return newest.getShedding();
    }

    long floor() {
        return newest.getFloor();
    }

    /** The snapshot holds every write that reached a gateway longer ago than this. */
    long ageNanos(long snapshot, long nowNanos) {
        Long2LongSortedMap upTo = coveredNanos.headMap(snapshot + 1);
        return upTo.isEmpty() ? UNKNOWN_AGE_NANOS : nowNanos - coveredNanos.get(upTo.lastLongKey());
    }

    boolean stale(long ageNanos, long nowNanos) {
        return ageNanos > STALE_NANOS
                || newest.getShedding()
                || lease.refusal(nowNanos).isPresent();
    }
}
