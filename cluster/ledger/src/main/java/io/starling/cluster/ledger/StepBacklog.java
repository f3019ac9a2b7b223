package io.starling.cluster.ledger;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The recent steps and batches, from which this node's copies advance and its peers fill their gaps. Both arrive in any
 * order, and any may be missing.
 */
final class StepBacklog {
    /** A peer behind a broken link has asked for a batch well within this. */
    private static final long RECENT_MICROS = 150_000;

    private static final int USUAL_PARTS = 1000;

    private final Long2ObjectSortedMap<KnownStep> steps = new Long2ObjectAVLTreeMap<>();
    private final Map<Long, NavigableMap<Long, StoredBatch>> batchesByWriter = new TreeMap<>();

    /** The shards of each batch that have left memory, and that a copy will read back from the log. */
    final Map<BatchName, Long> parked = new HashMap<>();

    private Step head = Step.getDefaultInstance();
    /** The newest step that has been dropped, along with all that it and earlier ones committed. */
    private Step base = Step.getDefaultInstance();

    private long bytes;
    private long parts;
    private double usualEntryBytes;
    private long shedThrough;
    private Consumer<StoredBatch> onDropped = batch -> {};

    /** Whether nothing is left to decide about the batch after this step: it has applied, or never will. */
    static boolean isDecided(long writer, long opened, long number, Step step) {
        for (WriterRun run : step.getWritersList()) {
            if (run.getWriter() == writer) {
                return number <= run.getThrough();
            }
        }
        return opened <= step.getNumber();
    }

    void onDropped(Consumer<StoredBatch> listener) {
        onDropped = listener;
    }

    /** The newest step that has been dropped. */
    Step base() {
        return base;
    }

    /** The newest step that is known. */
    Step head() {
        return head;
    }

    /** Two copies of each shard have this step on disk, so a third that is short of it is not needed. */
    long stored() {
        return Math.max(head.getKept(), head.getStored());
    }

    /** What one batch has lately had for one shard. */
    double usualEntryBytes() {
        return usualEntryBytes;
    }

    long bytes() {
        return bytes;
    }

    /** Whether the step is of another history than those that are, or were, here. */
    boolean contradicts(Step step) {
        Step known = step.getNumber() == base.getNumber() ? base : step(step.getNumber());
        return known != null
                ? known.getSnapshot() != step.getSnapshot()
                : step.getNumber() < head.getNumber() && step.getSnapshot() >= head.getSnapshot();
    }

    /** Returns whether the step is news. */
    boolean add(Step step) {
        Step known = step.getNumber() <= base.getNumber() ? step : step(step.getNumber());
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
        steps.put(step.getNumber(), new KnownStep(step));
        head = step.getNumber() > head.getNumber() ? step : head;
        return true;
    }

    /** Returns the batch if the part brings anything new to it. */
    @Nullable
    StoredBatch add(WriteBatch part) {
        if (isDecided(part.getWriter(), part.getOpened(), part.getNumber(), base)
                || part.getEntriesCount() != Long.bitCount(part.getShards())) {
            return null;
        }
        StoredBatch known = batch(part.getWriter(), part.getNumber());
        StoredBatch batch = known != null ? known : new StoredBatch(part);
        bytes -= known != null ? known.bytes() : 0;
        boolean news = batch.merge(part);
        bytes += batch.bytes();
        batchesByWriter
                .computeIfAbsent(part.getWriter(), writer -> new TreeMap<>())
                .put(part.getNumber(), batch);
        parts++;
        double entryBytes = (double) part.getSerializedSize() / Math.max(1, part.getEntriesCount());
        usualEntryBytes += (entryBytes - usualEntryBytes) / (double) Math.min(parts, USUAL_PARTS);
        return news ? batch : null;
    }

    @Nullable
    Step step(long number) {
        KnownStep known = steps.get(number);
        return known == null ? null : known.step;
    }

    @Nullable
    StoredBatch batch(long writer, long number) {
        NavigableMap<Long, StoredBatch> batches = batchesByWriter.get(writer);
        return batches == null ? null : batches.get(number);
    }

