package io.starling.cluster.ledger.table;

import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;

/**
 * Decides whether a table has room for what a row would add. Only the log decides, so every copy agrees.
 *
 * <p>A thing's weight is about the most bytes that it takes in a table and a region together. A replay must refuse the
 * same rows again, so these numbers are part of the disk format, and do not follow the structures.
 */
final class Growth {
    static final int ID_WEIGHT = 330;

    /** A set that can take no more than this in a region weighs the same however many objects have it. */
    static final int LIGHT_SET_BYTES = 1024;

    /** About one tag more in a set. */
    private static final int SLIGHT_BYTES = 256;

    /** What keeps the present fleet working may pass the ceiling by this part of it. */
    private static final int OVERDRAFT_PARTS = 8;

    /** They have as many subsets as {@link SetCopies} counts copies. */
    private static final int FEW_MARKS = 5;

    private Growth() {}

    static int weightOfKey(int nameBytes) {
        return 40 + nameBytes;
    }

    /** A mark's new key must leave as much room as its object's keys have taken, so that no object fills its shard. */
    static long roomForKey(Table table, Row row, byte[] name) {
        return weightOfKey(name.length) + (row.follows(RowRule.SHARED_KEY_ROOM) ? table.keys.shares.of(name) : 0);
    }

    /** As if no other set had any of its labels. */
    static int weightOfSet(int encodedBytes, int labels) {
        return 160 + 2 * encodedBytes + 100 * labels;
    }

    /** For a further region that keeps a set, with the length and number of its tags and marks. */
    static int weightOfCopy(int shownBytes, int labels) {
        return Math.max(0, 110 + 2 * shownBytes + 80 * labels - LIGHT_SET_BYTES);
    }

    /** For so many objects with fields of one kind, and so many values together. */
    static long weightOfFields(long objects, long values) {
        return 60 * objects + 40 * values;
    }

    /** For a list of field names, with its length in bytes and in names. A region keeps it like a set. */
    static int weightOfNames(int bytes, int names) {
        return weightOfSet(bytes, names);
    }

    static boolean allowsId(Row row) {
        return GrowthLimit.allowsNewIds(row.limit);
    }

    /** For a row that gives its id a place. */
    static boolean allowsPlace(Table table, int found, Row row) {
        return GrowthLimit.allowsReturns(row.limit) || table.isPresent(found);
    }

    /** For a row that leaves its id with these labels, and adds a key or fields of this weight. */
    static boolean allows(Table table, int found, Row row, LabelSet labels, long keyWeight) {
        if (fits(table, row, ID_WEIGHT + 2L * labels.weight() + keyWeight, false)) { // The most that it can add.
            return found != IdIndex.ABSENT || allowsId(row);
        }
        int before = table.labelsNumber(found);
        long added = table.labelSets.weightOfChange(before, labels)
                + (weighsCopies(row) ? table.labelSets.copiesWeightOfChange(before, labels) : 0)
                + keyWeight;
        if (found == IdIndex.ABSENT) {
            return allowsId(row) && fits(table, row, ID_WEIGHT + added, false);
        }
        return fits(table, row, added, keyWeight == 0 && added <= SLIGHT_BYTES && table.labelSets.hasOneHolder(before));
    }

    static boolean allowsKey(Table table, Row row, long keyWeight) {
        return fits(table, row, keyWeight, false);
    }

    /** For a mark that only renews marks or takes some away. Otherwise a full cluster would keep its drivers claimed. */
    static boolean allowsRelease(Table table, Row row, long keyWeight) {
        return fits(table, row, keyWeight, true);
    }

    /** For the key of a release that frees nothing. There may be any number, so they leave half the overdraft alone. */
    static boolean allowsIdleRelease(Table table, Row row, long keyWeight) {
        return fits(table, row, keyWeight + GrowthLimit.ceilingBytes(row.limit) / OVERDRAFT_PARTS / 2, true);
    }

    /** For the labels that a release or renewal leaves, with the names of what it has dropped. */
    static boolean allowsTraces(Table table, int found, Row row, LabelSet labels) {
        long added = table.labelSets.weightOfChange(table.labelsNumber(found), labels);
        return added <= 0 || allowsIdleRelease(table, row, added);
    }

    /**
     * The same without those names. However full the table is, an object may change a set of its own or copy a short one, and
     * releases may part a set in a few ways. Only what could give each holder its own copy of a long set must fit.
     */
    static boolean allowsParting(Table table, int found, Row row, LabelSet labels, boolean renews, int marksBefore) {
        int before = table.labelsNumber(found);
        return partsCheaply(table, found, labels)
                || (!renews && (marksBefore <= FEW_MARKS || !labels.hasMarks()))
                || allowsRelease(table, row, table.labelSets.weightOfChange(before, labels));
    }

    /** Whether the object has a set of its own, or these labels are short. */
    static boolean partsCheaply(Table table, int found, LabelSet labels) {
        return table.labelSets.hasOneHolder(table.labelsNumber(found))
                || labels.encoded().size() <= SLIGHT_BYTES;
    }

    /** Whether it has used up its overdraft too. */
    static boolean isOverweight(Table table, int limit) {
        long ceiling = GrowthLimit.ceilingBytes(limit);
        return table.weight() - ceiling / OVERDRAFT_PARTS > ceiling;
    }

    private static boolean fits(Table table, Row row, long added, boolean mayOverdraw) {
        long ceiling = GrowthLimit.ceilingBytes(row.limit);
        long weight = table.weight() - (weighsCopies(row) ? 0 : table.labelSets.copiesWeight());
        return added <= 0 || weight + added - (mayOverdraw ? ceiling / OVERDRAFT_PARTS : 0) <= ceiling;
    }

    private static boolean weighsCopies(Row row) {
        return row.follows(RowRule.WEIGHED_COPIES);
    }
}
