package io.starling.client.internal.writes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which open batch holds each object, by the hash of its id. Nothing is taken out when a batch ends, since that would
 * cost as much again. Once the table is half full, it is made anew from the batches that are still open.
 */
public final class Holders {
    /** Enough for a batch to each call that the largest {@code ClientOptions.maxPendingBytes} has room for. */
    public static final int NUMBER_BITS = 23;

    /** The most writes that are claimed at once. */
    static final int TOGETHER = 128;

    private static final int HASH_SHIFT = NUMBER_BITS + 1;
    private static final int LEAST_SLOTS = 8 * TOGETHER;

    /** Kept so that the compiler cannot drop the reads that make it. */
    long fetched;

    /** A hash, whether further writes to it must wait, and its batch's number; or 0. Probing is linear. */
    private long[] slots = new long[LEAST_SLOTS];

    private int used;

    /** By number, from 1. One that has ended is null. */
    private final List<@Nullable Batch> batches = new ArrayList<>(Arrays.asList((Batch) null));

    /**
     * Returns the batch that the write must wait for, which may be this one. Null means that this one now holds the
     * object: then add the write to it.
     */
    @Nullable
    Batch claim(Submission submission, int index, Batch batch) {
        makeRoom(1, batch);
        long idHash = submission.idHash(index);
        boolean alone = submission.goesAlone(index);
        int at = find(idHash);
        if (slots[at] == 0) {
            used++;
        } else {
            Batch holder = holderAt(at);
            boolean closed = (slots[at] >>> NUMBER_BITS & 1) != 0;
            if (holder != null && (holder != batch || alone || closed)) {
                slots[at] = slot(idHash, true, holder.number); // All after it wait too.
                return holder;
            }
        }
        slots[at] = slot(idHash, alone, numberOf(batch));
        return null;
    }

    /** Claims writes for as long as nobody is in their way. Returns the first that it did not. Then add those to it. */
    int claimWhileFree(Submission submission, int from, int to, Batch batch) {
        makeRoom(to - from, batch);
        int number = numberOf(batch);
        for (int index = from; index < to; index++) {
            long idHash = submission.idHash(index);
            int at = find(idHash);
            if (slots[at] == 0) {
                used++;
            } else if (holderAt(at) != null) {
                return index;
            }
            slots[at] = slot(idHash, submission.goesAlone(index), number);
        }
        return to;
    }

    private @Nullable Batch holderAt(int at) {
        return batches.get((int) slots[at] & ((1 << NUMBER_BITS) - 1));
    }

    private void makeRoom(int writes, Batch batch) {
        if (2 * (used + writes) > slots.length
                || (batch.number == 0 && batches.size() >= Math.min(slots.length, 1 << NUMBER_BITS))) {
            renew();
        }
    }

    void release(Batch batch) {
        batches.set(batch.number, null);
        batch.number = 0;
    }

    /** Reads the places of some writes into the processor's cache, in a loop so tight that the misses overlap. */
    void fetch(Submission submission, int from, int to) {
        long read = 0;
        for (int index = from; index < to; index++) {
            read += slots[home(submission.idHash(index))];
        }
        fetched += read;
    }

    private int numberOf(Batch batch) {
        if (batch.number == 0) {
            batch.number = batches.size();
            batches.add(batch);
        }
        return batch.number;
    }

    private void renew() {
        List<Batch> open = new ArrayList<>();
        long held = 0;
        for (Batch batch : batches) {
            if (batch != null) {
                open.add(batch);
                held += batch.size();
            }
        }
        batches.subList(1, batches.size()).clear();
        int length = (int) Math.min(1 << 30, Math.max(LEAST_SLOTS, 8 * Long.highestOneBit(held)));
        if (length > slots.length || 16L * length <= slots.length) {
            slots = new long[length];
        } else {
            Arrays.fill(slots, 0);
        }
        used = 0;
        for (Batch batch : open) {
            batch.number = 0;
            int number = numberOf(batch);
            for (Batch.Run run : batch.runs) {
                for (int from = run.from; from < run.to; from += TOGETHER) {
                    holdAgain(run.submission, from, Math.min(run.to, from + TOGETHER), number);
                }
            }
        }
    }

    private void holdAgain(Submission submission, int from, int to, int number) {
        fetch(submission, from, to);
        for (int index = from; index < to; index++) {
            int at = find(submission.idHash(index));
            used += slots[at] == 0 ? 1 : 0;
            // A write may wait for this object already, and must not be overtaken.
            slots[at] = slot(submission.idHash(index), true, number);
        }
    }

    private static long slot(long idHash, boolean closed, int number) {
        return idHash << HASH_SHIFT | (closed ? 1L : 0) << NUMBER_BITS | number;
    }

    private int find(long idHash) {
        int at = home(idHash);
        while (slots[at] != 0 && slots[at] >>> HASH_SHIFT != idHash) {
            at = (at + 1) & (slots.length - 1);
        }
        return at;
    }

    private int home(long idHash) {
        return (int) ((idHash * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }
}
