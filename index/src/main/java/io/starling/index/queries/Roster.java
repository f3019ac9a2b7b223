package io.starling.index.queries;

import io.starling.index.objects.ChangeLog;
import io.starling.index.results.ChangeWriter;
import io.starling.index.store.Packed;
import java.util.Arrays;

/** Notes who joins and quits one nearest result during a turn, in any number of steps, and writes what is left of that. */
final class Roster {
    private final ChangeLog log;
    private final ChangeWriter writer;

    /** Each is a slot, then twice its place in the order of steps, plus 1 for joining. */
    private long[] steps = {};

    private int size;

    Roster(ChangeLog log, ChangeWriter writer) {
        this.log = log;
        this.writer = writer;
    }

    void join(int slot) {
        add(slot, 1);
    }

    void quit(int slot) {
        add(slot, 0);
    }

    void clear() {
        size = 0;
    }

    /** An object that quit first and joined last was a member and is one. It has moved if it is in the log. */
    void write(int row) {
        Arrays.sort(steps, 0, size);
        for (int first = 0, last = 0; first < size; first = ++last) {
            int slot = Packed.high(steps[first]);
            while (last + 1 < size && Packed.high(steps[last + 1]) == slot) {
                last++;
            }
            boolean was = steps[first] % 2 == 0;
            boolean is = steps[last] % 2 == 1;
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

    private void add(int slot, int joins) {
        if (size == steps.length) {
            steps = Arrays.copyOf(steps, 2 * size + 8);
        }
        steps[size] = Packed.of(slot, 2 * size + joins);
        size++;
    }
}
