package io.starling.cluster.ledger;

import io.starling.cluster.env.Masks;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent steps and batches, from which this node's copies advance and its peers fill their gaps. Both arrive in any
 * order, and any may be missing.
 */
final class Backlog {
    private final NavigableMap<Long, Step> steps = new TreeMap<>();
    private final Map<Long, NavigableMap<Long, Batch>> batchesByWriter = new TreeMap<>();

    private Step head = Step.getDefaultInstance();
    /** The newest step that has been dropped, along with all that it and earlier ones committed. */
    private Step base = Step.getDefaultInstance();

    private long bytes;

    /** Whether nothing is left to decide about the batch after this step: it has applied, or never will. */
    static boolean isDecided(long writer, long opened, long number, Step step) {
        for (WriterRun run : step.getWritersList()) {
            if (run.getWriter() == writer) {
                return number <= run.getThrough();
            }
        }
        return opened <= step.getNumber();
    }

    /** The newest step that is known. */
    Step head() {
        return head;
    }

    long bytes() {
        return bytes;
    }

    /** Returns whether the step is news. */
    boolean add(Step step) {
        Step known = step.getNumber() <= base.getNumber() ? step : steps.putIfAbsent(step.getNumber(), step);
        if (known != null) {
            Invariant.check(
                    known.getSnapshot() == step.getSnapshot(),
                    "Step %d was at snapshot %d, and is now said to be at %d. The voters' disks may have been rolled"
                            + " back. Keep this node's data.",
                    step.getNumber(),
                    known.getSnapshot(),
                    step.getSnapshot());
            return false;
        }
        head = step.getNumber() > head.getNumber() ? step : head;
        return true;
    }

    /** Returns the batch if the part brings anything new to it. */
    @Nullable
    Batch add(WriteBatch part) {
        if (isDecided(part.getWriter(), part.getOpened(), part.getNumber(), base)
                || part.getEntriesCount() != Long.bitCount(part.getShards())) {
            return null;
        }
        Batch known = batch(part.getWriter(), part.getNumber());
        Batch batch = known != null ? known : new Batch(part);
        bytes -= known != null ? known.bytes() : 0;
        boolean news = batch.merge(part);
        bytes += batch.bytes();
        batchesByWriter
                .computeIfAbsent(part.getWriter(), writer -> new TreeMap<>())
                .put(part.getNumber(), batch);
        return news ? batch : null;
    }

    @Nullable
    Step step(long number) {
        return steps.get(number);
    }

    @Nullable
    Batch batch(long writer, long number) {
        NavigableMap<Long, Batch> batches = batchesByWriter.get(writer);
        return batches == null ? null : batches.get(number);
    }

    /** The step's batches in the order in which they apply, or null unless the shard's part of each is here. */
    @Nullable
    List<Batch> batchesOf(Step step, int shard) {
        List<Batch> batches = new ArrayList<>(step.getWritersCount());
        for (WriterRun run : step.getWritersList()) {
            for (long number = run.getAfter() + 1; number <= run.getThrough(); number++) {
                Batch batch = batch(run.getWriter(), number);
                if (batch == null || !Masks.has(batch.shards, shard)) {
                    return null;
                }
                batches.add(batch);
            }
        }
        return batches;
    }

    /** The batches that a later step may commit. */
    List<Batch> undecided() {
        List<Batch> undecided = new ArrayList<>();
        for (NavigableMap<Long, Batch> batches : batchesByWriter.values()) {
            for (Batch batch : batches.descendingMap().values()) {
                if (isDecided(batch, head)) {
                    break;
                }
                undecided.add(batch);
            }
        }
        return undecided;
    }

    /** The first step after this one that has been made but is not here, or 0. */
    long firstMissingAfter(long number) {
        long from = Math.max(number, base.getNumber());
        long next = from + 1;
        for (long known : steps.tailMap(from, false).keySet()) {
            if (known != next) {
                return next;
            }
            next++;
        }
        return 0;
    }

    /** Forgets the steps up to this one, and the batches that they decided. */
    void dropThrough(long number) {
        Map.Entry<Long, Step> last = steps.floorEntry(number);
        if (last == null) {
            return;
        }
        base = last.getValue();
        steps.headMap(number, true).clear();
        for (NavigableMap<Long, Batch> batches : batchesByWriter.values()) {
            while (!batches.isEmpty() && isDecided(batches.firstEntry().getValue(), base)) {
                bytes -= batches.pollFirstEntry().getValue().bytes();
            }
        }
        batchesByWriter.values().removeIf(Map::isEmpty);
    }

    /** For a node that has handed over its last copy, and gets no more steps to drop the rest by. */
    void clear() {
        steps.clear();
        batchesByWriter.clear();
        bytes = 0;
    }

    private static boolean isDecided(Batch batch, Step step) {
        return isDecided(batch.writer, batch.opened, batch.number, step);
    }
}
