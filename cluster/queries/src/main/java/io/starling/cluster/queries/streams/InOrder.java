package io.starling.cluster.queries.streams;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.ChangeBuffer;
import io.starling.api.v1.Progress;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.timeline.Timeline;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * For a stream whose snapshots never fall. Its results wait until all its queries are exact at one snapshot. A query that
 * holds the others up until they would go stale is left out and called stale itself.
 */
final class InOrder implements Progression {

    /** Above the time between anchors, so that hosts which skip different snapshots can still meet. */
    private static final long LEAST_GAIN_NANOS = MILLISECONDS.toNanos(120);

    /** In an overload all is stale anyway, and the hosts take turns at being last. */
    private static final long LEAST_GAIN_IN_OVERLOAD_NANOS = MILLISECONDS.toNanos(1000);

    /** Among very many queries some are always between two placings, and must not set the pace for all. */
    private static final int QUERIES_PER_NEGLIGIBLE_GAP = 1000;

    private static final long NEGLIGIBLE_GAP_NANOS = MILLISECONDS.toNanos(60);

    /** Every progress lists all the stale queries, so a long list is sent less often. */
    private static final long NANOS_PER_STALE_QUERY = 5_000;

    private static final byte[] NO_CHANGE = {};

    private final Timeline timeline;
    private final Coverage coverage;
    private final Outlet outlet;

    /** Queries with results that came after the progress had passed them. Those went out as pieces. */
    private final BitSet unfinished = new BitSet(0);

    /** Those of them that have had no whole result, so that progress need not name them. */
    private final BitSet unseen = new BitSet(0);

    /** The queries that are not exact at the progress. */
    private final BitSet excepted = new BitSet(0);

    private long snapshot;
    private long sentNanos;
    private boolean toldStale;

    InOrder(Timeline timeline, Coverage coverage, Outlet outlet) {
        this.timeline = timeline;
        this.coverage = coverage;
        this.outlet = outlet;
    }

    @Override
    public void add(int number, long at, byte[] change, int offset, int length, boolean more, boolean first) {
        boolean late = at < snapshot;
        if (late || (more && at == snapshot)) {
            excepted.set(number);
        }
        if (late && !more) {
            unfinished.set(number);
            unseen.set(number, first || unseen.get(number));
        } else if (!more && !unseen.isEmpty()) {
            unseen.clear(number);
        }
        if (late) {
            var later = new ChangeBuffer();
            later.begin(snapshot, 0);
            later.append(change, offset, length, at);
            outlet.results.add(snapshot, number, later.array(), 0, later.size(), true);
        } else {
            outlet.results.add(at, number, change, offset, length, more);
        }
    }

    @Override
    public void forget(int number) {
        unfinished.clear(number);
        unseen.clear(number);
        excepted.clear(number);
    }

    @Override
    public boolean send(boolean overdue, int queries, long nowNanos) {
        Staleness staleness = outlet.staleness;
        boolean touched = staleness.review(outlet.reaches, snapshot, nowNanos);
        if (!overdue
                && !touched
                && nowNanos - sentNanos < NANOS_PER_STALE_QUERY * (staleQueries() + staleness.markedQueries())) {
            return false;
        }
        boolean first = snapshot == 0;
        if (first) {
            snapshot = Math.min(timeline.newest(), outlet.results.oldest());
        }
        if (snapshot > staleness.sendsThrough()) {
            return false;
        }
        long next = choose(queries, nowNanos);
        BitSet left = coverage.notAt(next);
        if (next == snapshot) {
            left.and(excepted); // What has been said of this snapshot stays true.
        }
        boolean stale = staleness.areAllStale(next, nowNanos);
        boolean news = next > snapshot || stale != toldStale || !left.equals(excepted) || outlet.hasNewsThrough(next);
        if (!news && !overdue && !first && !touched) {
            return false;
        }
        if (Math.min(next, outlet.results.oldest()) < snapshot) {
            Invariant.check(false, "A stream in order would go back from the snapshot %d", snapshot);
        }
        finishPieces(next, left);
        Progress.Builder progress = Progress.newBuilder();
        left.stream().filter(number -> !unseen.get(number)).forEach(progress::addExcept);
        outlet.blame(progress, progress.getExceptCount(), coverage.gaps.prolongedAmong(left));
        outlet.sendThrough(next, progress, nowNanos);
        coverage.gaps.onTold(next, left);
        snapshot = next;
        excepted.clear(); // Storing the new set in this old object would make work for the collector.
        excepted.or(left);
        toldStale = stale;
        sentNanos = nowNanos;
        return true;
    }

