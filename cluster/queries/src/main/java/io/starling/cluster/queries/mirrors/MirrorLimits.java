package io.starling.cluster.queries.mirrors;

/**
 * What a mirror must promise to save, and how large it may grow. They decide only what answers cost.
 *
 * @param leastPrice the parts that a key's queries must have started needlessly, beyond those for the boxes of the map
 * @param pricePerBox those for each box, in which its source will have a part
 * @param mostBytes what one mirror's objects may take, with the changes that wait for it. It bounds a turn too.
 * @param widenings how many queries must have outgrown their reach to show a shortage in one district
 */
public record MirrorLimits(int leastPrice, int pricePerBox, long mostBytes, int widenings) {
    /** About the cost of copying 10,000 objects. */
    private static final int USUAL_PRICE = 2000;

    private static final int USUAL_PRICE_PER_BOX = 16;
    private static final long USUAL_BYTES = 16 << 20;
    private static final int HEAP_PARTS = 64;

    /** About a fortieth of those in a shortage that is large enough to make hosts late. See journal 1220. */
    private static final int USUAL_WIDENINGS = 100;

    public MirrorLimits(int leastPrice, long mostBytes) {
        this(leastPrice, USUAL_PRICE_PER_BOX, mostBytes, USUAL_WIDENINGS);
    }

    public static MirrorLimits forHeap(long heapBytes) {
        return new MirrorLimits(USUAL_PRICE, Math.min(USUAL_BYTES, heapBytes / HEAP_PARTS));
    }
}
