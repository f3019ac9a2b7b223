package io.starling.index.objects;

import io.starling.model.ObjectState;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Finds the objects that are due to expire. It keeps a time before which nothing expires for each run of slots, and group of runs. A report
 * that renews an expiry leaves that bound too early, which costs one scan of the run per lifetime and nothing per report.
 */
final class Expiry {
    private static final int RUN_SLOTS = 64;
    private static final int GROUP_RUNS = 64;

    private final ObjectTable table;
    private long[] earliestByRun = {};
    private long[] earliestByGroup = {};
    private int expired;

    Expiry(ObjectTable table) {
        this.table = table;
    }

    /** Notes an expiry that is new, or earlier than the object's last one. */
    void schedule(int slot, long expires) {
        int run = slot / RUN_SLOTS;
        if (run >= earliestByRun.length) {
            earliestByRun = longer(earliestByRun, 2 * run + 1);
            earliestByGroup = longer(earliestByGroup, 1 + 2 * run / GROUP_RUNS);
        }
        earliestByRun[run] = Math.min(earliestByRun[run], expires);
        earliestByGroup[run / GROUP_RUNS] = Math.min(earliestByGroup[run / GROUP_RUNS], expires);
    }

    /** Stops once about so many have expired. */
    void forEachDue(long snapshot, int enough, IntConsumer expire) {
        expired = 0;
        for (int group = 0; group < earliestByGroup.length && expired < enough; group++) {
            if (earliestByGroup[group] <= snapshot) {
                earliestByGroup[group] = scanRuns(group, snapshot, expire);
            }
        }
    }

    /** Whether more than so many objects may be due. */
    boolean mayExceed(int most, long snapshot) {
        int left = most;
        for (int group = 0; group < earliestByGroup.length && left >= 0; group++) {
            int end = earliestByGroup[group] > snapshot ? 0 : Math.min(earliestByRun.length, (group + 1) * GROUP_RUNS);
            for (int run = group * GROUP_RUNS; run < end; run++) {
                left -= earliestByRun[run] <= snapshot ? RUN_SLOTS : 0;
            }
        }
        return left < 0;
    }

    private long scanRuns(int group, long snapshot, IntConsumer expire) {
        long next = ObjectState.NEVER;
        for (int run = group * GROUP_RUNS; run < Math.min(earliestByRun.length, (group + 1) * GROUP_RUNS); run++) {
            if (earliestByRun[run] <= snapshot) {
                earliestByRun[run] = scan(run, snapshot, expire);
            }
            next = Math.min(next, earliestByRun[run]);
        }
        return next;
    }

    private static long[] longer(long[] times, int length) {
        long[] longer = Arrays.copyOf(times, length);
        Arrays.fill(longer, times.length, length, ObjectState.NEVER);
        return longer;
    }

    private long scan(int run, long snapshot, IntConsumer expire) {
        long next = ObjectState.NEVER;
        int end = Math.min(table.slots(), (run + 1) * RUN_SLOTS);
        for (int slot = run * RUN_SLOTS; slot < end; slot++) {
            if (table.isPresent(slot)) {
                if (table.expires(slot) <= snapshot) {
                    expire.accept(slot);
                    expired++;
                } else {
                    next = Math.min(next, table.expires(slot));
                }
            }
        }
        return next;
    }
}
