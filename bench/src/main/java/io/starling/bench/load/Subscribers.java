package io.starling.bench.load;

import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This part's standing queries, and how long they are stale. */
final class Subscribers {
    private static final int TRIES_FOR_A_TAKEN_SEAT = 30;

    final ProbeLanes lanes;
    final FreshnessProbes probes;

    private final Stage stage;

    /** By place, which is the seat's number divided by the number of parts. */
    private final AtomicReferenceArray<@Nullable Subscriber> seated;

    private final LongAdder present = new LongAdder();
    private final LongAdder stale = new LongAdder();

    Subscribers(Stage stage, ProbeLanes lanes) {
        this.stage = stage;
        this.lanes = lanes;
        seated = new AtomicReferenceArray<>(
                stage.part().shareOf(stage.city().seats().count()));
        probes = new FreshnessProbes(stage, this, seated.length(), lanes);
    }

    int places() {
        return seated.length();
    }

    /** Takes null for a place that is left for good. */
    void seat(int place, @Nullable Subscriber subscriber) {
        seated.setRelease(place, subscriber);
    }

    void countPresent(int more) {
        present.add(more);
    }

    /** Draws a subscriber evenly. It may return null while most seats are empty. */
    @Nullable
    Subscriber any() {
        Subscriber drawn = null;
        for (int tries = 0; drawn == null && tries < TRIES_FOR_A_TAKEN_SEAT && seated.length() > 0; tries++) {
            drawn = at(ThreadLocalRandom.current().nextInt(seated.length()));
        }
        return drawn;
    }

    List<Subscriber> all() {
        return IntStream.range(0, seated.length())
                .mapToObj(this::at)
                .filter(Objects::nonNull)
                .toList();
    }

    @Nullable
    Subscriber at(int place) {
        return seated.get(place);
    }

    int seatOf(int place) {
        return place * stage.part().count() + stage.part().index();
    }

    void onStale() {
        stale.increment();
    }

    void onFresh(double staleSince) {
        stale.decrement();
        double now = stage.clock().now();
        stage.timeline()
                .at(stage.bookingTime(staleSince, now))
                .count(Count.LONGEST_STALE_MICROS, stage.stretchMicros(staleSince, now));
    }

    /** Books the query-seconds of a short stretch of time. */
    void book(double since, double now) {
        long micros = Math.round((now - since) * 1e6);
        stage.timeline().countStale(since, micros, present.sum(), Math.max(0, stale.sum()));
        Span second = stage.timeline().at(since);
        second.count(Count.MEMBER_MICROS, lanes.members.sum() * micros);
        second.count(Count.RESULTS, lanes.results.sumThenReset());
        second.count(Count.CHANGES, lanes.changes.sumThenReset());
    }
}
