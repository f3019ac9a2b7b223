package io.starling.index.matching;

import io.starling.index.cells.Cells;
import io.starling.index.cells.CoverList;
import io.starling.index.cells.Frame;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Prefetch;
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
    static final int FLAG_BITS = 3;

    private final Cells cells;
    private int size;

    // By visit. The cell is where it has got to.
    private int[] subjects = {};
    private int[] reached = {};
    private long[] paths = {};
    private int[] depths = {};

    // The cells below the root in which its old and its new place start out, and the way to the old.
    private int[] oldStarts = {};
    private long[] oldPaths = {};
    private int[] starts = {};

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

    int leaf(int visit) {
        return reached[visit];
    }

    /** For an object that is in the grid only before or only after, both groups and both paths are the same. */
    void add(int subject, int root, int oldGroup, long oldPath, int group, long path) {
        if (2 * size + 2 > subjects.length) {
            grow();
        }
        int link = cells.link(root);
        int divided = -link >> 31;
        int first = root ^ ((root ^ link) & divided);
        subjects[size] = subject;
        starts[size] = first + (group & divided);
        reached[size] = starts[size];
        paths[size] = path;
        oldStarts[size] = first + (oldGroup & divided);
        oldPaths[size++] = oldPath;
    }

    /** Finds the leaves. An object that changes leaf gets a second visit, for the old one. */
    void descend() {
        int count = size;
        descend(0);
        for (int visit = 0; visit < count; visit++) {
            int otherStart = starts[visit] ^ oldStarts[visit];
            int apart = (-otherStart | (Frame.sharedDepth(paths[visit], oldPaths[visit]) - depths[visit])) >>> 31;
            subjects[size] = subjects[visit] & ~TO;
            reached[size] = oldStarts[visit];
            paths[size] = oldPaths[visit];
            size += apart;
            subjects[visit] &= ~(apart * FROM);
        }
        descend(count);
        fetchCovers();
    }

    /** Moves the objects between their leaves, and empties the batch. */
    void finish(ChangeLog log) {
        int leaving = select(FROM, 0);
        int all = select(TO, leaving);
        long sum = 0;
        for (int i = 0; i < all; i++) {
            sum += cells.slots(reached[going[i]]).length;
        }
        for (int i = 0; i < all; i++) {
            int[] slots = cells.slots(reached[going[i]]);
            sum += slots.length == 0 ? 0 : slots[Math.min(slots.length - 1, cells.count(reached[going[i]]))];
        }
        Prefetch.keep(sum);
        for (int i = 0; i < leaving; i++) {
            cells.remove(reached[going[i]], log.slot(subjects[going[i]] >>> FLAG_BITS));
        }
        for (int i = leaving; i < all; i++) {
            cells.add(reached[going[i]], log.slot(subjects[going[i]] >>> FLAG_BITS));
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
        for (int depth = 0; count > 0; depth++) {
            int left = 0;
            for (int i = 0; i < count; i++) {
                int visit = going[i];
                int cell = reached[visit];
                int link = links[cell];
                int divided = -link >> 31;
                reached[visit] = cell ^ ((cell ^ (link + Frame.quarter(paths[visit], depth))) & divided);
                depths[visit] = depth;
                going[left] = visit;
                left -= divided;
            }
            count = left;
        }
    }

    private void fetchCovers() {
        long sum = 0;
        for (int visit = 0; visit < size; visit++) {
            sum += CoverList.end(cells.covers(reached[visit]));
        }
        for (int visit = 0; visit < size; visit++) {
            sum += CoverList.touchRest(cells.covers(reached[visit]));
        }
        Prefetch.keep(sum);
    }

    private void grow() {
        int room = 4 * size + 4;
        subjects = Arrays.copyOf(subjects, room);
        reached = Arrays.copyOf(reached, room);
        paths = Arrays.copyOf(paths, room);
        starts = Arrays.copyOf(starts, room);
        oldStarts = Arrays.copyOf(oldStarts, room);
        oldPaths = Arrays.copyOf(oldPaths, room);
        depths = new int[room];
        going = new int[room + 1];
    }
}
