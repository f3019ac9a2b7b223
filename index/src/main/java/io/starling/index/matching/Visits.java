package io.starling.index.matching;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Frame;
import io.starling.index.cells.Tiles;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import java.util.Arrays;

/**
 * A batch of changed objects on their way down their grids. Each visit ends in a leaf that the object leaves, arrives in,
 * or stays in. All go down a level at a time, so that no branch depends on a depth and the cache misses overlap.
 */
final class Visits {
    // A visit's subject is its change and these flags.
    static final int FROM = 1;
    static final int TO = 2;
    static final int HELD = 4;

    /** It has changed between still and moving, so it leaves and arrives even in one leaf. */
    static final int RECLASSED = 8;

    static final int FLAG_BITS = 4;

    private static final int GROUP_BITS = 2;
    private static final int DEPTH_MASK = (1 << Tiles.DEPTH_BITS) - 1;

    private final Cells cells;
    private int size;

    // By visit: the cell that it has got to, and how deep that is on its path.
    private int[] subjects = {};
    private int[] reached = {};
    private int[] depths = {};
    private int[] groups = {};
    private long[] paths = {};

    /** Where its old place starts out, as a tile's entry. It is negative if its new place starts out there too. */
    private int[] oldEntries = {};

    private long[] oldPaths = {};
    private int[] going = {};

    Visits(Cells cells) {
        this.cells = cells;
    }

    int size() {
        return size;
    }

    int subject(int visit) {
        return subjects[visit];
    }

    int[] leaves() {
        return reached;
    }

    int leaf(int visit) {
        return reached[visit];
    }

    /** For an object that is in the grid only before or only after, both groups and both paths are the same. */
    void add(int subject, int root, int oldGroup, long oldPath, int group, long path) {
        if (2 * size + 2 > subjects.length) {
            grow();
        }
        subjects[size] = subject;
        reached[size] = root;
        groups[size] = oldGroup << GROUP_BITS | group;
        paths[size] = path;
        oldPaths[size++] = oldPath;
    }

    /** Finds the leaves. An object that changes leaf gets a second visit, for the old one. */
    void descend() {
        int count = size;
        for (int visit = 0; visit < count; visit++) {
            int entry = cells.entry(reached[visit], groups[visit] & ((1 << GROUP_BITS) - 1), paths[visit]);
            int oldEntry = cells.entry(reached[visit], groups[visit] >>> GROUP_BITS, oldPaths[visit]);
            reached[visit] = entry >>> Tiles.DEPTH_BITS;
            depths[visit] = entry & DEPTH_MASK;
            oldEntries[visit] = oldEntry | (((entry ^ oldEntry) - 1) & Integer.MIN_VALUE);
        }
        descend(0);
        for (int visit = 0; visit < count; visit++) {
            int subject = subjects[visit];
            int oldEntry = oldEntries[visit];
            int parted = Frame.sharedDepth(paths[visit], oldPaths[visit]) - depths[visit];
            int apart = (~oldEntry | parted | -(subject & RECLASSED)) >>> 31;
            subjects[size] = subject & ~TO;
            reached[size] = (oldEntry & Integer.MAX_VALUE) >>> Tiles.DEPTH_BITS;
            depths[size] = oldEntry & DEPTH_MASK;
            paths[size] = oldPaths[visit];
            size += apart;
            subjects[visit] = subject & ~(apart * FROM);
        }
        descend(count);
    }

    /** Moves the objects between their leaves, and empties the batch. */
    void finish(ChangeLog log) {
        int leaving = select(FROM, 0);
        int all = select(TO, leaving);
        for (int i = 0; i < all; i++) {
            depths[i] = reached[going[i]];
        }
        cells.fetchSlots(depths, all);
        for (int i = 0; i < leaving; i++) {
            int change = subjects[going[i]] >>> FLAG_BITS;
            cells.remove(reached[going[i]], log.slot(change), Motion.isMoving(log.oldMotion(change)));
        }
        for (int i = leaving; i < all; i++) {
            int change = subjects[going[i]] >>> FLAG_BITS;
            cells.add(reached[going[i]], log.slot(change), Motion.isMoving(log.motion(change)));
        }
        size = 0;
    }

    /** Appends the visits that have only this one of the two flags, and returns the new count. */
    private int select(int flag, int start) {
        int count = start;
        for (int visit = 0; visit < size; visit++) {
            going[count] = visit;
            count += (((subjects[visit] & (FROM | TO)) ^ flag) - 1) >>> 31;
        }
        return count;
    }

    private void descend(int from) {
        int[] links = cells.links();
        int count = size - from;
        for (int i = 0; i < count; i++) {
            going[i] = from + i;
        }
        while (count > 0) {
            int left = 0;
            for (int i = 0; i < count; i++) {
                int visit = going[i];
                int cell = reached[visit];
                int depth = depths[visit];
                int link = links[cell];
                int divided = -link >> 31;
                reached[visit] = cell ^ ((cell ^ (link + Frame.quarter(paths[visit], depth))) & divided);
                depths[visit] = depth - divided;
                going[left] = visit;
                left -= divided;
            }
            count = left;
        }
    }

    private void grow() {
        int room = 4 * size + 4;
        subjects = Arrays.copyOf(subjects, room);
        reached = Arrays.copyOf(reached, room);
        groups = Arrays.copyOf(groups, room);
        depths = new int[room];
        paths = Arrays.copyOf(paths, room);
        oldEntries = new int[room];
        oldPaths = Arrays.copyOf(oldPaths, room);
        going = new int[room + 1];
    }
}
