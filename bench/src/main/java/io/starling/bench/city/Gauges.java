package io.starling.bench.city;

import io.starling.api.v1.Filter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The fields of every object, by time, and the ranges that askers want. */
public final class Gauges {
    public static final List<String> NAMES = List.of("battery", "rating", "seats", "year");

    private static final int BATTERY = 0;
    private static final int RATING = 1;
    private static final int SEATS = 2;
    private static final int YEAR = 3;

    private static final int[] SEAT_COUNTS = {2, 4, 4, 4, 4, 5, 6, 8};

    /** A battery runs down in this time, and is then full again. */
    private static final double CHARGE_SECONDS = 1800;

    private Gauges() {}

    /** Empty if the fix has none. */
    public static Map<String, Double> of(Fix fix) {
        return IntStream.range(0, fix.values.length)
                .boxed()
                .collect(Collectors.toMap(NAMES::get, field -> fix.values[field]));
    }

    static void fillIn(long character, double time, Fix fix) {
        long roll = Dice.roll(character, -1);
        double charges = time / CHARGE_SECONDS + Dice.unit(roll, 0);
        fix.values = fix.values.length > 0 ? fix.values : new double[NAMES.size()];
        fix.values[BATTERY] = Math.rint(10_000 * (Math.ceil(charges) - charges)) / 100;
        fix.values[RATING] = Math.rint(4000 + 1000 * Dice.unit(roll, 1)) / 1000;
        fix.values[SEATS] = SEAT_COUNTS[(int) (SEAT_COUNTS.length * Dice.unit(roll, 2))];
        fix.values[YEAR] = 2012 + Math.floor(15 * Dice.unit(roll, 3));
    }

    static void addRanges(long roll, Filter.Builder filter) {
        addAtLeast(BATTERY, 5 + 55 * Dice.unit(roll, 0), filter);
        if (Dice.unit(roll, 1) < 0.25) {
            addAtLeast(SEATS, 3 + Math.floor(4 * Dice.unit(roll, 2)), filter);
        } else if (Dice.unit(roll, 1) < 0.5) {
            addAtLeast(RATING, 4 + 0.6 * Dice.unit(roll, 2), filter);
        }
    }

    /** For a full battery, an empty one, or the best drivers. */
    static void addRareRange(long roll, Filter.Builder filter) {
        double share = 0.001 + 0.008 * Dice.unit(roll, 0);
        switch ((int) (3 * Dice.unit(roll, 1))) {
            case 0 -> addAtLeast(BATTERY, 100 * (1 - share), filter);
            case 1 -> filter.addWhereBuilder().setField(NAMES.get(BATTERY)).setMax(100 * share);
            default -> addAtLeast(RATING, 5 - share, filter);
        }
    }

    private static void addAtLeast(int field, double min, Filter.Builder filter) {
        filter.addWhereBuilder().setField(NAMES.get(field)).setMin(min);
    }
}
