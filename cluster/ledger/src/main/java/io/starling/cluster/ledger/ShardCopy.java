package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Entries;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.RowDictionary;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.Step;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of one shard. Its table is always the shard's true state after some step. */
final class ShardCopy {
    static final long NONE = -1;

    final int shard;

    Table table;
    /** The last step that the table has taken, and that one's snapshot. */
    long step;

    long snapshot;

    /** The step of its checkpoint, or {@link #NONE}. */
    long saved = NONE;
    /** A file is damaged or outdated, so it needs a checkpoint of this step or a later one at once. */
    long unsoundThrough = NONE;
    /** The step that it would reach after a power cut, or {@link #NONE}. */
    long stored = NONE;
    /** The step of the image that last replaced its table, or {@link #NONE}. */
    long installed = NONE;

    /** It is so far behind that it has stopped taking steps, and waits for an image. */
    boolean stranded;
    /** It serves nobody, and stays stranded until {@link Handovers} lets it go or a view lists it again. */
    boolean former;
    /** While it fetches an image: the step that the image will have reached at least. Else {@link #NONE}. */
    long fetchingFrom = NONE;

    /** How many ticks ago it was last found to have moved or to have nothing to do, and its step then. */
    int idleTicks;

    long seenStep = NONE;

    /** Those that its steps have made, until the node's store takes them. */
    final List<EventRecord> newEvents = new ArrayList<>();
    /** It skipped steps by an image, and has yet to fetch their events. So it has not stored them. */
    boolean lacksEvents;
    /** How many editions of fences its checkpoint has met, and the image that is being saved for it. */
    long savedMet;

    long imageMet = Long.MAX_VALUE;
    /** The other nodes that keep the shard. */
    List<String> peers = List.of();

    /** Its last step was from below level 6. */
    private boolean outdated;

    ShardCopy(int shard, Table table, long step, long snapshot) {
        this.shard = shard;
        this.table = table;
        this.step = step;
        this.snapshot = snapshot;
    }

    /** The backlog must keep the steps after this one for it. */
    long needsAfter() {
        return !stranded ? step : fetchingFrom != NONE ? fetchingFrom : Long.MAX_VALUE;
    }

    /**
     * Takes the next step, whose common rows the catalog has applied.
     *
     * @param onRows gets, for each batch with rows for the shard, the results of those that were not simply applied
     * @return the number of rows
     */
    int take(
            KnownStep known,
            Catalog catalog,
            Applier applier,
            BiConsumer<StoredBatch, @Nullable ShardExceptions> onRows) {
        Step next = known.step;
        Invariant.check(
                next.getNumber() == step + 1 && next.getSnapshot() > snapshot,
                "Shard %d is at step %d and snapshot %d, so step %d at %d cannot follow",
                shard,
                step,
                snapshot,
                next.getNumber(),
                next.getSnapshot());
        noteLevel(next);
        table.fences.use(catalog);
        table.onStep(snapshot, next);
        step = next.getNumber();
        snapshot = next.getSnapshot();
        table.reach(snapshot, applier.watcher);
        table.fences.beforeRows(step, known.hasCommonRows(), known.growthLimit());
        table.spaces.beforeRows(catalog.spaces, next, known.hasCommonRows(), applier);
        int rows = applier.apply(table, new OwnEntries(shard, known.batches, onRows), snapshot);
        EventRecord events = table.fences.afterRows();
        if (events != null) {
            newEvents.add(events);
        }
        return rows;
    }

    /** A copy that leaves the rules from below level 6 is saved at once, so that no later start or recovery needs them. */
    private void noteLevel(Step next) {
        boolean was = outdated || table.fences.hasUnnamedVisits();
        outdated = next.getLevel() < Level.SIX;
        if (was && !outdated) {
            unsoundThrough = Math.max(unsoundThrough, next.getNumber());
        }
    }

    /** Goes on from a later table, which is on disk. */
    void install(Table later, long laterStep, long laterSnapshot) {
        table = later;
        step = laterStep;
        snapshot = laterSnapshot;
        installed = laterStep;
        saved = laterStep;
        savedMet = later.fences.met();
        imageMet = Long.MAX_VALUE;
        stored = laterStep;
        stranded = false;
    }

    /** The log will no longer be kept for it, so it vouches for nothing. */
    void strand() {
        stranded = true;
        stored = NONE;
    }

    private record OwnEntries(
            int shard, List<StoredBatch> batches, BiConsumer<StoredBatch, @Nullable ShardExceptions> onRows)
            implements Entries {
        @Override
        public int count() {
            return batches.size();
        }

        @Override
        public ByteString rows(int entry) {
            return batches.get(entry).entry(shard);
        }

        @Override
        public BatchLegend legend(int entry) {
            return batches.get(entry).legend;
        }

        @Override
        public @Nullable RowDictionary dictionary(int entry) {
            return batches.get(entry).dictionary;
        }

        @Override
        public int format(int entry) {
            return batches.get(entry).format;
        }

        @Override
        public int limit(int entry) {
            return batches.get(entry).limit;
        }

        @Override
        public void onApplied(int entry, @Nullable ShardExceptions exceptions) {
            onRows.accept(batches.get(entry), exceptions);
        }
    }
}