    /** The shards of the batch that no peer need be asked for. */
    long heldShards(long writer, long number) {
        StoredBatch batch = batch(writer, number);
        return (batch == null ? 0 : batch.shards) | parked.getOrDefault(new BatchName(writer, number), 0L);
    }

    /** The steps that are here, of those after the first number and up to the second. */
    List<Step> stepsBetween(long after, long through) {
        return steps.subMap(after + 1, Math.max(after, through) + 1).values().stream()
                .map(known -> known.step)
                .toList();
    }

    /** The step with this number, if it is here with the shard's part of each of its batches. */
    @Nullable
    KnownStep ready(long number, int shard) {
        KnownStep known = steps.get(number);
        if (known != null && !Masks.has(known.shards, shard) && known.checkedAt != parts) {
            findBatches(known);
        }
        return known != null && Masks.has(known.shards, shard) ? known : null;
    }

    private void findBatches(KnownStep known) {
        known.checkedAt = parts;
        known.shards = Masks.ALL;
        known.batches.clear();
        for (WriterRun run : known.step.getWritersList()) {
            for (long number = run.getAfter() + 1; number <= run.getThrough(); number++) {
                StoredBatch batch = batch(run.getWriter(), number);
                if (batch == null) {
                    known.shards = 0;
                    return;
                }
                known.shards &= batch.shards;
                known.batches.add(batch);
            }
        }
    }

    /** The batches that a later step may commit. */
    List<StoredBatch> undecided() {
        List<StoredBatch> undecided = new ArrayList<>();
        for (NavigableMap<Long, StoredBatch> batches : batchesByWriter.values()) {
            for (StoredBatch batch : batches.descendingMap().values()) {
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
        for (long known : steps.tailMap(next).keySet()) {
            if (known != next) {
                return next;
            }
            next++;
        }
        return 0;
    }

    /** Forgets the steps up to this one, and the batches that they decided. */
    void dropThrough(long number) {
        if (steps.isEmpty() || steps.firstLongKey() > number) {
            return;
        }
        while (!steps.isEmpty() && steps.firstLongKey() <= number) {
            base = steps.remove(steps.firstLongKey()).step;
        }
        for (NavigableMap<Long, StoredBatch> batches : batchesByWriter.values()) {
            while (!batches.isEmpty() && isDecided(batches.firstEntry().getValue(), base)) {
                StoredBatch dropped = batches.pollFirstEntry().getValue();
                bytes -= dropped.bytes();
                onDropped.accept(dropped);
            }
        }
        batchesByWriter.values().removeIf(Map::isEmpty);
    }

    /** Forgets the batches of the steps up to this one that are no longer recent, if they can be had elsewhere. */
    void shedThrough(long number, Predicate<StoredBatch> isElsewhere) {
        for (KnownStep known : steps.tailMap(shedThrough + 1).values()) {
            if (known.step.getNumber() > number || head.getSnapshot() - known.step.getSnapshot() < RECENT_MICROS) {
                return;
            }
            shedThrough = known.step.getNumber();
            shed(shedThrough, isElsewhere);
        }
    }

    /** Forgets those batches of a known step that can be had elsewhere, and returns them. */
    List<StoredBatch> shed(long number, Predicate<StoredBatch> isElsewhere) {
        KnownStep known = steps.get(number);
        known.shards = 0;
        known.checkedAt = -1;
        known.batches.clear();
        List<StoredBatch> shed = new ArrayList<>();
        for (WriterRun run : known.step.getWritersList()) {
            var own = batchesByWriter.getOrDefault(run.getWriter(), Collections.emptyNavigableMap());
            for (StoredBatch batch :
                    List.copyOf(own.subMap(run.getAfter(), false, Math.max(run.getAfter(), run.getThrough()), true)
                            .values())) {
                if (isElsewhere.test(batch)) {
                    own.remove(batch.number);
                    bytes -= batch.bytes();
                    onDropped.accept(batch);
                    shed.add(batch);
                }
            }
        }
        return shed;
    }

    /** For a node that has handed over its last copy, and gets no more steps to drop the rest by. */
    void clear() {
        steps.clear();
        batchesByWriter.clear();
        bytes = 0;
    }

    private static boolean isDecided(StoredBatch batch, Step step) {
        return isDecided(batch.writer, batch.opened, batch.number, step);
    }
}
