package io.starling.bench.load;

import io.starling.bench.city.Questions.Question;
import io.starling.bench.city.Seats;
import io.starling.bench.measure.Wait;
import io.starling.bench.plan.Stretch;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Starts, moves and ends the standing queries of some seats on time. Each has a thread of its own. */
final class Usher {
    private static final double TICK_SECONDS = 0.002;

    /** A query is left alone for this long after it was asked, or it might never get its first answer. */
    private static final double LEAST_LIFE_SECONDS = 1;

    /** A query without a result counts as stale after this long. */
    private static final double FIRST_ANSWER_GRACE_SECONDS = 0.5;

    private record Newcomer(Subscriber subscriber, double due) {}

    private final Stage stage;
    private final Subscribers all;
    private final Seats seats;

    /** For each place its next visit: the tick in the high half, and the place in the low one. */
    private final LongHeapPriorityQueue visits = new LongHeapPriorityQueue();

    private final Queue<Newcomer> newcomers = new ArrayDeque<>();

    /** A tick's calls to the library, which are made together so that their time can be told from the bench's. */
    private final List<Runnable> calls = new ArrayList<>();

    /** Serves every n-th place. */
    Usher(Stage stage, Subscribers all, int index, int ushers) {
        this.stage = stage;
        this.all = all;
        seats = stage.city().seats();
        for (int place = index; place < all.places(); place += ushers) {
            Stretch stay = seats.stay(all.seatOf(place));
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
            if (!calls.isEmpty()) {
                stage.timeline().record(Wait.ASKER_LAG, due, stage.clock().nanosSince(due), calls.size());
                stage.library().call(() -> calls.forEach(Runnable::run));
                calls.clear();
            }
        }
    }

    private void visit(int place, long tick) {
        double due = tick * TICK_SECONDS;
        int seat = all.seatOf(place);
        double until = seats.stay(seat).until();
        Subscriber subscriber = all.at(place);
        if (subscriber == null) {
            seat(place, 0, due);
            all.countPresent(1);
        } else if (due >= until) {
            all.seat(place, null);
            all.countPresent(-1);
            calls.add(subscriber::end);
            return;
        } else if (due - subscriber.asked().due() >= LEAST_LIFE_SECONDS) {
            step(subscriber, due);
        }
        double next = seats.nextStep(seat, due);
        visitAt(next + LEAST_LIFE_SECONDS <= until ? next : until, tick, place);
    }

    private void step(Subscriber subscriber, double due) {
        if (seats.changesHands(all.seatOf(subscriber.place), due)) {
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
        Question question = seats.standing(all.seatOf(place), occupant, due);
        Subscriber subscriber = new Subscriber(all, stage, place, occupant, question, due);
        calls.add(() -> {
            subscriber.start(question);
            all.seat(place, subscriber);
        });
        newcomers.add(new Newcomer(subscriber, due));
    }
}
