package io.starling.cluster.ledger.fences;

import java.util.Arrays;
import java.util.BitSet;

/** A growing array of numbers that start at 0. It lies in pages, which a frozen copy shares until they next change. */
final class Words {
    private static final int PAGE_BITS = 9;
    private static final int PAGE_WORDS = 1 << PAGE_BITS;
    private static final long[] ZEROS = new long[PAGE_WORDS];

    private long[][] pages = {};
    private final BitSet own = new BitSet();
    private int heldPages;

    long get(int index) {
        return index >>> PAGE_BITS < pages.length ? pages[index >>> PAGE_BITS][index & (PAGE_WORDS - 1)] : 0;
    }

    void set(int index, long value) {
        int page = index >>> PAGE_BITS;
        if (!own.get(page)) {
            if (get(index) == value) {
                return;
            }
            acquire(page);
        }
        pages[page][index & (PAGE_WORDS - 1)] = value;
    }

    long bytes() {
        return (long) heldPages * PAGE_WORDS * Long.BYTES;
    }

    Words frozen() {
        var copy = new Words();
        copy.pages = pages.clone();
        copy.heldPages = heldPages;
        own.clear();
        return copy;
    }

    private void acquire(int page) {
        int length = pages.length;
        if (page >= length) {
            pages = Arrays.copyOf(pages, page + 1 + page / 2);
            Arrays.fill(pages, length, pages.length, ZEROS);
        }
        heldPages += pages[page] == ZEROS ? 1 : 0;
        pages[page] = pages[page].clone();
        own.set(page);
    }
}
