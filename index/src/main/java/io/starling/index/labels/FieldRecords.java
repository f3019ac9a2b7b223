package io.starling.index.labels;

import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The labels of the objects that have fields. Each has a record of its own, with its set of tags and marks, its list of names and
 * their values. A record never changes: a new value makes a new one. So all that tells old labels from new ones by their
 * numbers does the same for fields.
 */
public final class FieldRecords {
    /** A record's number is this plus where it starts. Those of sets are lower. */
    private static final int FIRST = 1 << 30;

    /** Every read checks its page's length, so the pages must be few enough for those to stay in the cache. */
    private static final int PAGE_BITS = 15;

    private static final int LEAST_PAGE_WORDS = 256;
    private static final int PAGE_WORDS = 1 << PAGE_BITS;

    // By page. All its records have the same count of values, so one is freed without being read.
    private long[][] pages = {};
    private byte[] counts = {};
    private int pageCount;
    private long words;
    private long usedWords;

    /** By count of values. */
    private final List<Pool> pools = new ArrayList<>(0);

    /** The numbers of the pages that were given back. */
    private final IntArrayList freePages = new IntArrayList(0);

    private int size;
    private int lastCount;

    /** The pages for one count of values. */
    private static final class Pool {
        final IntArrayList free = new IntArrayList(0);
        int used;

        /** With so few records in use, its empty pages are given back. */
        int sweepAt;
    }

    /** Whether an object's labels are a record, and not just a set. */
    public static boolean isRecord(int labels) {
        return labels >= FIRST;
    }

    public int size() {
        return size;
    }

    /** Copies the bits of so many values. It is no user of the set or the names. */
    public int add(int set, int names, long[] bits, int from, int count) {
        if (count >= pools.size() || pools.get(count).free.isEmpty()) {
            addPage(count);
        }
        Pool pool = pools.get(count);
        pool.used++;
        int record = pool.free.popInt();
        long[] page = page(record);
        page[at(record)] = Packed.of(set, names);
        for (int index = 0; index != count; index++) {
            page[at(record) + 1 + index] = bits[from + index];
        }
        size++;
        usedWords += 1 + count;
        lastCount = count;

        return record;
    }

    /** Whether {@link #add} would make an equal one. */
    public boolean has(int record, int set, int names, long[] bits, int from, int count) {
        long[] page = page(record);
        if (page[at(record)] != Packed.of(set, names)) {
            return false;
        }
        long difference = 0;
        for (int index = 0; index != count; index++) {
            difference |= page[at(record) + 1 + index] ^ bits[from + index];
        }
        return difference == 0;
    }

    public void free(int record) {
        Pool pool = pools.get(count(record));
        pool.free.add(record);
        size--;
        usedWords -= 1 + count(record);
        if (--pool.used <= pool.sweepAt) {
            sweep(pool);
        }
    }

    /** The part of the pages that waits to be used again. */
    public long freeBytes() {
        return Long.BYTES * (words - usedWords);
    }

    /** Brings those of some labels that are records into the cache, and the ones that are likely to take their places. */
    public void fetch(int[] labels, int count) {
        touchAll(labels, 0, count);
        if (size > 0) {
            IntArrayList next = pools.get(lastCount).free;
            touchAll(next.elements(), Math.max(0, next.size() - count), next.size());
        }
    }

    /** The same for one. The caller must keep the result. */
    public long touch(int labels) {
        if (labels < FIRST) {
            return 0;
        }
        int page = (labels - FIRST) >>> PAGE_BITS;
        int at = labels & (PAGE_WORDS - 1);
        return pages[page][at] + pages[page][at + counts[page]];
    }

    int set(int record) {
        return Packed.high(page(record)[at(record)]);
    }

    int names(int record) {
        return Packed.low(page(record)[at(record)]);
    }

    int count(int record) {
        return counts[(record - FIRST) >>> PAGE_BITS];
    }

    double value(int record, int index) {
        return Double.longBitsToDouble(page(record)[at(record) + 1 + index]);
    }

    /** Returns NaN unless the record has that list of names. Takes the list's complement and the field's place there. */
    double valueAt(int record, long place) {
        long[] page = pages[(record - FIRST) >>> PAGE_BITS];
        int at = record & (PAGE_WORDS - 1);
        return (int) page[at] == ~(int) (place >> Integer.SIZE)
                ? Double.longBitsToDouble(page[at + 1 + (int) place])
                : Double.NaN;
    }

    /** The free records in its pages count too. */
    long bytes() {
        return Long.BYTES * (words + size);
    }

    private void touchAll(int[] labels, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += touch(labels[i]);
        }
        Prefetch.keep(sum);
    }

    private void addPage(int count) {
        int page = freePages.isEmpty() ? pageCount++ : freePages.popInt();
        Invariant.check(page < FIRST / PAGE_WORDS, "A region holds as many values of fields as it can. Add nodes.");
        while (pools.size() <= count) {
            pools.add(new Pool());
        }
        Pool pool = pools.get(count);
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, 2 * page + 1);
            counts = Arrays.copyOf(counts, pages.length);
        }
        int length = (int) Math.min(PAGE_WORDS, LEAST_PAGE_WORDS + words / 8);
        pages[page] = new long[length];
        words += length;
        counts[page] = (byte) count;
        for (int index = length / (1 + count) - 1; index >= 0; index--) {
            pool.free.add(FIRST + page * PAGE_WORDS + index * (1 + count));
        }
        pool.sweepAt = pool.used / 4;
    }

    private void sweep(Pool pool) {
        int[] freeByPage = new int[pageCount];
        for (int i = 0; i < pool.free.size(); i++) {
            int page = (pool.free.getInt(i) - FIRST) >>> PAGE_BITS;
            if (++freeByPage[page] == pages[page].length / (1 + counts[page])) {
                words -= pages[page].length;
                pages[page] = LongArrays.EMPTY_ARRAY;
                freePages.add(page);
            }
        }
        pool.free.removeIf(record -> page(record).length == 0);
        pool.free.trim();
        pool.sweepAt = pool.used / 2;
    }

    private long[] page(int record) {
        return pages[(record - FIRST) >>> PAGE_BITS];
    }

    private static int at(int record) {
        return record & (PAGE_WORDS - 1);
    }
}
