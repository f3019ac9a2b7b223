package io.starling.index;

import java.util.Arrays;

/** A long array that grows without ever copying more than one page. */
final class LongPages {
    private static final int PAGE_BITS = 14;
    private static final int PAGE_LONGS = 1 << PAGE_BITS;

    private long[][] pages = {new long[0]};
    private int capacity;

    void ensure(int length) {
        while (capacity < length) {
            if (capacity < PAGE_LONGS) {
                capacity = Math.max(16, 2 * capacity);
                pages[0] = Arrays.copyOf(pages[0], capacity);
            } else {
                pages = Arrays.copyOf(pages, pages.length + 1);
                pages[pages.length - 1] = new long[PAGE_LONGS];
                capacity += PAGE_LONGS;
            }
        }
    }

    long get(int index) {
        return page(index)[offset(index)];
    }

    void set(int index, long value) {
        page(index)[offset(index)] = value;
    }

    /** An aligned run whose length is a small power of two lies within one page. */
    long[] page(int index) {
        return pages[index >>> PAGE_BITS];
    }

    static int offset(int index) {
        return index & (PAGE_LONGS - 1);
    }
}
