package io.starling.cluster.ledger.table;

import static io.starling.api.rows.Sheet.textLength;
import static io.starling.api.rows.Sheet.textStart;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.SecretHash;

/** The rows of a few entries, and the slots that they are likely to be for. */
final class RowGroup {
    final Sheet sheet = new Sheet();

    private int[] slots = {};
    private int[] hashes = {};
    private int[] guesses = {};
    private int[] namedRows = {};
    private int[] numbers = {};

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads that warm the cache.
    private int touched;

    /** A slot that took memory at the {@link #fetch}, or {@link IdIndex#ABSENT}. */
    int slot(int row) {
        return slots[row];
    }

    /**
     * Each loop is short and has no branch that waits for memory, so that many of its reads are under way at once.
     *
     * @param steady whether so few rows are likely to need their versions that to look for those would take longer
     */
    void fetch(Table table, boolean steady) {
        int count = sheet.rows();
        if (slots.length < count) {
            slots = new int[2 * count];
            hashes = slots.clone();
            guesses = slots.clone();
            namedRows = slots.clone();
            numbers = slots.clone();
        }
        int sum = table.pages.touch(sheet.column(Columns.HANDLE), count, slots);
        if (sheet.uses(Columns.ID) || !sheet.uses(Columns.HANDLE)) {
            sum += guessSlots(table, count);
        }
        if (!table.fields.reported.isEmpty()) {
            sum += table.fields.reported.touch(numbers, findKnown(slots, count));
        }
        if (!steady && table.versions.hasTagsBehind()) {
            sum += table.versions.touchTags(numbers, findLeavingTags(table, count));
        }
        if (!steady && table.versions.trails.bytes() > 0) {
            sum += table.versions.trails.touch(numbers, findSkipping(table, count));
        }
        if (sheet.uses(Columns.LIST) && table.labelSets.areMany()) {
            sum += table.labelSets.touch(numbers, findLabels(table, count));
        }
        if (table.fences.isActive() && sheet.uses(Columns.LON_E7) && sheet.uses(Columns.LAT_E7)) {
            sum += table.fences.touch(slots, sheet.column(Columns.LON_E7), sheet.column(Columns.LAT_E7), count);
        }
        touched = sum;
    }

    /** Whether the {@link Handles} of these rows stand for the ids that their gateway meant, until all have applied. */
    boolean passes(Table table, int from, int to, BatchLegend legend, long expected) {
        SecretHash prints = legend.prints();
        long[] handles = sheet.column(Columns.HANDLE);
        Pages pages = table.pages;
        long check = 0;
        boolean any = false;
        for (int row = from; row < to; row++) {
            if (handles[row] != Sheet.ABSENT) {
                int slot = slotOf(handles[row], pages);
                if (slot == IdIndex.ABSENT) {
                    return false;
                }
                byte[] page = pages.chunk(slot);
                int at = pages.at(slot);
                int length = page[at + ObjectRecord.ID_LENGTH];
                if (length == 0) {
                    return false;
                }
                check = Handles.extend(check, prints.longOf(page, at + ObjectRecord.ID, length));
                any = true;
            }
        }
        return check == expected && !(any && (table.freedThrough() >= legend.confirmedSince() || forgets(from, to)));
    }

    private boolean forgets(int from, int to) {
        for (int row = sheet.uses(Columns.KIND) ? from : to; row < to; row++) {
            if (sheet.get(Columns.KIND, row) == Write.Op.FORGET_VALUE) {
                return true;
            }
        }
        return false;
    }

    private static int slotOf(long handle, Pages pages) {
        return handle >>> 31 == 0 && pages.takesMemory((int) handle) ? (int) handle : IdIndex.ABSENT;
    }

    /** For the rows without a handle. */
    private int guessSlots(Table table, int count) {
        long[] handles = sheet.column(Columns.HANDLE);
        int named = 0;
        for (int row = 0; row < count; row++) {
            if (handles[row] == Sheet.ABSENT) {
                long id = sheet.get(Columns.ID, row, 0);
                namedRows[named] = row;
                hashes[named++] = table.index.hash(sheet.texts(), textStart(id), textLength(id));
            }
        }
        int sum = table.index.touch(hashes, named);
        table.index.guess(hashes, named, guesses, numbers);
        for (int i = 0; i < named; i++) {
            slots[namedRows[i]] = guesses[i];
        }
        return sum + table.pages.touch(numbers, findKnown(guesses, named));
    }

    /** Lists those that are not absent. Returns how many. */
    private int findKnown(int[] some, int count) {
        int known = 0;
        for (int i = 0; i < count; i++) {
            numbers[known] = some[i];
            known += ~some[i] >>> 31;
        }
        return known;
    }

    /** Lists the slots whose row is their first without tags, and so must store the tags' version. Returns how many. */
    private int findLeavingTags(Table table, int count) {
        long[] lists = sheet.column(Columns.LIST);
        int found = 0;
        for (int row = 0; row < count; row++) {
            int slot = slots[row];
            if (slot != IdIndex.ABSENT) {
                numbers[found] = slot;
                int behind =
                        table.pages.chunk(slot)[table.pages.at(slot) + ObjectRecord.STATE] & ObjectRecord.TAGS_BEHIND;
                found += (int) ((lists[row] & (behind - 1L)) >>> 63);
            }
        }
        return found;
    }

    /** Lists the slots whose row skips a seq, and so adds to their trail. Returns how many. */
    private int findSkipping(Table table, int count) {
        int found = 0;
        for (int row = 0; row < count; row++) {
            int slot = slots[row];
            if (slot != IdIndex.ABSENT) {
                numbers[found] = slot;
                long next = ObjectRecord.reportedSeq(table.pages.chunk(slot), table.pages.at(slot)) + 1;
                found += (int) ((next - sheet.get(Columns.SEQ, row, 0)) >>> 63);
            }
        }
        return found;
    }

    /** Lists the sets of labels that the rows' tags will be compared with. Returns how many. */
    private int findLabels(Table table, int count) {
        int found = 0;
        for (int row = 0; row < count; row++) {
            if (slots[row] != IdIndex.ABSENT && sheet.has(Columns.LIST, row)) {
                numbers[found++] = table.labelsNumber(slots[row]);
            }
        }
        return found;
    }
}
