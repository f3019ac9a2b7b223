package io.starling.cluster.queries.mirrors;

/**
 * What a mirror must promise to save, and how large it may grow. They decide only what answers cost.
 *
 * @param leastPrice the parts that a key's queries must have started needlessly, beyond those for the boxes of the map
 * @param pricePerBox those for each box, in which its source will have a part
 * @param mostBytes what one mirror's objects may take, with the changes that wait for it. It bounds a turn too.
 */
public record MirrorLimits(int leastPrice, int pricePerBox, long mostBytes) {
    /** About the cost of copying 10,000 objects. */
    private static final int USUAL_PRICE = 2000;

    private static final int USUAL_PRICE_PER_BOX = 16;
    private static final long USUAL_BYTES = 16 << 20;
    private static final int HEAP_PARTS = 64;

    public MirrorLimits(int leastPrice, long mostBytes) {
        this(leastPrice, USUAL_PRICE_PER_BOX, mostBytes);
    }

    public static MirrorLimits forHeap(long heapBytes) {
        return new MirrorLimits(USUAL_PRICE, Math.min(USUAL_BYTES, heapBytes / HEAP_PARTS));
    }
}
