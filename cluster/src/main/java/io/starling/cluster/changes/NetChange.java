package io.starling.cluster.changes;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds the changes of a result's parts into one, without knowing its members. The parts stood at one snapshot
 * before the changes and stand at one after them, so an object was in one part at most, and is in one at most. A key
 * names one object throughout, since the ledger uses a key again only long after its object has gone.
 */
public final class NetChange {
    private static final int NO_PART = -1;
    private static final byte[] NO_BYTES = {};

    /** A table left larger than this would cost a cache miss for each key of the many small folds. */
    private static final int SMALL_FOLD = 512;

    /** What became of one object. */
    private static final class Fate {
        /** All that is known of it. */
        final PackedMember member = new PackedMember();

        boolean wasMember;
        int lastSeenIn;
        int heldBy;
    }

    private final ChangeReader reader = new ChangeReader();

    /** Each change's part, then its place among the bounds, so that they sort part by part in the order in which they came. */
    private final LongArrayList entries = new LongArrayList();

    private final IntArrayList bounds = new IntArrayList();
    private final LongArrayList snapshots = new LongArrayList();
    private final Int2IntOpenHashMap fateByKey = new Int2IntOpenHashMap();
    private final List<Fate> fates = new ArrayList<>();
    private int count;

    public NetChange() {
        fateByKey.defaultReturnValue(-1);
    }

    /** All the changes of one fold lie in one array. */
    public void add(int part, int from, int to, long snapshot) {
        if (to > from) {
            entries.add((long) part << Integer.SIZE | bounds.size());
            bounds.add(from);
            bounds.add(to);
            snapshots.add(snapshot);
        }
    }

    /** Leaves out the parts' resets, and writes nothing if the changes cancel out. */
    public void fold(byte[] bytes, boolean moves, ChangeBuffer change) {
        if (entries.size() == 1) {
            int from = bounds.getInt(0);
            int to = bounds.getInt(1);
            from += ChangeReader.resetBytes(bytes, from, to - from);
            change.append(bytes, from, to - from, snapshots.getLong(0));
            clear();
            return;
        }
        entries.unstableSort(null);
        for (int i = 0; i < entries.size(); i++) {
            int at = (int) entries.getLong(i);
            reader.open(bytes, bounds.getInt(at), bounds.getInt(at + 1), snapshots.getLong(at / 2));
            while (reader.next()) {
                if (reader.step() != ChangeReader.Step.RESET) {
                    note((int) (entries.getLong(i) >>> Integer.SIZE));
                }
            }
        }
        for (int i = 0; i < count; i++) {
            write(fates.get(i), moves, change);
        }
        clear();
    }

    private void clear() {
        if (count > SMALL_FOLD) {
            fates.subList(SMALL_FOLD, fates.size()).clear();
            fateByKey.clear();
            fateByKey.trim(SMALL_FOLD);
        } else {
            for (int i = 0; i < count; i++) {
                fateByKey.remove(fates.get(i).member.key);
            }
        }
        count = 0;
        entries.clear();
        bounds.clear();
        snapshots.clear();
    }

    private void note(int part) {
        Fate fate = fateOf(reader.key());
        if (fate.lastSeenIn != part) {
            fate.lastSeenIn = part;
            fate.wasMember |= reader.step() != ChangeReader.Step.ENTERED;
        }
        if (fate.heldBy != NO_PART && fate.heldBy != part) {
            return; // It ended up in an earlier part, so it only passes through this one.
        }
        if (reader.step() == ChangeReader.Step.LEFT) {
            fate.heldBy = NO_PART;
            return;
        }
        fate.heldBy = part;
        fate.member.update(reader.member());
    }

    private Fate fateOf(int key) {
        int index = fateByKey.putIfAbsent(key, count);
        if (index >= 0) {
            return fates.get(index);
        }
        if (count == fates.size()) {
            fates.add(new Fate());
        }
        Fate fate = fates.get(count++);
        fate.member.clear(key);
        fate.wasMember = false;
        fate.lastSeenIn = NO_PART;
        fate.heldBy = NO_PART;
        return fate;
    }

    private static void write(Fate fate, boolean moves, ChangeBuffer change) {
        if (fate.heldBy == NO_PART) {
            if (fate.wasMember) {
                change.left(fate.member.key);
            }
        } else if (!fate.wasMember || moves) {
            fate.member.idBytes = fate.wasMember ? 0 : fate.member.idBytes;
            change.add(fate.member);
        }
        fate.member.lieIn(NO_BYTES); // Or it would keep the array from the collector.
    }
}
