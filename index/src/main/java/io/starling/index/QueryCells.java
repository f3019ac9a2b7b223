package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Equal cells, each with a list of the covers that overlap it. The covers are about as large as the cells, so each is in a
 * few lists, and a list is a few times as long as the covers lie deep, however dense they are.
 *
 * <p>The cells are folded onto a table of buckets, so finding a list takes no search. Distant cells may share a bucket,
 * which only costs time.
 */
final class QueryCells {
    /** A cover spans at most three cells each way, and these fall in different buckets of a table this large. */
    private static final int LEAST_BUCKETS = 16;

    private static final int BUCKETS_PER_COVER = 6;
    private static final int LEAST_LIST_BITS = 2;
    private static final int INTS_PER_CACHE_LINE = 16;

    /** A bit for each slice of look-ahead time that its queries may be in. None if they are about the present. */
    final int slices;

    /** A cell is 2 to this power wide and high. */
    final int bits;

    // The shortest and longest look-ahead among the queries that it has had.
    double leastSeconds = Double.POSITIVE_INFINITY;
    double mostSeconds;

    /** How many of the covers belong to circles and areas. */
    int areaCovers;

    /** For each bucket, its list: the start in {@code covers} and the length, in ints. */
    private long[] lists = {};

    /** The buckets from a cell to the one north of it. */
    private int rowStep;

    private int[] covers = {};
    private int usedInts;

    /** By the size of a list's room as a power of 2, the starts of unused rooms. */
    private IntArrayList[] freeRooms = {};

    private int size;
    private final int[] overlapped = new int[9];

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    QueryCells(int slices, int bits) {
        this.slices = slices;
        this.bits = bits;
        resize(LEAST_BUCKETS);
    }

    boolean isEmpty() {
        return size == 0;
    }

    int buckets() {
        return lists.length;
    }

    int bucketAt(long place) {
        return bucket(Packed.lon(place) >> bits, Packed.lat(place) >> bits);
    }

    int bucket(int column, int row) {
        return (column + row * rowStep) & (lists.length - 1);
    }

    /** Returns a bucket's list, which is 0 if it is empty. */
    long list(int bucket) {
        return lists[bucket];
    }

    /** Holds every list, each from its {@link #start} to its {@link #end}. */
    int[] covers() {
        return covers;
    }

    static int start(long list) {
        return Packed.high(list);
    }

    static int end(long list) {
        return Packed.high(list) + Packed.low(list);
    }

    /** Reads the first lines of a list that is not empty, to bring them into the cache. */
    int touch(long list) {
        int start = start(list);
        int last = end(list) - 1;
        return covers[start]
                + covers[Math.min(last, start + INTS_PER_CACHE_LINE)]
                + covers[Math.min(last, start + 2 * INTS_PER_CACHE_LINE)]
                + covers[Math.min(last, start + 3 * INTS_PER_CACHE_LINE)]
                + covers[last];
    }

    void add(int[] cover) {
        if (++size * BUCKETS_PER_COVER > 2 * lists.length) {
            resize(2 * lists.length);
        }
        append(cover, 0);
    }

    void remove(int[] cover) {
        int count = findOverlapped(cover, 0);
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += touch(lists[overlapped[i]]);
        }
        touched = sum;
        for (int i = 0; i < count; i++) {
            long list = lists[overlapped[i]];
            int at = start(list);
            while (!Cover.areSame(covers, at, cover)) {
                at += Cover.INTS;
            }
            Cover.copy(covers, end(list) - Cover.INTS, covers, at);
            lists[overlapped[i]] = withLength(list, Packed.low(list) - Cover.INTS);
        }
        if (--size * BUCKETS_PER_COVER * 4 < lists.length && lists.length > LEAST_BUCKETS) {
            resize(lists.length / 2);
        }
    }

    private void append(int[] source, int at) {
        for (int i = findOverlapped(source, at) - 1; i >= 0; i--) {
            long list = lists[overlapped[i]];
            list = withLength(list, Packed.low(list) + Cover.INTS);
            lists[overlapped[i]] = list;
            Cover.copy(source, at, covers, end(list) - Cover.INTS);
        }
    }

    /** A cell reaches half a unit past its whole coordinates, since a projected place can lie between them. */
    private int findOverlapped(int[] source, int at) {
        int middleColumn = Cover.lonE7(source, at) >> bits;
        int middleRow = Cover.latE7(source, at) >> bits;
        double side = 1 << bits;
        int count = 0;
        int sum = 0;
        for (int row = middleRow - 1; row <= middleRow + 1; row++) {
            for (int column = middleColumn - 1; column <= middleColumn + 1; column++) {
                double midLon = (column + 0.5) * side - 0.5;
                double midLat = (row + 0.5) * side - 0.5;
                overlapped[count] = bucket(column, row);
                sum += start(lists[overlapped[count]]);
                count += Cover.isWithin(Cover.leastReach(source, at, midLon, midLat, side / 2, side / 2));
            }
        }
        touched = sum;
        return count;
    }

    /** Moves the list if its new length calls for a room of another size. */
    private long withLength(long list, int length) {
        int oldBits = roomBits(Packed.low(list));
        int newBits = roomBits(length);
        if (oldBits == newBits) {
            return Packed.of(start(list), length);
        }
        int start = length == 0 ? 0 : takeRoom(newBits);
        if (list != 0) {
            System.arraycopy(covers, start(list), covers, start, Math.min(length, Packed.low(list)));
            freeRooms[oldBits].add(start(list));
        }
        return Packed.of(start, length);
    }

    private static int roomBits(int length) {
        return length == 0 ? 0 : Math.max(LEAST_LIST_BITS, Quadtree.bitsToSpan(length / Cover.INTS - 1));
    }

    private int takeRoom(int roomBits) {
        for (int known = freeRooms.length; known <= roomBits; known++) {
            freeRooms = Arrays.copyOf(freeRooms, known + 1);
            freeRooms[known] = new IntArrayList();
        }
        if (!freeRooms[roomBits].isEmpty()) {
            return freeRooms[roomBits].popInt();
        }
        int start = usedInts;
        usedInts += Cover.INTS << roomBits;
        if (usedInts > covers.length) {
            covers = Arrays.copyOf(covers, usedInts + usedInts / 2);
        }
        return start;
    }

    private void resize(int buckets) {
        int[] all = new int[size * Cover.INTS];
        int length = 0;
        for (int bucket = 0; bucket < lists.length; bucket++) {
            for (int at = start(lists[bucket]); at < end(lists[bucket]); at += Cover.INTS) {
                if (bucket == bucketAt(Packed.of(Cover.lonE7(covers, at), Cover.latE7(covers, at)))) {
                    Cover.copy(covers, at, all, length);
                    length += Cover.INTS;
                }
            }
        }
        lists = new long[buckets];
        // Half the golden section, which spreads a row, a column and a block of cells evenly alike.
        rowStep = (int) (0.309 * buckets) | 1;
        covers = new int[Math.min(covers.length, 32 * length)];
        usedInts = 0;
        freeRooms = new IntArrayList[0];
        for (int at = 0; at < length; at += Cover.INTS) {
            append(all, at);
        }
    }
}
