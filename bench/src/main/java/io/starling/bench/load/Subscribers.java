package io.starling.bench.load;

import io.starling.bench.city.Questions;
import io.starling.bench.measure.Count;
import io.starling.bench.measure.Span;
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
    /** The target without any overload. Some query is always stale for a moment, while its search is widened. */
    private static final double USUAL_STALE_SHARE = 1e-4;

    private static final double TICK_SECONDS = 0.002;

    /** Seats are visited this often in one step, for the sake of a crowd in a hurry. */
    private static final int VISITS_PER_STEP = 4;

    /** A prime stride, which mixes riders and areas as the seats fill. */
    private static final long FILLING_STRIDE = 1_000_000_007;

    /** A query without a result counts as stale after this long. */
    private static final double FIRST_ANSWER_GRACE_SECONDS = 0.5;

    private record Newcomer(Subscriber subscriber, double due) {}

    final ProbeLanes lanes;
    private final Stage stage;
    private final Questions questions;

    /** By the seat's number divided by the number of parts. */
    private final AtomicReferenceArray<@Nullable Subscriber> seated;

    private final LongAdder stale = new LongAdder();
    private final Queue<Newcomer> newcomers = new ArrayDeque<>();

    /** A tick's calls to the library, which are made together so that their time can be told from the bench's. */
    private final List<Runnable> calls = new ArrayList<>();

    private volatile int filled;

    Subscribers(Stage stage, ProbeLanes lanes) {
        this.stage = stage;
        this.lanes = lanes;
        questions = stage.city().questions();
        Part part = stage.part();
        seated = new AtomicReferenceArray<>((questions.seats() - part.index() + part.count() - 1) / part.count());
    }

    /** Runs until the clock stops. What falls within one tick is due at its end. */
    void run() {
        long visits = 0;
        for (long tick = 1; stage.clock().await(tick * TICK_SECONDS); tick++) {
            double due = tick * TICK_SECONDS;
            int wanted = (int) (seated.length() * stage.city().plan().queryShareAt(due));
            for (int order = filled; order < wanted; order++) {
                seat(placeOf(order), 0, due);
            }
            while (!newcomers.isEmpty() && newcomers.element().due < due - FIRST_ANSWER_GRACE_SECONDS) {
                newcomers.remove().subscriber.markStaleIfUnanswered();
            }
            boolean hurrying = questions.areVisitorsHurrying(due);
            for (; visits < (long) (due / Questions.STEP_SECONDS * VISITS_PER_STEP * seated.length()); visits++) {
                int order = (int) (visits % seated.length());
                if (order < filled) {
                    visit(placeOf(order), visits / seated.length() + order, hurrying, due);
                }
            }
            stage.library().call(() -> calls.forEach(Runnable::run));
            calls.clear();
            filled = Math.max(filled, wanted);
        }
    }

    private void visit(int place, long visit, boolean hurrying, double due) {
        int seat = seatOf(place);
        boolean steps = visit % VISITS_PER_STEP == 0;
        if (steps && due - at(place).asked().due() < 1) {
            return; // It has only just joined, in the warm-up, and might not get its first answer.
        }
        if (questions.isVisitor(seat) && (steps || hurrying)) {
            calls.add(at(place).move(due));
        } else if (questions.isRider(seat) && steps) {
            Subscriber rider = at(place);
            if (visit / VISITS_PER_STEP % Questions.STEPS_PER_RIDER == 0) {
                seat(place, rider.occupant + 1, due);
                calls.add(rider::end);
            } else {
                calls.add(rider.move(due));
            }
        }
    }

    private void seat(int place, int occupant, double due) {
        Questions.Question question = questions.standing(seatOf(place), occupant, due);
        Subscriber subscriber = new Subscriber(this, stage, seatOf(place), occupant, question, due);
        calls.add(() -> {
            subscriber.start(question.query());
            seated.setRelease(place, subscriber);
        });
        newcomers.add(new Newcomer(subscriber, due));
    }

    /** Draws a subscriber evenly, or returns null before the first. */
    @Nullable
    Subscriber any() {
        int present = filled;
        return present == 0 ? null : at(placeOf(ThreadLocalRandom.current().nextInt(present)));
    }

    List<Subscriber> all() {
        return IntStream.range(0, filled).mapToObj(order -> at(placeOf(order))).toList();
    }

    long exactThrough(int seat) {
        return at(seat / stage.part().count()).query().exactThrough();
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
        Span second = stage.timeline().at(since);
        long micros = Math.round((now - since) * 1e6);
        long staleNow = Math.max(0, stale.sum());
        second.count(Count.QUERY_MICROS, filled * micros);
        second.count(Count.STALE_QUERY_MICROS, staleNow * micros);
        second.count(Count.LAST_TROUBLE_MICROS, staleNow > USUAL_STALE_SHARE * filled ? (long) (now * 1e6) : 0);
        second.count(Count.RESULTS, lanes.results.sumThenReset());
    }

    private Subscriber at(int place) {
        return Objects.requireNonNull(seated.get(place));
    }

    private int placeOf(int order) {
        return (int) (order * FILLING_STRIDE % seated.length());
    }

    private int seatOf(int place) {
        return place * stage.part().count() + stage.part().index();
    }
}
