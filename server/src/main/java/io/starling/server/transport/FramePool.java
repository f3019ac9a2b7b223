package io.starling.server.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The arrays in which a node's actors get their messages, so that a steady stream makes no garbage. Any thread may use
 * it. An array need not come back.
 */
public final class FramePool {
    /** A smaller array is cheaper to make than to keep track of. */
    private static final int LEAST_BYTES = 1 << 10;

    private static final int MOST_BYTES = 4 << 20;

    /** Each doubling has four sizes, so an array is at most a quarter too large. */
    private static final int FINE_BITS = 2;

    private final List<ArrayDeque<byte[]>> spares = new ArrayList<>();
    private final long mostSpareBytes;
    private long spareBytes;
    private int nextEvicted;

    public FramePool(long mostSpareBytes) {
        this.mostSpareBytes = mostSpareBytes;
        for (int size = 0; size <= sizeOf(MOST_BYTES); size++) {
            spares.add(new ArrayDeque<>(0));
        }
    }

    /** Whether {@link #give} would keep an array of this length. */
    public static boolean keeps(int bytes) {
        return bytes > LEAST_BYTES && bytes <= MOST_BYTES;
    }

    /** Returns an array of at least this length, with any content. */
    public byte[] take(int bytes) {
        if (!keeps(bytes)) {
            return new byte[bytes];
        }
        synchronized (this) {
            // The one that was used last may still be in the cache.
            byte[] spare = spares.get(sizeOf(bytes)).pollLast();
            if (spare != null) {
                spareBytes -= spare.length;
                return spare;
            }
        }
        return new byte[((bytes - 1) | ((1 << shiftOf(bytes)) - 1)) + 1];
    }

    /** Takes back an array from {@link #take}. When the pool is full, the sizes give way in turn. */
    public void give(byte[] array) {
        if (!keeps(array.length)) {
            return;
        }
        synchronized (this) {
            spares.get(sizeOf(array.length)).addLast(array);
            spareBytes += array.length;
            while (spareBytes > mostSpareBytes) {
                nextEvicted = (nextEvicted + 1) % spares.size();
                byte[] evicted = spares.get(nextEvicted).pollFirst();
                spareBytes -= evicted == null ? 0 : evicted.length;
            }
        }
    }

    private static int shiftOf(int bytes) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(bytes - 1) - FINE_BITS;
    }

    private static int sizeOf(int bytes) {
        int shift = shiftOf(bytes);
        return (shift << FINE_BITS) + ((bytes - 1) >>> shift);
    }
}
