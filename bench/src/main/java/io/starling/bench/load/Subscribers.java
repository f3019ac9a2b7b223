package io.starling.bench.load;

import io.starling.bench.city.Questions.Question;
import io.starling.bench.city.Seats;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
import io.starling.bench.plan.Stretch;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This part's standing queries. Starts, moves and ends them on time, and counts how long they are stale. */
final class Subscribers {
    private static final double TICK_SECONDS = 0.002;

    /** A query is left alone for this long after it was asked, or it might never get its first answer. */
    private static final double LEAST_LIFE_SECONDS = 1;

    /** A query without a result counts as stale after this long. */
    private static final double FIRST_ANSWER_GRACE_SECONDS = 0.5;

    private static final int TRIES_FOR_A_TAKEN_SEAT = 30;

    private record Newcomer(Subscriber subscriber, double due) {}

    final ProbeLanes lanes;
    final FreshnessProbes probes;

    private final Stage stage;
    private final Seats seats;

    /** By place, which is the seat's number divided by the number of parts. */
    private final AtomicReferenceArray<@Nullable Subscriber> seated;

    /** For each place its next visit: the tick in the high half, and the place in the low one. */
    private final LongHeapPriorityQueue visits = new LongHeapPriorityQueue();

    private final LongAdder present = new LongAdder();
    private final LongAdder stale = new LongAdder();
    private final Queue<Newcomer> newcomers = new ArrayDeque<>();

    /** A tick's calls to the library, which are made together so that their time can be told from the bench's. */
    private final List<Runnable> calls = new ArrayList<>();

    Subscribers(Stage stage, ProbeLanes lanes) {
        this.stage = stage;
        this.lanes = lanes;
        seats = stage.city().seats();
        seated = new AtomicReferenceArray<>(stage.part().shareOf(seats.count()));
        probes = new FreshnessProbes(stage, this, seated.length(), lanes);
        for (int place = 0; place < seated.length(); place++) {
            Stretch stay = seats.stay(seatOf(place));
            if (stay.from() + LEAST_LIFE_SECONDS <= stay.until()) {
                visitAt(stay.from(), 0, place);
            }
        }
    }

    /** Runs until the clock stops. What falls within one tick is due at its end. */
    void run() {
        for (long tick = 1; stage.clock().await(tick * TICK_SECONDS); tick++) {
            double due = tick * TICK_SECONDS;
            while (!newcomers.isEmpty() && newcomers.element().due < due - FIRST_ANSWER_GRACE_SECONDS) {
                newcomers.remove().subscriber.markStaleIfUnanswered();
            }
            while (!visits.isEmpty() && visits.firstLong() >> Integer.SIZE <= tick) {
                visit((int) visits.dequeueLong(), tick);
            }
            stage.library().call(() -> calls.forEach(Runnable::run));
            calls.clear();
        }
    }

    private void visit(int place, long tick) {
        double due = tick * TICK_SECONDS;
        int seat = seatOf(place);
        double until = seats.stay(seat).until();
        Subscriber subscriber = at(place);
        if (subscriber == null) {
            seat(place, 0, due);
            present.increment();
        } else if (due >= until) {
            seated.set(place, null);
            present.decrement();
            calls.add(subscriber::end);
            return;
        } else if (due - subscriber.asked().due() >= LEAST_LIFE_SECONDS) {
            step(subscriber, due);
        }
        double next = seats.nextStep(seat, due);
        visitAt(next + LEAST_LIFE_SECONDS <= until ? next : until, tick, place);
    }

    private void step(Subscriber subscriber, double due) {
        if (seats.changesHands(seatOf(subscriber.place), due)) {
            seat(subscriber.place, subscriber.occupant + 1, due);
            calls.add(subscriber::end);
        } else {
            calls.add(subscriber.move(due));
        }
    }

    private void visitAt(double time, long afterTick, int place) {
        if (time < Stretch.NEVER) {
            visits.enqueue(Math.max(afterTick + 1, (long) Math.ceil(time / TICK_SECONDS)) << Integer.SIZE | place);
        }
    }

    private void seat(int place, int occupant, double due) {
        Question question = seats.standing(seatOf(place), occupant, due);
        Subscriber subscriber = new Subscriber(this, stage, place, occupant, question, due);
        calls.add(() -> {
            subscriber.start(question);
            seated.setRelease(place, subscriber);
        });
        newcomers.add(new Newcomer(subscriber, due));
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
