package io.starling.cluster.changes;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Folds the changes of a result's parts into one, without knowing its members. The parts stood at one snapshot
 * before the changes and stand at one after them, so an object was in one part at most, and is in one at most.
 *
 * <p>A key names one object only for as long as that stays in one part. So a member that leaves is the one that enters with
 * its key only if it left with the same id. Otherwise it is replaced, which is right whether or not they are the same.
 */
public final class NetChange {
    private static final int NO_PART = -1;
    private static final byte[] NO_BYTES = {};

    /** A table left larger than this would cost a cache miss for each key of the many small folds. */
    private static final int SMALL_FOLD = 512;

    /** What a fold says of the members that left. */
    public enum Leavers {
        /** They keep any ids, for a later fold. */
        NAMED,
        NAMELESS
    }

    /** What became of one key. */
    private static final class Fate {
        /** All that is known of it. */
        final PackedMember member = new PackedMember();

        int wasIn;
        int lastSeenIn;
        int heldBy;

        // Whether the member that had the key at first has left its part, and where the id lies that it left with.
        boolean hasLeft;
        int leftIdAt;
        int leftIdBytes;

        boolean replaced;

        boolean mayBeAnother(byte[] bytes) {
            return hasLeft
                    && heldBy != NO_PART
                    && !Arrays.equals(
                            bytes, leftIdAt, leftIdAt + leftIdBytes, bytes, member.idAt, member.idAt + member.idBytes);
        }

        void writeLeft(byte[] bytes, Leavers leavers, ChangeBuffer change) {
            change.left(member.key, replaced, bytes, leftIdAt, leavers == Leavers.NAMED ? leftIdBytes : 0);
        }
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
    public void fold(byte[] bytes, boolean moves, Leavers leavers, ChangeBuffer change) {
        if (entries.size() == 1) {
            int from = bounds.getInt(0);
            int to = bounds.getInt(1);
            from += ChangeReader.resetBytes(bytes, from, to - from);
            if (leavers == Leavers.NAMELESS) {
                change.appendRest(reader.open(bytes, from, to, snapshots.getLong(0)), false);
            } else {
                change.append(bytes, from, to - from, snapshots.getLong(0));
            }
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
            Fate fate = fates.get(i);
            fate.replaced = fate.mayBeAnother(bytes);
            if (fate.replaced) {
                fate.writeLeft(bytes, leavers, change);
            }
        }
        for (int i = 0; i < count; i++) {
            write(fates.get(i), bytes, moves, leavers, change);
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
            fate.wasIn = reader.step() == ChangeReader.Step.ENTERED ? fate.wasIn : part;
        }
        if (reader.step() == ChangeReader.Step.LEFT && fate.wasIn == part && !fate.hasLeft) {
            fate.hasLeft = true;
            fate.leftIdAt = reader.member().idAt;
            fate.leftIdBytes = reader.member().idBytes;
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
        fate.wasIn = NO_PART;
        fate.hasLeft = false;
        fate.lastSeenIn = NO_PART;
        fate.heldBy = NO_PART;
        return fate;
    }

    private static void write(Fate fate, byte[] bytes, boolean moves, Leavers leavers, ChangeBuffer change) {
        boolean held = fate.wasIn != NO_PART && !fate.replaced;
        if (fate.heldBy == NO_PART) {
            if (held) {
                fate.writeLeft(bytes, leavers, change);
            }
        } else if (!held || moves) {
            fate.member.idBytes = held ? 0 : fate.member.idBytes;
            change.add(fate.member);
        }
        fate.member.lieIn(NO_BYTES); // Or it would keep the array from the collector.
    }
}
