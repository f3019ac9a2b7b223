package io.starling.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps a string of bytes under each of some small numbers, in pages. Millions of strings that come and go are then no
 * work for the collector. Those of about one length lie together without gaps: the last takes the place of one that
 * goes. So where a string lies is valid only until the next removal.
 */
public final class ByteShelf {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NO_PAGE = new byte[1];

    /** A string's room is a multiple of this, and starts with its number. */
    private static final int GRAIN_BYTES = 16;

    /** A string that needs more has a page to itself. */
    private static final int MOST_SHARED_BYTES = 512;

    private static final int MOST_PAGE_BYTES = 1 << 16;

    // A place holds the page, the offset and the length.
    private static final int OFFSET_SHIFT = 24;
    private static final int PAGE_SHIFT = 40;

    private final BitSet usedPages = new BitSet();
    private long[] places = {};
    private byte[][] pages = {NO_PAGE};
    private Size[] sizes = {};
    private int leastFreePage = 1;

    /** The strings with one size of room. */
    private static final class Size {
        /** All but the last are full. */
        int[] pages = {};

        int pageCount;
        int strings;

        /** Where the last page's strings end. */
        int end;

        /** The page that was last emptied, so that a string which comes and goes makes no new one each time. */
        byte[] spare = NO_PAGE;
    }

    /** Makes room under a number that has no string. The caller then fills it. */
    public void add(int number, int length) {
        if (number >= places.length) {
            places = Arrays.copyOf(places, number + number / 2 + 4);
        }
        int room = room(length);
        if (room > MOST_SHARED_BYTES) {
            setPlace(number, addPage(new byte[length]), 0, length);
            return;
        }
        Size size = size(room);
        if (size.pageCount == 0 || size.end == pages[size.pages[size.pageCount - 1]].length) {
            turnPage(size, room);
        }
        int page = size.pages[size.pageCount - 1];
        INT.set(pages[page], size.end, number);
        setPlace(number, page, size.end + Integer.BYTES, length);
        size.end += room;
        size.strings++;
    }

    public void remove(int number) {
        int room = room(length(number));
        int page = (int) (places[number] >>> PAGE_SHIFT);
        if (room > MOST_SHARED_BYTES) {
            removePage(page);
        } else {
            fillGap(size(room), room, page, offset(number));
        }
        places[number] = 0;
    }

    public byte[] page(int number) {
        return pages[(int) (places[number] >>> PAGE_SHIFT)];
    }

    public int offset(int number) {
        return (char) (places[number] >>> OFFSET_SHIFT);
    }

    /** It is 0 for a string that has been removed. */
    public int length(int number) {
        return (int) places[number] & ((1 << OFFSET_SHIFT) - 1);
    }

    public byte[] toArray(int number) {
        return Arrays.copyOfRange(page(number), offset(number), offset(number) + length(number));
    }

    /** Reads some strings into the cache so that the misses overlap, and returns a sum that the caller must keep. */
    public int touch(int[] numbers, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += length(numbers[i]);
        }
        for (int i = 0; i < count; i++) {
            byte[] page = page(numbers[i]);
            int first = offset(numbers[i]);
            int last = Math.max(0, first + length(numbers[i]) - 1);
            sum += page[first] + page[(first + last) >>> 1] + page[last];
        }
        return sum;
    }

    /** The strings as they are now, only to be read. */
    public ByteShelf frozen() {
        ByteShelf copy = new ByteShelf();
        copy.places = places.clone();
        copy.pages = pages.clone();
        for (Size size : sizes) {
            for (int i = 0; i < size.pageCount; i++) {
                copy.pages[size.pages[i]] = pages[size.pages[i]].clone();
            }
        }
        return copy;
    }

    private void fillGap(Size size, int room, int page, int offset) {
        int lastPage = size.pages[size.pageCount - 1];
        size.end -= room;
        size.strings--;
        int last = (int) INT.get(pages[lastPage], size.end);
        System.arraycopy(pages[lastPage], size.end, pages[page], offset - Integer.BYTES, room);
        setPlace(last, page, offset, length(last));
        if (size.end == 0) {
            size.spare = pages[lastPage];
            removePage(lastPage);
            size.end = --size.pageCount == 0 ? 0 : pages[size.pages[size.pageCount - 1]].length;
        }
    }

    /** A new page has room for a quarter as many as there are. */
    private void turnPage(Size size, int room) {
        int strings = Math.min(MOST_PAGE_BYTES / room, 2 + size.strings / 4);
        if (size.pageCount == size.pages.length) {
            size.pages = Arrays.copyOf(size.pages, 2 * size.pageCount + 1);
        }
        size.pages[size.pageCount++] = addPage(size.spare == NO_PAGE ? new byte[strings * room] : size.spare);
        size.spare = NO_PAGE;
        size.end = 0;
    }

    private int addPage(byte[] bytes) {
        int page = usedPages.nextClearBit(leastFreePage);
        usedPages.set(page);
        leastFreePage = page + 1;
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, 2 * page);
        }
        pages[page] = bytes;
        return page;
    }

    private void removePage(int page) {
        pages[page] = NO_PAGE;
        usedPages.clear(page);
        leastFreePage = Math.min(leastFreePage, page);
    }

    private Size size(int room) {
        while (sizes.length < room / GRAIN_BYTES) {
            sizes = Arrays.copyOf(sizes, sizes.length + 1);
            sizes[sizes.length - 1] = new Size();
        }
        return sizes[room / GRAIN_BYTES - 1];
    }

    private void setPlace(int number, int page, int offset, int length) {
        places[number] = (long) page << PAGE_SHIFT | (long) offset << OFFSET_SHIFT | length;
    }

    private static int room(int length) {
        return (Integer.BYTES + Math.max(1, length) + GRAIN_BYTES - 1) & -GRAIN_BYTES;
    }
}
