package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.queries.plans.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** How far the newest results of a stream's queries reach. Each change stores one word here, and looks at nothing. */
final class Reaches {
    /** The queries that have had a whole result. */
    final BitSet answered = new BitSet(0);

    private final IntFunction<Plan> plans;

    /** The number of members, and the distance of the last as a float. */
    private long[] words = {};

    Reaches(IntFunction<Plan> plans) {
        this.plans = plans;
    }

    void set(int number, int members, double meters) {
        if (number >= words.length) {
            words = Arrays.copyOf(words, 2 * number + 1);
        }
        words[number] =
                (long) members << Integer.SIZE | Integer.toUnsignedLong(Float.floatToRawIntBits((float) meters));
    }

    /** Its search is about to change, and its reach stays until it has a result by the new one. */
    void pin(int number) {
        set(number, Integer.MAX_VALUE, meters(number));
    }

    /** 0 unless it is a nearest query. */
    float meters(int number) {
        Escorts.Escort escort = escort(number);
        if (escort != null && escort.isAlone()) {
            return 0;
        }
        long word = number < words.length ? words[number] : 0;
        return Extent.reach(plans.apply(number), (int) (word >>> Integer.SIZE), Float.intBitsToFloat((int) word));
    }

    Extent extent(int number, float meters) {
        Escorts.Escort escort = escort(number);
        return escort != null && escort.isAlone() ? escort.ofCentre : Extent.of(plans.apply(number), meters);
    }

    /** For a query with {@code of}: where else a write could change a result that has not left yet. Otherwise null. */
    @Nullable
    Wake wake(int number) {
        Escorts.Escort escort = escort(number);
        return escort == null
                ? null
                : new Wake(escort.ofCentre, plans.apply(number).isUnderWay() ? escort.former : null);
    }

    private Escorts.@Nullable Escort escort(int number) {
        return plans.apply(number) instanceof StandingQuery query ? query.escort : null;
    }
}
