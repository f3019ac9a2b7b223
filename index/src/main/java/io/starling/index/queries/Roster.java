package io.starling.index.queries;

import io.starling.index.objects.ChangeLog;
import io.starling.index.results.ChangeWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Notes who joins and quits one nearest result during a turn, in any number of steps, and writes what is left of that. */
final class Roster {
    private static final int JOINED_FIRST = 1;
    private static final int JOINED_LAST = 2;

    private final ChangeLog log;
    private final ChangeWriter writer;

    /** Each is a slot and those two bits. */
    private int[] steps = {};

    /** An open table by slot. Each entry is 0, or 1 more than the index of the slot's first step. */
    private int[] firsts = {};

    private int size;

    Roster(ChangeLog log, ChangeWriter writer) {
        this.log = log;
        this.writer = writer;
    }

    void join(int slot) {
        add(slot, JOINED_FIRST | JOINED_LAST);
    }

    void quit(int slot) {
        add(slot, 0);
    }

    void clear() {
        size = 0;
    }

    /** An object that quit first and joined last was a member and is one. It has moved if it is in the log. */
    void write(int row) {
        int count = keepFirstAndLast();
        for (int i = 0; i < count; i++) {
            int slot = steps[i] >>> 2;
            boolean was = (steps[i] & JOINED_FIRST) == 0;
            boolean is = (steps[i] & JOINED_LAST) != 0;
            if (is && !was) {
                writer.entered(slot, 0);
                writer.measureLater(row);
            } else if (is && log.has(slot)) {
                writer.moved(slot, 0);
                writer.measureLater(row);
            } else if (was && !is) {
                writer.left(slot);
            }
        }
        size = 0;
    }

    /** Leaves one step for each slot, with the bits of its first and its last, and returns their number. */
    private int keepFirstAndLast() {
        int mask = Integer.highestOneBit(8 * size + 1) - 1;
        firsts = firsts.length > mask ? firsts : new int[mask + 1];
        Arrays.fill(firsts, 0, mask + 1, 0);
        int count = 0;
        for (int i = 0; i < size; i++) {
            int step = steps[i];
            int at = HashCommon.mix(step >>> 2) & mask;
            while (firsts[at] != 0 && steps[firsts[at] - 1] >>> 2 != step >>> 2) {
                at = (at + 1) & mask;
            }
            if (firsts[at] == 0) {
                steps[count++] = step;
                firsts[at] = count;
            } else {
                steps[firsts[at] - 1] ^= (steps[firsts[at] - 1] ^ step) & JOINED_LAST;
            }
        }
        return count;
    }

    private void add(int slot, int bits) {
        if (size == steps.length) {
            steps = Arrays.copyOf(steps, 2 * size + 8);
        }
        steps[size++] = slot << 2 | bits;
    }
}
