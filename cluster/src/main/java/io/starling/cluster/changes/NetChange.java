package io.starling.cluster.changes;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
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
    /** A change that is a reset begins with that field. */
    private static final int RESET_BYTES = 2;

    private static final int NO_PART = -1;

    /** A table left larger than this would cost a cache miss for each key of the many small folds. */
    private static final int SMALL_FOLD = 512;

    private static final int KEPT_FATES = 1 << 15;

    /** What became of one object. */
    private static final class Fate {
        int key;
        boolean wasMember;
        int lastSeenIn;
        int heldBy;
        int idFrom;
        int idTo;

        /** The newest member is {@code start} to {@code end}, less its id field from {@code gap} to {@code gapEnd}. */
        int start;

        int gap;
        int gapEnd;
        int end;
    }

    private final ChangeReader reader = new ChangeReader();

    /** Each change's part, then its place among the bounds, so that they sort part by part in the order in which they came. */
    private final LongArrayList entries = new LongArrayList();

    private final IntArrayList bounds = new IntArrayList();
    private final Int2IntOpenHashMap fateByKey = new Int2IntOpenHashMap();
    private final List<Fate> fates = new ArrayList<>();
    private int count;

    public NetChange() {
        fateByKey.defaultReturnValue(-1);
    }

    public static boolean isReset(byte[] change, int offset, int length) {
        return length > 0 && change[offset] == Change.RESET_FIELD_NUMBER << 3;
    }

    /** All the changes of one fold lie in one array. */
    public void add(int part, int from, int to) {
        if (to > from) {
            entries.add((long) part << Integer.SIZE | bounds.size());
            bounds.add(from);
            bounds.add(to);
        }
    }

    /** Leaves out the parts' resets, and writes nothing if the changes cancel out. */
    public void fold(byte[] bytes, boolean moves, ProtoBuffer change) {
        if (entries.size() == 1) {
            int from = bounds.getInt(0);
            int to = bounds.getInt(1);
            from += isReset(bytes, from, to - from) ? RESET_BYTES : 0;
            change.append(bytes, from, to - from);
            clear();
            return;
        }
        entries.unstableSort(null);
        for (int i = 0; i < entries.size(); i++) {
            int at = (int) entries.getLong(i);
            reader.open(bytes, bounds.getInt(at), bounds.getInt(at + 1));
            while (reader.next()) {
                if (reader.step() != ChangeReader.Step.RESET) {
                    note((int) (entries.getLong(i) >>> Integer.SIZE));
                }
            }
        }
        for (int i = 0; i < count; i++) {
            write(fates.get(i), bytes, moves, change);
        }
        clear();
    }

    private void clear() {
        if (count > SMALL_FOLD) {
            fateByKey.clear();
            fateByKey.trim(SMALL_FOLD);
        } else {
            for (int i = 0; i < count; i++) {
                fateByKey.remove(fates.get(i).key);
            }
        }
        if (fates.size() > KEPT_FATES) {
            fates.subList(KEPT_FATES, fates.size()).clear();
        }
        count = 0;
        entries.clear();
        bounds.clear();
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
        fate.start = reader.start();
        fate.gap = reader.idStart();
        fate.gapEnd = reader.idEnd();
        fate.end = reader.end();
        if (reader.step() == ChangeReader.Step.ENTERED) {
            fate.idFrom = reader.idStart();
            fate.idTo = reader.idEnd();
        }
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
        fate.key = key;
        fate.wasMember = false;
        fate.lastSeenIn = NO_PART;
        fate.heldBy = NO_PART;
        return fate;
    }

    private static void write(Fate fate, byte[] bytes, boolean moves, ProtoBuffer change) {
        if (fate.heldBy == NO_PART) {
            if (fate.wasMember) {
                change.varintField(Change.LEFT_FIELD_NUMBER, fate.key);
            }
        } else if (!fate.wasMember || moves) {
            int idBytes = fate.wasMember ? 0 : fate.idTo - fate.idFrom;
            int head = fate.gap - fate.start;
            int tail = fate.end - fate.gapEnd;
            change.beginField(
                    fate.wasMember ? Change.MOVED_FIELD_NUMBER : Change.ENTERED_FIELD_NUMBER, head + idBytes + tail);
            change.append(bytes, fate.start, head);
            if (idBytes > 0) {
                change.append(bytes, fate.idFrom, idBytes);
            }
            change.append(bytes, fate.gapEnd, tail);
        }
    }
}
