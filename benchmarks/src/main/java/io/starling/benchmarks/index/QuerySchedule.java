package io.starling.benchmarks.index;

import io.starling.bench.city.City;
import io.starling.bench.city.Seats;
import io.starling.bench.plan.Stretch;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;

/** Starts, moves and ends the city's queries when they are due. */
final class QuerySchedule {
    private final City city;
    private final Seats seats;
    private final List<Region> regions;
    private final Watch[] seated;
    private final int[] occupants;
    private final List<Watch> widening = new ArrayList<>();

    /** For each seat its next step: the millisecond in the high half, and the seat in the low one. */
    private final LongHeapPriorityQueue steps = new LongHeapPriorityQueue();

    private long oneShots;

    QuerySchedule(City city, List<Region> regions) {
        this.city = city;
        this.regions = regions;
        if (city.traits().byRoad) {
            regions.forEach(region -> region.map = city.maps().edition(0).streets().map);
        }
        seats = city.seats();
        seated = new Watch[seats.count()];
        occupants = new int[seats.count()];
        for (int seat = 0; seat < seated.length; seat++) {
            seated[seat] = new Watch(regions, widening);
            if (seats.stay(seat).from() < seats.stay(seat).until()) {
                stepAt(seats.stay(seat).from(), seat);
            }
        }
    }

    void ask(double seconds) {
        List<Watch> due = List.copyOf(widening);
        widening.clear();
        due.forEach(Watch::widen);
        while (!steps.isEmpty() && (double) (steps.firstLong() >> Integer.SIZE) < seconds * 1e3) {
            step((int) steps.dequeueLong(), seconds);
        }
        for (; (double) oneShots < seconds * seats.oneShotsPerSecond(); oneShots++) {
            if (city.plan().queryShareAt(seconds) == 1) {
                Watch once = new Watch(regions, new ArrayList<>());
                once.ask(seats.oneShot(oneShots, seconds));
                once.end();
            }
        }
    }

    /** Its parts have been lost. */
    void startAgain() {
        for (Watch watch : seated) {
            watch.startAgain();
        }
    }

    private void step(int seat, double seconds) {
        double until = seats.stay(seat).until();
        if (seconds >= until || seats.changesHands(seat, seconds)) {
            seated[seat].end();
            occupants[seat]++;
        }
        if (seconds < until) {
            seated[seat].ask(seats.standing(seat, occupants[seat], seconds));
            stepAt(Math.max(seconds + 1e-3, Math.min(until, seats.nextStep(seat, seconds))), seat);
        }
    }

    private void stepAt(double seconds, int seat) {
        if (seconds < Stretch.NEVER) {
            steps.enqueue((long) Math.ceil(seconds * 1e3) << Integer.SIZE | seat);
        }
    }
}
