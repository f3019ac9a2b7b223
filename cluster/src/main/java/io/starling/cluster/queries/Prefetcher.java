package io.starling.cluster.queries;

import io.starling.cluster.region.PartialEntries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Pulls into the cache what the next entries or plans will need. Each leads through several objects that are far
 * apart, and waiting for them one by one takes longer than all the rest. In short loops the waits overlap.
 * Each loop looks the parts up again: storing a reference would cost a memory fence under G1, which ends the overlap.
 */
final class Prefetcher {
    static final int BATCH = 64;

    private final PartTable table;
    private final Pieces pieces;
    private final long[] ids = new long[BATCH];

    /** Keeps the compiler from dropping the reads. */
    long sum;

    Prefetcher(PartTable table, Pieces pieces) {
        this.pieces = pieces;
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

    /** Fetches for publishing a batch of plans. A step touches more of them than the cache holds. */
    void fetch(List<Plan> plans, int first) {
        int end = Math.min(first + BATCH, plans.size());
        long read = 0;
        for (int i = first; i < end; i++) {
            Plan plan = plans.get(i);
            read += plan.parts.length + (plan.merge == null ? 0 : plan.merge.size());
            read += plan.current ? 0 : plan.query.search.k();
        }
        for (int i = first; i < end; i++) {
            Plan plan = plans.get(i);
            read += plan.merge == null ? 0 : plan.merge.touch();
            for (Part part : plan.parts) {
                read += part.firstPiece == Pieces.NONE ? 0 : pieces.touch(part.firstPiece);
            }
        }
        sum += read;
    }
}
