package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.region.PartIds;
import io.starling.cluster.region.PartialEntries;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The parts by id. The usual entry is of a live plan with one part and one reader, and stays certified. All that it needs
 * lies in a short row here, its <em>shortcut</em>, so that it is passed on without a look at the query's objects.
 */
final class PartTable {
    // A row's columns. The use is that in the part's id while its shortcut is open.
    private static final int USE = 0;
    private static final int NUMBER = 1;
    private static final int LEAST_COUNT = 2;
    private static final int MOST_METERS = 3;
    private static final int TRAFFIC = 4;
    private static final int COLUMNS = 5;
    private static final int CLOSED = -1;

    /** An entry costs as much as this many bytes of its change. */
    private static final int BYTES_PER_ENTRY = 100;

    /** The next id of each free slot. */
    private final LongArrayList free = new LongArrayList();

    private @Nullable Part[] parts = {};
    private @Nullable Route[] routes = {};
    private @Nullable Audience[] audiences = {};
    private int[] rows = {};
    private int slots;

    /** Keeps the compiler from dropping the reads of {@link #fetch}. */
    long fetched;

    int slots() {
        return slots;
    }

    boolean hasRoomFor(int more) {
        return slots - free.size() + more <= PartIds.SLOTS;
    }

    void add(Part part) {
        part.id = free.isEmpty() ? slots++ : free.popLong();
        int slot = PartIds.slot(part.id);
        if (slot == parts.length) {
            int capacity = 2 * slot + 16;
            parts = Arrays.copyOf(parts, capacity);
            routes = Arrays.copyOf(routes, capacity);
            audiences = Arrays.copyOf(audiences, capacity);
            rows = Arrays.copyOf(rows, capacity * COLUMNS);
        }
        parts[slot] = part;
        routes[slot] = part.route;
        rows[slot * COLUMNS + TRAFFIC] = 0;
        closeShortcut(part);
    }

    /** Gives the part an id that no host knows yet, in the same slot. */
    void renew(Part part) {
        part.id = PartIds.next(part.id);
    }

    void remove(Part part) {
        int slot = PartIds.slot(part.id);
        closeShortcut(part);
        parts[slot] = null;
        routes[slot] = null;
        audiences[slot] = null;
        rows[slot * COLUMNS + TRAFFIC] = 0;
        renew(part);
        free.add(part.id);
    }

    @Nullable
    Part find(long id) {
        Part part = parts[PartIds.slot(id)];
        return part != null && part.id == id ? part : null;
    }

    /** The part in the slot, if there is one and its route passes the test. */
    @Nullable
    Part at(int slot, Predicate<Route> test) {
        Route route = routes[slot];
        return route != null && test.test(route) ? parts[slot] : null;
    }

    /** Entries pass while they have this many members, none of them farther than this. */
    @SuppressWarnings("ReferenceEquality") // Storing the same one again would still make work for the collector.
    void openShortcut(Part part, Reader reader, int leastCount, double mostMeters) {
        int slot = PartIds.slot(part.id);
        if (audiences[slot] != reader.audience) {
            audiences[slot] = reader.audience;
        }
        rows[slot * COLUMNS + USE] = PartIds.use(part.id);
        rows[slot * COLUMNS + NUMBER] = reader.number;
        rows[slot * COLUMNS + LEAST_COUNT] = leastCount;
        rows[slot * COLUMNS + MOST_METERS] = Float.floatToRawIntBits(Math.nextDown((float) mostMeters));
    }

    void closeShortcut(Part part) {
        rows[PartIds.slot(part.id) * COLUMNS + USE] = CLOSED;
    }

    /** Reads the rows of all the entries ahead, in a loop so short that the cache misses overlap. */
    void fetch(PartialEntries.Reader entry) {
        long read = 0;
        while (entry.next()) {
            int slot = PartIds.slot(entry.part());
            read += rows[slot * COLUMNS + USE]
                    + (long) rows[slot * COLUMNS + TRAFFIC]
                    + (audiences[slot] == null ? 1 : 0);
        }
        fetched += read;
    }

    /** Returns false if the entry needs thought. So do the part's later ones then, until its shortcut is opened again. */
    boolean pass(long snapshot, PartialEntries.Reader entry) {
        int slot = PartIds.slot(entry.part());
        int row = slot * COLUMNS;
        Audience audience = audiences[slot];
        if (rows[row + USE] != PartIds.use(entry.part()) || audience == null) {
            return false;
        }
        if (entry.kind() != PartialEntries.Kind.WHOLE
                || entry.count() < rows[row + LEAST_COUNT]
                || entry.measure() > Float.intBitsToFloat(rows[row + MOST_METERS])
                || !audience.isReading()) {
            rows[row + USE] = CLOSED;
            return false;
        }
        if (entry.changeLength() > 0) {
            addTraffic(slot, entry.changeLength(), 1);
            audience.onChange(rows[row + NUMBER], snapshot, entry.bytes(), entry.changeOffset(), entry.changeLength());
        }
        return true;
    }

    /** Counts the work of handling a change this many times. */
    void addTraffic(int slot, int bytes, int times) {
        long sum = rows[slot * COLUMNS + TRAFFIC] + (long) times * (bytes + BYTES_PER_ENTRY);
        rows[slot * COLUMNS + TRAFFIC] = (int) Math.min(Integer.MAX_VALUE, sum);
    }

    /** In bytes, with older ones counting for less. */
    int traffic(int slot) {
        return rows[slot * COLUMNS + TRAFFIC];
    }

    void halveTraffic() {
        for (int slot = 0; slot < slots; slot++) {
            rows[slot * COLUMNS + TRAFFIC] /= 2;
        }
    }
}
