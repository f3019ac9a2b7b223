package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.queries.plans.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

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

    /** 0 unless it is a nearest query. */
    float meters(int number) {
        long word = number < words.length ? words[number] : 0;
        return Extent.reach(plans.apply(number), (int) (word >>> Integer.SIZE), Float.intBitsToFloat((int) word));
    }

    Extent extent(int number, float meters) {
        return Extent.of(plans.apply(number), meters);
    }
}
