package io.starling.roads;

/**
 * A <em>span</em> is what a query by road has in place of a distance. For one rider on one map it depends only on the cost, rises
 * strictly with it, and is more metres than any object of that cost can be from the rider. So ranking by spans is ranking by
 * costs, and whatever bounds a nearest query by the great circle holds for spans too.
 *
 * <p>It takes a {@link Tree} to make one. The cost is in its lowest bits, where anyone can read it.
 */
public final class Spans {
    /** No span is as low. */
    public static final double LEAST = 0.5;

    /** The highest cost fits. */
    private static final long COST_MASK = (1L << 25) - 1;

    private Spans() {}

    public static int cost(double span) {
        return (int) (Double.doubleToRawLongBits(span) & COST_MASK);
    }

    /** It differs from the metres by less than a float can tell. */
    static double of(double meters, int cost) {
        return Double.longBitsToDouble((Double.doubleToRawLongBits(meters) & ~COST_MASK) | cost);
    }
}
