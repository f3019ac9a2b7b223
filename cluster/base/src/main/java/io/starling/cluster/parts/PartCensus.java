package io.starling.cluster.parts;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Sums up a set of parts. A gateway and a host each keep one from their own table, and the host compares the two before
 * each frame, since a frame vouches for every part that it does not mention.
 */
public final class PartCensus {
    /** Keeps the id 0 from counting for nothing. */
    private static final long SALT = 1L << PartIds.BITS;

    private int size;
    private long digest;

    public void add(long part) {
        size++;
        digest += HashCommon.murmurHash3(SALT | part);
    }

    public void remove(long part) {
        size--;
        digest -= HashCommon.murmurHash3(SALT | part);
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** The same for the same ids, in whatever order they came. */
    public long digest() {
        return digest;
    }
}
