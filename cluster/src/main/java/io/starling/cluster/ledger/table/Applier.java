package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.rows.EarlierRows;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.rows.RowDictionary;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.cluster.ledger.rows.RowRule;
import io.starling.model.ClockGap;
import org.jspecify.annotations.Nullable;

/**
 * Takes a step's rows to their records. Reads that do not depend on each other wait for memory together, so rows go in
 * groups, across the ends of entries: first all their index cells are read, then all their records, then their tags.
 */
public final class Applier {
    private static final int GROUP_ROWS = 256;
    private static final int KEPT_BUFFER_BYTES = 64 << 10;

    public final @Nullable ShardWatcher watcher;

    private final Effects effects;
    private final Row row = new Row();
    private final RowDictionary.Expander expander = new RowDictionary.Expander();

    /** Entries are copied here, which fetches them quicker than reading them row by row would. */
    private final byte[] buffer = new byte[KEPT_BUFFER_BYTES];

    // For each row of the group.
    private final int[] starts = new int[GROUP_ROWS];
    private final int[] hashes = new int[GROUP_ROWS];
    private final int[] guesses = new int[GROUP_ROWS];
    private int rowCount;

    /** The rows of the group that have a payload. */
    private final int[] laden = new int[GROUP_ROWS];

    private int ladenCount;

    // For each run of the group's rows that are of one entry: which, where the run ends, and how.
    private final int[] runEntries = new int[GROUP_ROWS];
    private final int[] runEnds = new int[GROUP_ROWS];
    private final int[] runEndings = new int[GROUP_ROWS];
    private int runCount;

    private static final int GOES_ON = 0;
    private static final int ENDS = 1;
    private static final int BREAKS_OFF = 2;

    private final int[] numbers = new int[GROUP_ROWS];

    private int applied;
    private int entryRows;

    /** As it was when the slots were guessed. */
    private int shrinks;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads that warm the cache.
    private int touched;

    public Applier(@Nullable ShardWatcher watcher) {
        this.watcher = watcher;
        effects = new Effects(watcher);
    }

    /**
     * Applies the table's next entries and returns their number of rows. A row that cannot be read is skipped with the
     * rest of its entry, since to stop would stop every copy for ever.
     */
    public int apply(Table table, Entries entries, long snapshot) {
        applied = 0;
        int size = 0;
        boolean begun = false;
        for (int entry = 0; entry < entries.count(); entry++) {
            ByteString rows = entries.rows(entry);
            if (rows.isEmpty()) {
                continue;
            } else if (!begun) {
                begun = true;
                table.beginEntries(snapshot, watcher);
            }
            RowDictionary dictionary = entries.dictionary(entry);
            rows = dictionary == null ? rows : expander.expand(rows, dictionary);
            boolean earlier = entries.format(entry) < Row.FIRST_FORMAT;
            if (rows.size() > buffer.length - size || earlier) {
                applyGroup(table, entries, buffer);
                size = 0;
            }
            if (earlier) {
                applyEarlier(table, entries, entry);
            } else if (rows.size() > buffer.length) {
                byte[] own = rows.toByteArray();
                gather(table, entries, entry, own, 0, own.length);
                applyGroup(table, entries, own);
            } else {
                rows.copyTo(buffer, size);
                gather(table, entries, entry, buffer, size, size + rows.size());
                size += rows.size();
            }
        }
        applyGroup(table, entries, buffer);
        return applied;
    }

    /** Adds an entry's rows to the group, and applies that whenever it is full. */
    private void gather(Table table, Entries entries, int entry, byte[] bytes, int from, int to) {
        int at = from;
        do {
            at = findRows(table.index, bytes, at, to);
            runEntries[runCount] = entry;
            runEnds[runCount] = rowCount;
            runEndings[runCount++] = at < 0 ? BREAKS_OFF : at == to ? ENDS : GOES_ON;
            if (rowCount == GROUP_ROWS || runCount == GROUP_ROWS) {
                applyGroup(table, entries, bytes);
            }
        } while (at >= 0 && at < to);
    }

