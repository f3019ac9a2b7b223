package io.starling.cluster.queries;

import io.starling.cluster.region.PartialEntries;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Pulls into the cache what a frame's next entries will need. Each entry leads through several objects that are far
 * apart, and waiting for them one by one takes longer than all the rest. In short loops the waits overlap.
 * Each loop looks the parts up again: storing a reference would cost a memory fence under G1, which ends the overlap.
 */
final class Prefetcher {
    static final int BATCH = 64;

    private final PartTable table;
    private final long[] ids = new long[BATCH];

    /** Keeps the compiler from dropping the reads. */
    long sum;

    Prefetcher(PartTable table) {
        this.table = table;
    }

    /** Fetches for a batch of the entries at the given positions. It moves the cursor. */
    void fetch(PartialEntries.Reader entry, IntArrayList positions, int first) {
        int count = Math.min(BATCH, positions.size() - first);
        for (int i = 0; i < count; i++) {
            entry.seek(positions.getInt(first + i));
            entry.next();
            ids[i] = entry.part();
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += table.find(ids[i]) == null ? 0 : 1;
        }
        int merging = 0;
        for (int i = 0; i < count; i++) {
            Part part = table.find(ids[i]);
            if (part != null) {
                read += part.plan.parts.length + part.plan.number;
            }
        }
        for (int i = 0; i < count; i++) {
            Part part = table.find(ids[i]);
            if (part != null && part.plan.merge != null) {
                ids[merging++] = ids[i];
                read += part.plan.merge.size();
                for (Part other : part.plan.parts) {
                    read += other.count;
                }
            }
        }
        for (int i = 0; i < merging; i++) {
            Part part = table.find(ids[i]);
            if (part != null && part.plan.merge != null) {
                read += part.plan.merge.touch();
            }
        }
        sum += read;
    }
}
