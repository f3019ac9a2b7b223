package io.starling.cluster.ledger.table;

/**
 * A stack of positive numbers in 128 bits, from which the oldest fall off. Each is in Elias's delta code, so 1 takes one bit,
 * 2 takes four, and 2,000 takes seventeen. The newest begins at the lowest bit. This is a disk format.
 */
final class Trail {
    private static final int BITS = 2 * Long.SIZE;

    /** No number is longer than 64 bits, and that length has seven. */
    private static final int MOST_ZEROS = 6;

    long low;
    long high;

    private int popped;

    Trail set(long newLow, long newHigh) {
        low = newLow;
        high = newHigh;
        popped = 0;
        return this;
    }

    /** Takes it as unsigned. */
    void push(long number) {
        int digits = Long.SIZE - Long.numberOfLeadingZeros(number);
        int zeros = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(digits);
        shiftIn(number ^ Long.highestOneBit(number), digits - 1);
        shiftIn(((long) (digits ^ Integer.highestOneBit(digits)) << 1 | 1) << zeros, 2 * zeros + 1);
    }

    /** Returns 0 once no whole number is left. */
    long pop() {
        int zeros = Long.numberOfTrailingZeros(low);
        if (zeros <= MOST_ZEROS) {
            int digits = 1 << zeros | (int) (shiftOut(2 * zeros + 1) >>> (zeros + 1));
            if (digits <= Long.SIZE && popped + digits - 1 <= BITS) {
                return 1L << (digits - 1) | shiftOut(digits - 1);
            }
        }
        set(0, 0);
        return 0;
    }

    /** Here and below, the count is at most 63. */
    private void shiftIn(long bits, int count) {
        high = high << count | low >>> 1 >>> (Long.SIZE - 1 - count);
        low = low << count | bits;
    }

    private long shiftOut(int count) {
        long bits = low & ((1L << count) - 1);
        low = low >>> count | high << 1 << (Long.SIZE - 1 - count);
        high >>>= count;
        popped += count;
        return bits;
    }
}
