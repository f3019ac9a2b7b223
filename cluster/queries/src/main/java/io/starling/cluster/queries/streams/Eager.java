package io.starling.cluster.queries.streams;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.Progress;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.timeline.Timeline;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.BitSet;

/**
 * For a stream that has asked to wait for nothing. Each snapshot that one of its hosts has newly reached gets a progress,
 * which leaves out the queries of the hosts that have not.
 */
final class Eager implements Progression {
    /** A late progress may wait for a part in so many of its lateness. */
    private static final int PARTS_OF_LATENESS = 5;

    private final Timeline timeline;
    private final Coverage coverage;
    private final Outlet outlet;
    private final BitSet toldStale = new BitSet(0);
    private boolean toldAllStale;
    private long snapshot;

    Eager(Timeline timeline, Coverage coverage, Outlet outlet) {
        this.timeline = timeline;
        this.coverage = coverage;
        this.outlet = outlet;
    }

    @Override
    public void add(int number, long at, byte[] change, int offset, int length, boolean more, boolean first) {
        outlet.results.add(at, number, change, offset, length, more);
    }

    @Override
    public void forget(int number) {
        toldStale.clear(number);
    }

    @Override
    public boolean send(boolean overdue, int queries, long nowNanos) {
        Staleness staleness = outlet.staleness;
        boolean touched = staleness.review(outlet.reaches, snapshot, nowNanos);
        long top = staleness.sendsThrough();
        long lead = Math.min(top, coverage.lead(timeline.newest()));
        boolean allStale = staleness.areAllStale(lead, nowNanos);
        BitSet stale = allStale
                ? toldStale
                : coverage.behind(
                        timeline.freshFrom(outlet.space, staleness.leave(nowNanos), coverage.oldest(), nowNanos));
        BitSet newlyStale = (BitSet) stale.clone();
        newlyStale.andNot(toldStale);
        toldStale.and(stale); // Storing the new set in this old object would make work for the collector.
        toldStale.or(stale);
        LongSortedSet reached = newlyReached(top, nowNanos);
        if (overdue
                || touched
                || allStale != toldAllStale
                || !newlyStale.isEmpty()
                || ((outlet.hasNews() || lead > snapshot) && isWorthTelling(lead, snapshot, nowNanos))) {
            reached.add(lead);
        }
        toldAllStale = allStale;
        boolean sent = false;
        for (long each : reached) {
            // A progress that is stale itself would say so of all queries.
            if (!allStale && staleness.areAllStale(each, nowNanos)) {
                outlet.sendThrough(each, null, nowNanos);
            } else {
                sendProgress(each, newlyStale, nowNanos);
                newlyStale.clear();
                sent = true;
            }
        }
        outlet.sendThrough(Math.min(top, timeline.newest()), null, nowNanos);
        return sent;
    }

    @Override
    public void setAside(int queries, long nowNanos) {
        outlet.staleness.review(outlet.reaches, snapshot, nowNanos);
        outlet.sendThrough(outlet.staleness.sendsThrough(), null, nowNanos);
    }

    @Override
    public boolean isStale(int number) {
        return toldStale.get(number);
    }

    @Override
    public int staleQueries() {
        return toldStale.cardinality();
    }

    @Override
    public long snapshot() {
        return snapshot;
    }

    private void sendProgress(long at, BitSet newlyStale, long nowNanos) {
        BitSet behind = coverage.notAt(at);
        behind.or(toldStale);
        Progress.Builder progress =
                Progress.newBuilder().setBehind(UnsafeByteOperations.unsafeWrap(behind.toByteArray()));
        newlyStale.stream().forEach(progress::addExcept);
        outlet.blame(progress, toldStale.cardinality(), coverage.gaps.prolongedAmong(toldStale));
        outlet.sendThrough(at, progress, nowNanos);
        coverage.gaps.onTold(at, behind);
        snapshot = Math.max(snapshot, at);
    }

    /** Each host's newest snapshot, the anchors on its way there, and the snapshots of the results, up to the top. */
    private LongSortedSet newlyReached(long top, long nowNanos) {
        LongSortedSet reached = new LongAVLTreeSet();
        outlet.results.forEachSnapshot(each -> {
            if (each <= top && isWorthTelling(each, each, nowNanos)) {
                reached.add(each);
            }
        });
        for (Coverage.Tie tie : coverage.ties()) {
            long newest = tie.reported.before(top + 1);
            if (newest <= tie.told || !isWorthTelling(newest, tie.told, nowNanos)) {
                continue;
            }
            for (long each = newest; each > tie.told && each >= tie.from; each = tie.reported.before(each)) {
                if (each == newest || Snapshots.isAnchor(each)) {
                    reached.add(each);
                }
            }
            tie.told = newest;
        }
        return reached;
    }

    /**
     * A progress takes a bit for each query, and late hosts are seldom level, so each needs its own. The later a snapshot is,
     * the larger the step must therefore be, or a full link would get ever fuller.
     */
    private boolean isWorthTelling(long reached, long told, long nowNanos) {
        long lateNanos =
                Math.min(timeline.ageNanos(reached, nowNanos), Freshness.PROMISED_NANOS) - Freshness.PROMISED_NANOS / 4;
        return NANOSECONDS.toMicros(lateNanos) / PARTS_OF_LATENESS <= Math.max(0, reached - told);
    }
}
