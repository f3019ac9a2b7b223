package io.starling.api;

/**
 * Reads into the processor's cache what a list of changes will touch in their results. A miss by itself takes thirty
 * times as long as one among many, and misses overlap only in a loop that does little else. So each step first works
 * out its places, and then reads them all.
 */
public final class MembersPrefetcher {
    /** A change with more entries is a large result's, whose slots lie in a row. */
    private static final int MOST_ENTRIES = 16;

    /** How far a probe of the key table usually runs. */
    private static final int PROBE = 3;

    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    private final int[] owners;
    private final int[] places;
    private int noted;

    public MembersPrefetcher(int mostChanges) {
        owners = new int[3 * MOST_ENTRIES * mostChanges];
        places = new int[owners.length];
    }

    /** Takes the result of each change, by the change's index. */
    public void fetch(Members[] results, ChangeList changes) {
        int count = changes.size();
        // New each time: under G1, a store into an old array waits for all the reads before it.
        long[][] tables = new long[count][];
        byte[][] slots = new byte[count][];
        long read = 0;
        for (int index = 0; index < count; index++) {
            read += results[index].capacity;
            slots[index] = results[index].slots;
        }
        for (int index = 0; index < count; index++) {
            read += results[index].placeByKey.size();
            tables[index] = results[index].placeByKey.slots;
        }
        for (int index = 0; index < count; index++) {
            read += tables[index].length;
            read += slots[index].length;
        }

        noted = 0;
        for (int index = 0; index < count; index++) {
            noteKeys(results[index].placeByKey, changes, index);
        }
        for (int at = 0; at < noted; at++) {
            read += tables[owners[at]][places[at]];
        }

        noted = 0;
        for (int index = 0; index < count; index++) {
            if (results[index].free() > 0) {
                note(index, results[index].free() * Integer.BYTES - 1);
            }
        }
        read += readSlots(slots);

        noted = 0;
        for (int index = 0; index < count; index++) {
            noteSlots(results[index], changes, index);
        }
        sum += read + readSlots(slots);
    }

    private void noteKeys(PackedTable table, ChangeList changes, int index) {
        for (int entry = changes.firstEntry(index); entry < end(changes, index); entry++) {
            int home = table.home(changes.key(entry));
            note(index, home);
            note(index, (home + PROBE) & (table.slots.length - 1));
        }
    }

    private void noteSlots(Members members, ChangeList changes, int index) {
        int level = members.free();
        for (int entry = changes.firstEntry(index); entry < end(changes, index); entry++) {
            int place = PackedTable.ABSENT;
            if (changes.kind(entry) == ChangeList.MOVED) {
                place = members.placeByKey.get(changes.key(entry));
            } else if (changes.kind(entry) == ChangeList.ENTERED && level > 0) {
                place = members.freePlace(--level);
                note(index, place);
            }
            if (place != PackedTable.ABSENT) {
                note(index, place + members.idWidth);
                note(index, place + members.idWidth + members.restWidth - 1);
            }
        }
    }

    private void note(int index, int place) {
        owners[noted] = index;
        places[noted++] = place;
    }

    private long readSlots(byte[][] slots) {
        long read = 0;
        for (int at = 0; at < noted; at++) {
            read += slots[owners[at]][places[at]];
        }
        return read;
    }

    private static int end(ChangeList changes, int index) {
        return Math.min(changes.firstEntry(index + 1), changes.firstEntry(index) + MOST_ENTRIES);
    }
}