    /** Each of its progresses says all that the earlier ones did. */
    @Override
    public void setAside(int queries, long nowNanos) {
        send(false, queries, nowNanos);
    }

    @Override
    public boolean isStale(int number) {
        return excepted.get(number);
    }

    @Override
    public int staleQueries() {
        return excepted.cardinality();
    }

    @Override
    public long snapshot() {
        return snapshot;
    }

    private void finishPieces(long at, BitSet left) {
        for (int number = unfinished.nextSetBit(0); number >= 0; number = unfinished.nextSetBit(number + 1)) {
            if (!left.get(number)) {
                outlet.results.add(at, number, NO_CHANGE, 0, 0, false);
                unfinished.clear(number);
                unseen.clear(number);
            }
        }
    }

    /** The newest snapshot at which all that is worth waiting for is exact, or else that of the last progress. */
    private long choose(int queries, long nowNanos) {
        long most = outlet.staleness.sendsThrough();
        long lead = Math.min(most, coverage.lead(timeline.newest()));
        boolean patient = timeline.ageNanos(snapshot, nowNanos) < Freshness.AWAITED_NANOS;
        List<Coverage.Tie> ties = new ArrayList<>();
        Coverage.Tie last = null;
        for (Coverage.Tie tie : coverage.ties()) {
            if ((patient && tie.newest() >= snapshot) || !isFarBehind(tie.newest(), lead, nowNanos)) {
                ties.add(tie);
                last = last == null || tie.newest() < last.newest() ? tie : last;
            }
        }
        long top = last == null ? lead : last.reported.before(most + 1);
        BitSet gaps = top > snapshot && !coverage.gaps.isEmpty()
                ? awaitedGaps(patient, top, queries, nowNanos)
                : new BitSet(0);
        for (long next = top; next > snapshot; next = last == null ? 0 : last.reported.before(next)) {
            if (allCover(next, ties, gaps)) {
                return next;
            }
        }
        return snapshot;
    }

    private BitSet awaitedGaps(boolean patient, long top, int queries, long nowNanos) {
        BitSet gaps = coverage.gaps.brief();
        gaps.andNot(excepted);
        long lagNanos = timeline.lagNanos(snapshot, nowNanos) - timeline.lagNanos(top, nowNanos);
        boolean waits = (long) gaps.cardinality() * QUERIES_PER_NEGLIGIBLE_GAP < queries
                ? lagNanos < NEGLIGIBLE_GAP_NANOS
                : patient || !isFarBehind(snapshot, top, nowNanos);
        return waits ? gaps : new BitSet(0);
    }

    /**
     * Whether going on to the lead would make results much fresher. It would not while the cuts pause, or while they
     * cover no new writes. That would only mark queries before their time.
     */
    private boolean isFarBehind(long behind, long lead, long nowNanos) {
        long gainNanos = outlet.staleness.areAllStale(lead, nowNanos)
                ? MICROSECONDS.toNanos(lead - behind)
                : timeline.ageNanos(behind, nowNanos) - timeline.ageNanos(lead, nowNanos);
        return gainNanos >= (timeline.hasOverdueWrites() ? LEAST_GAIN_IN_OVERLOAD_NANOS : LEAST_GAIN_NANOS);
    }

    private boolean allCover(long next, List<Coverage.Tie> ties, BitSet gaps) {
        for (Coverage.Tie tie : ties) {
            if (!tie.covers(next)) {
                return false;
            }
        }
        return gaps.isEmpty() || coverage.gaps.allCover(next, gaps);
    }
}
