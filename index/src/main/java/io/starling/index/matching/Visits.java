package io.starling.index.matching;

import io.starling.index.cells.Cells;
import io.starling.index.cells.GridFrame;
import io.starling.index.cells.Tiles;
import io.starling.index.objects.ChangeLog;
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

    private final Cells cells;
    private int size;

    // By visit. An entry is the cell that it has got to, and how deep that is on its path.
    private int[] subjects = {};
    private int[] roots = {};
    private int[] entries = {};
    private int[] leaves = {};
    private long[] paths = {};
    private long[] oldPaths = {};

    private int[] going = {};
    private int[] refiled = {};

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
        return leaves;
    }

    int leaf(int visit) {
        return leaves[visit];
    }

    /** For an object that is in the grid only before or only after, both paths are the same. */
    void add(int subject, int root, long oldPath, long path) {
        if (2 * size + 2 > subjects.length) {
            grow();
        }
        subjects[size] = subject;
        roots[size] = root;
        paths[size] = path;
        oldPaths[size++] = oldPath;
    }

    /** Finds the leaves. An object that changes leaf gets a second visit, for the old one. */
    void descend() {
        int count = size;
        descend(0);
        int end = count;
        for (int visit = 0; visit < count; visit++) {
            int subject = subjects[visit];
            int parted = GridFrame.sharedDepth(paths[visit], oldPaths[visit]) - (entries[visit] & Tiles.DEPTH_MASK);
            int apart = (parted | -(subject & RECLASSED)) >>> 31;
            subjects[end] = subject & ~TO;
            roots[end] = roots[visit];
            paths[end] = oldPaths[visit];
            end += apart;
            subjects[visit] = subject & ~(apart * FROM);
        }
        size = end;
        descend(count);
        for (int visit = 0; visit < end; visit++) {
            leaves[visit] = entries[visit] >>> Tiles.DEPTH_BITS;
        }
    }

    /** Moves the objects between their leaves, and empties the batch. */
    void finish(ChangeLog log) {
        int leaving = select(FROM, 0);
        int all = select(TO, leaving);
        for (int i = 0; i < all; i++) {
            int change = subjects[going[i]] >>> FLAG_BITS;
            refiled[i] = Cells.marked(log.slot(change), i < leaving ? log.oldMotion(change) : log.motion(change));
            going[i] = leaves[going[i]];
        }
        cells.refile(going, refiled, leaving, all);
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
            entries[from + i] = cells.entry(roots[from + i], paths[from + i]);
        }
        while (count > 0) {
            count = stepDown(links, count);
        }
    }

    /** Returns how many of those that were going are not yet known to be in a leaf. */
    private int stepDown(int[] links, int count) {
        int left = 0;
        for (int i = 0; i < count; i++) {
            int visit = going[i];
            int entry = entries[visit];
            int depth = entry & Tiles.DEPTH_MASK;
            int link = links[entry >>> Tiles.DEPTH_BITS];
            int divided = -link >> 31;
            int next = (link + GridFrame.quarter(paths[visit], depth)) << Tiles.DEPTH_BITS | (depth + 1);
            entries[visit] = entry ^ ((entry ^ next) & divided);
            going[left] = visit;
            left -= divided;
        }
        return left;
    }

    private void grow() {
        int room = 4 * size + 4;
        subjects = Arrays.copyOf(subjects, room);
        roots = Arrays.copyOf(roots, room);
        paths = Arrays.copyOf(paths, room);
        oldPaths = Arrays.copyOf(oldPaths, room);
        entries = new int[room];
        leaves = new int[room];
        going = new int[room + 1];
        refiled = new int[room];
    }
}
