package io.starling.index.objects;

import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The state that objects had before each of their recent changes, in order. Entries are known by their position, which
 * only rises. It tells what has changed since the last settle, or since an earlier one.
 */
final class ObjectHistory {
    static final long FORGOTTEN = -1;

    /** Long enough for a subscriber to come over from another region or gateway with the result that it has. */
    static final long MICROS = 2_000_000;

    private static final int SLOT_AND_LABELS = 0;
    private static final int PLACE = 1;
    private static final int MOTION = 2;
    private static final int WORDS = 3;
    private static final int PAGE_BITS = 8;
    private static final int PAGE_ENTRIES = 1 << PAGE_BITS;
    private static final long[] NO_PAGE = {};

    /** A ring. The pages that the entries no longer need are used again in turn. */
    private long[] @Nullable [] pages = new long[1][];

    private long[] newest = NO_PAGE;
    private long firstPage;
    private long first;
    private long end;

    /** Each settle that is remembered, oldest first: its snapshot, and the position that the next change had. */
    private final LongArrayList settles = new LongArrayList();

    /** Those before this index are forgotten. They are removed many at a time. */
    private int oldest;

    /** The position of the next change. */
    long end() {
        return end;
    }

    /** No entry before this is kept. */
    long first() {
        return first;
    }

    void add(long slotAndLabels, long place, long motion) {
        if (offset(end) == 0) {
            turnPage();
        }
        long[] page = newest;
        int at = offset(end++);
        page[at + SLOT_AND_LABELS] = slotAndLabels;
        page[at + PLACE] = place;
        page[at + MOTION] = motion;
    }

    int slot(long position) {
        return Packed.high(word(position, SLOT_AND_LABELS));
    }

    int labels(long position) {
        return Packed.low(word(position, SLOT_AND_LABELS));
    }

    long place(long position) {
        return word(position, PLACE);
    }

    /** Adds an entry to the log, unless that has the object. */
    void replay(long position, ChangeLog log) {
        long[] page = page(position >>> PAGE_BITS);
        int at = offset(position);
        log.addIfNew(page[at + SLOT_AND_LABELS], page[at + PLACE], page[at + MOTION]);
    }

    /** Returns the position of the first change after the settle, or {@link #FORGOTTEN}. */
    long positionAfter(long snapshot) {
        for (int at = settles.size() - 2; at >= oldest; at -= 2) {
            if (settles.getLong(at) == snapshot) {
                return settles.getLong(at + 1);
            }
        }
        return FORGOTTEN;
    }

    /** Notes a settle, and forgets those that are too old or too many entries back. */
    void onSettled(long snapshot, long mostEntries) {
        if (!settles.isEmpty() && settles.getLong(settles.size() - 2) == snapshot) {
            settles.size(settles.size() - 2);
        }
        settles.add(snapshot);
        settles.add(end);
        while (snapshot - settles.getLong(oldest) > MICROS || end - settles.getLong(oldest + 1) > mostEntries) {
            oldest += 2;
        }
        first = settles.getLong(oldest + 1);
        if (2 * oldest > settles.size()) {
            settles.removeElements(0, oldest);
            oldest = 0;
        }
    }

    long sinceLastSettle() {
        return end - (settles.isEmpty() ? first : settles.getLong(settles.size() - 1));
    }

    boolean hasSettles() {
        return !settles.isEmpty();
    }

    /** Returns false if only the last settle is left. */
    boolean forgetOldest() {
        if (oldest + 2 >= settles.size()) {
            return false;
        }
        oldest += 2;
        first = settles.getLong(oldest + 1);
        return true;
    }

    void forgetAll() {
        settles.clear();
        oldest = 0;
        first = end;
    }

    private void turnPage() {
        long number = end >>> PAGE_BITS;
        long[] page = NO_PAGE;
        if (firstPage < first >>> PAGE_BITS) {
            // What a burst has left over goes to the collector.
            do {
                page = page(firstPage);
                pages[(int) firstPage++ & (pages.length - 1)] = null;
            } while (2 * ((first >>> PAGE_BITS) - firstPage) > number - firstPage);
        }
        if (number - firstPage == pages.length) {
            long[] @Nullable [] ring = new long[2 * pages.length][];
            for (long each = firstPage; each < number; each++) {
                ring[(int) each & (ring.length - 1)] = page(each);
            }
            pages = ring;
        }
        newest = page == NO_PAGE ? new long[PAGE_ENTRIES * WORDS] : page;
        Prefetch.all(newest, 0, newest.length);
        pages[(int) number & (pages.length - 1)] = newest;
    }

    private long word(long position, int field) {
        return page(position >>> PAGE_BITS)[offset(position) + field];
    }

    private long[] page(long number) {
        long[] page = pages[(int) number & (pages.length - 1)];
        return page == null ? NO_PAGE : page;
    }

    private static int offset(long position) {
        return ((int) position & (PAGE_ENTRIES - 1)) * WORDS;
    }
}
