package io.starling.index.objects;

import io.starling.model.ObjectState;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Finds the objects that are due to expire. It keeps a time before which nothing expires for each run of slots. A report
 * that renews an expiry leaves that bound too early, which costs one scan of the run per lifetime and nothing per report.
 */
final class Expiry {
    private static final int RUN_SLOTS = 64;

    private final ObjectTable table;
    private long[] earliestByRun = {};
    private long earliest = ObjectState.NEVER;

    Expiry(ObjectTable table) {
        this.table = table;
    }

    /** Notes an expiry that is new, or earlier than the object's last one. */
    void schedule(int slot, long expires) {
        int run = slot / RUN_SLOTS;
        int runs = earliestByRun.length;
        if (run >= runs) {
            earliestByRun = Arrays.copyOf(earliestByRun, 2 * run + 1);
            Arrays.fill(earliestByRun, runs, earliestByRun.length, ObjectState.NEVER);
        }
        earliestByRun[run] = Math.min(earliestByRun[run], expires);
        earliest = Math.min(earliest, expires);
    }

    void forEachDue(long snapshot, IntConsumer expire) {
        if (snapshot < earliest) {
            return;
        }
        earliest = ObjectState.NEVER;
        for (int run = 0; run < earliestByRun.length; run++) {
            if (earliestByRun[run] <= snapshot) {
                earliestByRun[run] = scan(run, snapshot, expire);
            }
            earliest = Math.min(earliest, earliestByRun[run]);
        }
    }

    private long scan(int run, long snapshot, IntConsumer expire) {
        long next = ObjectState.NEVER;
        int end = Math.min(table.slots(), (run + 1) * RUN_SLOTS);
        for (int slot = run * RUN_SLOTS; slot < end; slot++) {
            if (table.isPresent(slot)) {
                if (table.expires(slot) <= snapshot) {
                    expire.accept(slot);
                } else {
                    next = Math.min(next, table.expires(slot));
                }
            }
        }
        return next;
    }
}
