package io.starling.cluster.queries;

import io.starling.cluster.region.PartialEntries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the usual change to its subscriber: that of a query with one part, whose result stays certified. All that
 * this needs lies in one short row of a table, so that it costs one cache miss and touches none of the query's objects.
 */
final class Shortcuts {
    /** The columns of a part's row. The use is that in the part's id, or {@link #CLOSED}. */
    private static final int USE = 0;

    private static final int STREAM = 1;
    private static final int NUMBER = 2;
    private static final int LEAST_COUNT = 3;
    private static final int MOST_METERS = 4;
    private static final int COLUMNS = 5;

    private static final int CLOSED = -1;

    private final List<@Nullable WatchStream> streams = new ArrayList<>();
    private final IntArrayList freeStreamSlots = new IntArrayList();
    private int[] rows = new int[0];
    /** Keeps the compiler from dropping the reads of {@link #fetch}. */
    long fetched;

    /** @param make gets the stream's slot, which is its own until {@link #remove} */
    WatchStream add(IntFunction<WatchStream> make) {
        if (freeStreamSlots.isEmpty()) {
            freeStreamSlots.add(streams.size());
            streams.add(null);
        }
        WatchStream stream = make.apply(freeStreamSlots.popInt());
        streams.set(stream.slot, stream);
        return stream;
    }

    /** All the stream's plans have ended. */
    void remove(WatchStream stream) {
        streams.set(stream.slot, null);
        freeStreamSlots.add(stream.slot);
    }

    /** Gives a new part its row, closed. */
    void add(Part part) {
        if (rowOf(part.id) >= rows.length) {
            rows = Arrays.copyOf(rows, 2 * (rowOf(part.id) + COLUMNS));
        }
        close(part);
    }

    /** The subscriber has the whole result of the plan, which has one part. */
    void open(Plan plan) {
        long id = plan.parts[0].id;
        boolean alwaysCertified = plan.k == 0 || plan.reachMeters >= plan.query.search.limitMeters();
        int row = rowOf(id);
        rows[row + USE] = PartTable.useOf(id);
        rows[row + STREAM] = plan.stream.slot;
        rows[row + NUMBER] = plan.number;
        rows[row + LEAST_COUNT] = alwaysCertified ? 0 : plan.k;
        rows[row + MOST_METERS] =
                Float.floatToRawIntBits(alwaysCertified ? Float.MAX_VALUE : Math.nextDown((float) plan.mostMeters));
    }

    void close(Part part) {
        rows[rowOf(part.id) + USE] = CLOSED;
    }

    /** Reads the rows of all the entries ahead, in a loop so short that the cache misses overlap. */
    void fetch(PartialEntries.Reader entry) {
        int first = entry.position();
        long read = 0;
        while (entry.next()) {
            int row = rowOf(entry.part());
            read += rows[row + USE] + (long) rows[row + MOST_METERS];
        }
        fetched += read;
        entry.seek(first);
    }

    /** Returns false if the entry needs thought. So do the part's later ones then, until its row is opened again. */
    boolean forward(PartialEntries.Reader entry) {
        int row = rowOf(entry.part());
        if (rows[row + USE] != PartTable.useOf(entry.part())) {
            return false;
        }
        WatchStream stream = Objects.requireNonNull(streams.get(rows[row + STREAM]));
        if (stream.slow()
                || !entry.complete()
                || entry.count() < rows[row + LEAST_COUNT]
                || entry.lastMeters() > Float.intBitsToFloat(rows[row + MOST_METERS])) {
            rows[row + USE] = CLOSED;
            return false;
        }
        if (entry.changeLength() > 0) {
            stream.result(rows[row + NUMBER], entry.bytes(), entry.changeOffset(), entry.changeLength(), false, false);
        }
        return true;
    }

    private static int rowOf(long partId) {
        return PartTable.slotOf(partId) * COLUMNS;
    }
}
