package io.starling.cluster.queries.streams;

import io.starling.cluster.env.Freshness;
import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.timeline.Spot;
import io.starling.cluster.timeline.Spots;
import io.starling.cluster.timeline.Touch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Which of a stream's queries the spots of late writes touch. It exists only while there are some. A query is searched for when it
 * is new or reaches farther, and all are held against each new batch of spots.
 *
 * <p>Once the budget of its searches is {@linkplain #isSpent spent}, it knows nothing any more.
 */
final class Touches {
    /** So that to search again for those whose spots have ended takes a small part of the thread. */
    private static final long REST_NANOS_PER_SEARCH = 20_000;

    private static final long REST_NANOS_PER_LOOK = 1_000;

    /** The same for new spots, for which the whole stream waits. */
    private static final long MOST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long PAUSE_NANOS_PER_QUERY = 50;

    private static final class Entry {
        Extent extent;

        // A spot may come after the results that it bears on. So the extent is for the farthest reach of the last lap
        // and this one.
        float meters;
        float lapMeters;

        @Nullable
        Spot oldest;

        long until;

        final @Nullable Wake wake;

        Entry(Extent extent, float meters, @Nullable Wake wake) {
            this.wake = wake;
            this.extent = extent;
            this.meters = meters;
            lapMeters = meters;
        }
    }

    /** It knows the queries' reaches from this snapshot on. */
    final long from;

    final Spots spots;
    private final Reaches reaches;
    private final List<@Nullable Entry> entries = new ArrayList<>();
    private final BitSet touched = new BitSet();
    /** Those of them with a spot that is due and one that has not ended, so that they need no look until a spot ends. */
    private final BitSet firm = new BitSet();

    private final Touch touch;
    private long batch;
    private long endings;
    private long restsUntilNanos;
    private long pausesUntilNanos;
    private long lapNanos;
    private long reviewedNanos;

    Touches(Spots spots, Reaches reaches, long from, long nowNanos) {
        this.spots = spots;
        this.reaches = reaches;
        this.from = from;
        batch = spots.batch();
        endings = spots.endings();
        restsUntilNanos = nowNanos;
        pausesUntilNanos = nowNanos;
        lapNanos = nowNanos;
        reviewedNanos = nowNanos;
        touch = new Touch(stepsAtOnce(reaches.answered.length()));
        reaches.answered.stream().forEach(this::onReach);
    }

    boolean isSpent() {
        return touch.isSpent();
    }

    private static long stepsAtOnce(int queries) {
        return Touch.STEPS + Touch.STEPS_PER_QUERY * queries;
    }

    /** The query has a result, and may reach farther than before. */
    void onReach(int number) {
        if (isSpent()) {
            return;
        }
        float meters = reaches.meters(number);
        while (entries.size() <= number) {
            entries.add(null);
        }
        Entry entry = entries.get(number);
        if (entry == null) {
            entry = new Entry(reaches.extent(number, meters), meters, reaches.wake(number));
            entries.set(number, entry);
            search(number, entry, 0);
        } else if (meters > entry.meters) {
            entry.meters = meters;
            entry.extent = reaches.extent(number, meters);
            search(number, entry, 0);
        }
        entry.lapMeters = Math.max(entry.lapMeters, meters);
    }

    void onRecentred(int number) {
        Entry entry = number < entries.size() ? entries.get(number) : null;
        if (entry != null && entry.wake != null) {
            entry.wake.extents.add(entry.extent);
            entry.extent = reaches.extent(number, entry.meters);
            search(number, entry, entry.extent, 0);
        }
    }

    void forget(int number) {
        if (number < entries.size()) {
            entries.set(number, null);
            touched.clear(number);
            firm.clear(number);
        }
    }

    /** Whether new spots should gather for a little longer, since the last ones took much work. */
    boolean pauses(long nowNanos) {
        return batch != spots.batch() && pausesUntilNanos - nowNanos > 0;
    }

    void review(long nowNanos) {
        if (isSpent()) {
            return;
        }
        touch.earn(stepsAtOnce(entries.size()), nowNanos - reviewedNanos, 0);
        reviewedNanos = nowNanos;
        if (nowNanos - lapNanos >= Freshness.PROMISED_NANOS) {
            lapNanos = nowNanos;
            beginLap();
        }
        if (batch != spots.batch()) {
            long pauseNanos = PAUSE_NANOS_PER_QUERY * entries.size();
            for (int number = firm.nextClearBit(0); number < entries.size(); number = firm.nextClearBit(number + 1)) {
                Entry entry = entries.get(number);
                if (entry != null && spots.reach(entry.extent.bounds(), batch)) {
                    search(number, entry, batch);
                    pauseNanos += REST_NANOS_PER_SEARCH;
                } else if (entry != null) {
                    searchWake(number, entry, batch);
                }
            }
            pausesUntilNanos = nowNanos + Math.min(MOST_PAUSE_NANOS, pauseNanos);
            batch = spots.batch();
        }
        if (endings != spots.endings() && nowNanos - restsUntilNanos >= 0) {
            endings = spots.endings();
            restsUntilNanos = nowNanos + REST_NANOS_PER_LOOK * touched.cardinality();
            for (int number = touched.nextSetBit(0); number >= 0; number = touched.nextSetBit(number + 1)) {
                Entry entry = entries.get(number);
                if (entry != null && entry.oldest != null && entry.oldest.hasEnded()) {
                    searchAnew(number);
                    restsUntilNanos += REST_NANOS_PER_SEARCH;
                }
            }
        }
    }

    /** The oldest spot that touches the query, if one from before that time may do so at the snapshot or a later one. */
    @Nullable
    Spot spotOf(int number, long snapshot, long dueNanos) {
        Entry entry = touched.get(number) ? entries.get(number) : null;
        return entry != null && entry.oldest != null && entry.until > snapshot && entry.oldest.triedNanos - dueNanos < 0
                ? entry.oldest
                : null;
    }

    /** All that have one. The time never goes back from one call to the next. */
    BitSet at(long snapshot, long dueNanos) {
        BitSet numbers = (BitSet) touched.clone();
        numbers.andNot(firm);
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            if (spotOf(number, Spot.OPEN - 1, dueNanos) != null) {
                firm.set(number);
            } else if (spotOf(number, snapshot, dueNanos) == null) {
                numbers.clear(number);
            }
        }
        numbers.or(firm);
        return numbers;
    }

    private void beginLap() {
        for (int number = 0; number < entries.size(); number++) {
            Entry entry = entries.get(number);
            if (entry == null) {
                continue;
            }
            if (entry.lapMeters < entry.meters) {
                entry.meters = entry.lapMeters;
                entry.extent = reaches.extent(number, entry.meters);
                if (touched.get(number)) {
                    searchAnew(number);
                }
            }
            if (entry.wake != null && entry.wake.beginLap() && touched.get(number)) {
                searchAnew(number);
            }
            entry.lapMeters = reaches.meters(number);
        }
    }

    private void searchAnew(int number) {
        Entry entry = entries.get(number);
        touched.clear(number);
        firm.clear(number);
        if (entry != null) {
            entry.oldest = null;
            entry.until = 0;
            search(number, entry, 0);
        }
    }

    private void search(int number, Entry entry, long afterBatch) {
        search(number, entry, entry.extent, afterBatch);
        searchWake(number, entry, afterBatch);
    }

    private void searchWake(int number, Entry entry, long afterBatch) {
        if (entry.wake != null) {
            entry.wake.extents.forEach(extent -> search(number, entry, extent, afterBatch));
        }
    }

    private void search(int number, Entry entry, Extent extent, long afterBatch) {
        if (isSpent()) {
            return;
        }
        spots.search(extent, afterBatch, from, reviewedNanos, touch);
        Spot found = touch.oldest;
        if (found != null) {
            entry.oldest =
                    entry.oldest == null || found.triedNanos - entry.oldest.triedNanos < 0 ? found : entry.oldest;
            entry.until = Math.max(entry.until, touch.until);
            touched.set(number);
        }
    }
}