    /** Returns where it stopped, or -1 at a row that is not whole. */
    private int findRows(IdIndex index, byte[] bytes, int from, int to) {
        int at = from;
        int count = rowCount;
        while (at < to && count < GROUP_ROWS) {
            int start = at;
            at = Row.end(bytes, start, to);
            if (at < 0) {
                break;
            } else if (Row.hasPayload(bytes, start)) {
                laden[ladenCount++] = count;
            }
            starts[count] = start;
            hashes[count++] = index.hash(bytes, start + Row.ID, Row.idLength(bytes, start));
        }
        rowCount = count;
        return at;
    }

    private void applyGroup(Table table, Entries entries, byte[] bytes) {
        shrinks = table.pages.shrinks();
        fetch(table, bytes, rowCount);
        for (int run = 0; run < runCount; run++) {
            row.format = entries.format(runEntries[run]);
            row.limit = entries.limit(runEntries[run]);
            if (row.follows(RowRule.HORIZON)) {
                table.horizon.begin(table.applied > 0, table.snapshot);
            }
            applyRows(table, bytes, run == 0 ? 0 : runEnds[run - 1], runEnds[run]);
            if (runEndings[run] != GOES_ON) {
                endEntry(table, entries, runEntries[run], runEndings[run] == ENDS);
            }
        }

        rowCount = 0;
        ladenCount = 0;
        runCount = 0;
    }

    /** Each loop is short and has no branch that waits for memory, so that many of its reads are under way at once. */
    private void fetch(Table table, byte[] bytes, int count) {
        int sum = table.index.touch(hashes, count);
        table.index.guess(hashes, count, guesses, numbers);
        int known = 0;
        for (int i = 0; i < count; i++) {
            numbers[known] = guesses[i];
            known += ~guesses[i] >>> 31;
        }
        sum += table.pages.touch(numbers, known);
        if (ladenCount < count && table.versions.hasTagsBehind()) {
            sum += table.versions.touchTags(numbers, findLeavingTags(table, bytes, count));
        }
        int sets = 0;
        for (int i = 0; i < ladenCount && table.labelSets.areMany(); i++) {
            if (guesses[laden[i]] != IdIndex.ABSENT) {
                numbers[sets++] = table.labelsNumber(guesses[laden[i]]);
            }
        }
        touched = sum + table.labelSets.touch(numbers, sets);
    }

    /** Lists the slots whose row is their first without tags, and so must store the tags' version. Returns how many. */
    private int findLeavingTags(Table table, byte[] bytes, int count) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            int slot = guesses[i];
            if (slot != IdIndex.ABSENT) {
                numbers[found] = slot;
                int reasonsNotTo = Row.payloadFlag(bytes, starts[i])
                        | (table.pages.chunk(slot)[table.pages.at(slot) + ObjectRecord.STATE]
                                & ObjectRecord.TAGS_BEHIND);
                found += (reasonsNotTo - 1) >>> 31;
            }
        }
        return found;
    }

    private void applyRows(Table table, byte[] bytes, int from, int to) {
        for (int i = from; i < to; i++) {
            row.read(bytes, starts[i]);
            if (table.clockGapMicros != 0 && row.fixTime != Row.NO_FIX_TIME) {
                row.fixTime += ClockGap.shiftMillis(row.fixTime, table.snapshot, table.clockGapMicros);
            }
            if (guesses[i] == IdIndex.ABSENT
                    || table.pages.shrinks() != shrinks
                    || !effects.applyUsual(table, guesses[i], row, bytes)) {
                effects.apply(table, entryRows + i - from, row, bytes);
            }
        }
        entryRows += to - from;
    }

    private void applyEarlier(Table table, Entries entries, int entry) {
        byte[] bytes = entries.rows(entry).toByteArray();
        var earlier = new Row();
        boolean whole = true;
        try {
            for (Cursor in = new Cursor().open(bytes, 0, bytes.length); in.hasMore(); entryRows++) {
                EarlierRows.read(in, earlier);
                effects.apply(table, entryRows, earlier, bytes);
            }
        } catch (Cursor.Broken broken) {
            whole = false;
        }
        endEntry(table, entries, entry, whole);
    }

    private void endEntry(Table table, Entries entries, int entry, boolean whole) {
        if (!whole) {
            effects.exceptions.beginRow(entryRows);
            effects.exceptions.invalid(RowResult.Fault.UNREADABLE);
        }
        applied += entryRows;
        entryRows = 0;
        table.endEntry();
        entries.onApplied(entry, effects.exceptions.take());
    }
}
