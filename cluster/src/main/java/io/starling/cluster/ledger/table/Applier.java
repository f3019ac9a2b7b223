package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.wire.RowResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a step's rows to their records. Reads that do not depend on each other wait for memory together, so rows go in
 * groups, across the ends of entries: first all their index cells are read, then all their records, then their tags.
 */
public final class Applier {
    private static final int GROUP_ROWS = 128;
    private static final int KEPT_BUFFER_BYTES = 64 << 10;

    // Two slots for each entry, but many at a time, which is one stream from memory.
    private static final int ENTRIES_PER_SWEEP = 32;
    private static final int SLOTS_PER_SWEEP = 64;

    /** More than one, or a fleet of short-lived ids would outrun the sweep and the table would grow for ever. */
    private static final int SWEPT_SLOTS_PER_NEW_ID = 4;

    private final @Nullable ShardWatcher watcher;
    private final Effects effects;
    private final Cursor in = new Cursor();
    private final byte[] buffer = new byte[KEPT_BUFFER_BYTES];
    private final Row[] rows = new Row[GROUP_ROWS];
    private final int[] hashes = new int[GROUP_ROWS];
    private final int[] guesses = new int[GROUP_ROWS];
    private final int[] numbers = new int[GROUP_ROWS];

    /** For each entry that ends in the group, the number of the group's rows up to its end. */
    private final int[] entryEnds = new int[GROUP_ROWS];

    private int rowCount;
    private int entryCount;
    private int idsBeforeEntry;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads that warm the cache.
    private int touched;

    public Applier(@Nullable ShardWatcher watcher) {
        this.watcher = watcher;
        effects = new Effects(watcher);
        Arrays.setAll(rows, i -> new Row());
    }

    /**
     * Applies the table's next entries and returns their number of rows. A row that cannot be read is skipped with the
     * rest of its entry, since to stop would stop every copy for ever.
     *
     * @param onEntry gets, after each entry, those of its rows that were not simply applied, in a list that is used again
     */
    public int apply(Table table, List<ByteString> entries, long snapshot, Consumer<List<RowResult>> onEntry) {
        table.reach(snapshot, watcher);
        table.snapshot = snapshot;
        idsBeforeEntry = table.ids;
        int applied = 0;
        for (int from = 0, to; from < entries.size(); from = to) {
            int size = entries.get(from).size();
            for (to = from + 1; to < entries.size() && entries.get(to).size() <= buffer.length - size; to++) {
                size += entries.get(to).size();
            }
            applied +=
                    apply(table, entries.subList(from, to), size <= buffer.length ? buffer : new byte[size], onEntry);
        }
        return applied;
    }

    private int apply(Table table, List<ByteString> entries, byte[] bytes, Consumer<List<RowResult>> onEntry) {
        int at = 0;
        for (ByteString entry : entries) {
            entry.copyTo(bytes, at);
            at += entry.size();
        }
        int applied = 0;
        at = 0;
        for (ByteString entry : entries) {
            in.open(bytes, at, at + entry.size());
            at += entry.size();
            try {
                while (!readRows(table)) {
                    applied += applyGroup(table, onEntry);
                }
            } catch (Cursor.Broken e) {
                applied += applyGroup(table, onEntry);
                effects.outcomes.invalid("a row cannot be read: " + e.getMessage());
            }
            entryEnds[entryCount++] = rowCount;
            if (entryCount == entryEnds.length) {
                applied += applyGroup(table, onEntry);
            }
        }
        return applied + applyGroup(table, onEntry);
    }

    /** Returns whether the rest of the entry has fitted into the group. */
    private boolean readRows(Table table) {
        for (; in.hasMore() && rowCount < GROUP_ROWS; rowCount++) {
            Row row = rows[rowCount];
            row.read(in);
            hashes[rowCount] = table.index.hash(in.bytes(), row.idOffset, row.idLength);
        }
        return !in.hasMore();
    }

    private int applyGroup(Table table, Consumer<List<RowResult>> onEntry) {
        int count = rowCount;
        fetch(table, count);
        int from = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            applyRows(table, from, entryEnds[entry]);
            from = entryEnds[entry];
            endEntry(table, onEntry);
        }
        applyRows(table, from, count);
        rowCount = 0;
        entryCount = 0;
        return count;
    }

    /** Each loop is short and has no branch that waits for memory, so that many of its reads are under way at once. */
    private void fetch(Table table, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += table.index.touch(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            guesses[i] = table.index.guess(hashes[i]);
        }
        int known = 0;
        for (int i = 0; i < count; i++) {
            numbers[known] = guesses[i];
            known += ~guesses[i] >>> 31;
        }
        sum += table.pages.touch(numbers, known);
        int sets = 0;
        for (int i = 0; i < count; i++) {
            if (rows[i].hasPayload && guesses[i] != IdIndex.ABSENT) {
                numbers[sets++] = table.pages.record(guesses[i]).labels();
            }
        }
        touched = sum + table.labelSets.touch(numbers, sets);
    }

    private void applyRows(Table table, int from, int to) {
        byte[] bytes = in.bytes();
        for (int i = from; i < to; i++) {
            Row row = rows[i];
            int slot = guesses[i];
            if (slot == IdIndex.ABSENT || !table.pages.record(slot).hasId(bytes, row.idOffset, row.idLength)) {
                slot = table.index.find(hashes[i], bytes, row.idOffset, row.idLength);
            }
            effects.apply(table, slot, row, bytes);
        }
    }

    private void endEntry(Table table, Consumer<List<RowResult>> onEntry) {
        table.applied++;
        table.sweep((table.applied % ENTRIES_PER_SWEEP == 0 ? SLOTS_PER_SWEEP : 0)
                + (table.ids - idsBeforeEntry) * SWEPT_SLOTS_PER_NEW_ID);
        idsBeforeEntry = table.ids;
        onEntry.accept(effects.outcomes.exceptions);
        effects.outcomes.nextEntry();
    }
}
