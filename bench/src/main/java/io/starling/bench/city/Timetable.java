package io.starling.bench.city;

import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Traits;
import io.starling.bench.plan.Traits.Vehicles;
import java.util.Arrays;
import java.util.List;

/**
 * When the fleet reports. It is cut into slices, each of one kind of object. A slice reports once a round, as one batch,
 * with the round's number as the sequence number.
 */
public final class Timetable {
    /** Every expiry is a multiple of this. */
    public static final int LEAST_TTL_SECONDS = 30;

    /** Objects must outlive the final count, which is about this quick on many machines. */
    private static final double COUNTED_PER_SECOND = 700_000;

    private static final double BEAT_SECONDS = 0.1;

    /** A slice reports within this long of joining, even if it then waits for longer. */
    private static final double FIRST_REPORT_SECONDS = 2;

    /** Its multiples spread evenly between two whole numbers, and have no period. */
    private static final double GOLDEN_PART = 0.6180339887;

    private final Traits traits;
    private final long seed;
    private final int objects;
    private final int sliceSize;
    private final Vehicles[] kinds;

    /** The part of a round after which each slice reports. */
    private final double[] phases;

    private final int[] firstRounds;
    private final double[] firstTimes;

    Timetable(Plan plan, Traits traits, long seed, int objects) {
        this.traits = traits;
        this.seed = seed;
        this.objects = objects;
        sliceSize = Math.max(1, Math.min(1000, objects / 400));
        int slices = (objects + sliceSize - 1) / sliceSize;
        kinds = new Vehicles[slices];
        phases = new double[slices];
        firstRounds = new int[slices];
        firstTimes = new double[slices];
        divide(traits.vehicles);
        for (int slice = 0; slice < slices; slice++) {
            join(slice, plan.timeOfFleetShare(Dice.unit(Dice.roll(seed, -slice), 0)));
        }
    }

    private void divide(List<Vehicles> vehicles) {
        double total = vehicles.stream().mapToDouble(Vehicles::count).sum();
        double counted = 0;
        int first = 0;
        for (Vehicles kind : vehicles) {
            counted += kind.count();
            int end = (int) Math.round(slices() * counted / total);
            Arrays.fill(kinds, first, end, kind);
            for (int slice = first; slice < end; slice++) {
                double order = (double) (slice - first) / (end - first);
                double beats = order * kind.beats();
                phases[slice] = kind.beats() == 0
                        ? order
                        : Math.floor(beats) / kind.beats() + beats % 1 * BEAT_SECONDS / kind.everySeconds();
            }
            first = end;
        }
    }

    private void join(int slice, double time) {
        if (kinds[slice].everySeconds() > FIRST_REPORT_SECONDS) {
            // Its first report is that of the round which it has just missed.
            phases[slice]--;
            firstTimes[slice] = time + FIRST_REPORT_SECONDS * Dice.unit(Dice.roll(seed, -slice), 1);
            time = firstTimes[slice] - kinds[slice].everySeconds();
        }
        firstRounds[slice] = (int) Math.max(0, Math.ceil(time / kinds[slice].everySeconds() - phases[slice]));
    }

    public int slices() {
        return kinds.length;
    }

    public int sliceOf(int object) {
        return object / sliceSize;
    }

    /** Also takes {@link #slices()}, and then gives the fleet's size. */
    public int firstOf(int slice) {
        return Math.min(objects, slice * sliceSize);
    }

    public int sizeOf(int slice) {
        return firstOf(slice + 1) - firstOf(slice);
    }

    public Vehicles kindOf(int slice) {
        return kinds[slice];
    }

    public int ttlSeconds(int slice) {
        double seconds = Math.max(3 * kinds[slice].everySeconds(), objects / COUNTED_PER_SECOND);
        return LEAST_TTL_SECONDS * (int) Math.ceil(seconds / LEAST_TTL_SECONDS);
    }

    /** The round with which the slice joins, during the warm-up. */
    public int firstRound(int slice) {
        return firstRounds[slice];
    }

    /** When the reports' positions are taken. */
    public double fixTime(int slice, int round) {
        double usual = (round + phases[slice]) * kinds[slice].everySeconds();
        Traits.Burst burst = traits.burst;
        if (burst == null || usual <= burst.time().from()) {
            return Math.max(usual, firstTimes[slice]);
        }
        double hurried = Math.min(
                usual - burst.time().from(),
                (burst.time().until() - burst.time().from()) * burst.times());
        return usual - hurried + hurried / burst.times();
    }

    /** When they are to be sent. It never falls from one round to the next. */
    public double dueTime(int slice, int round) {
        double time = fixTime(slice, round);
        Traits.Outage outage = traits.outage;
        // Not every third slice, since those could all fall to one thread or one machine.
        if (outage == null || slice * GOLDEN_PART % 1 >= 1.0 / 3 || time < outage.from()) {
            return time;
        }
        double lot = Dice.unit(Dice.roll(seed, -slice), 2);
        return Math.max(
                time,
                (1 - lot) * outage.backlog().from() + lot * outage.backlog().until());
    }

    public double batchesPerSecond() {
        return Arrays.stream(kinds).mapToDouble(kind -> 1 / kind.everySeconds()).sum();
    }

    /** About the most reports a second that fall due in any 100 ms. */
    public double peakRate() {
        double rate = 0;
        for (int slice = 0; slice < slices(); slice++) {
            Vehicles kind = kinds[slice];
            rate += sizeOf(slice) / (kind.beats() == 0 ? kind.everySeconds() : kind.beats() * BEAT_SECONDS);
        }
        return rate * (traits.burst == null ? 1 : traits.burst.times());
    }
}
