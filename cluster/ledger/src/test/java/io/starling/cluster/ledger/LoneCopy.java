package io.starling.cluster.ledger;

import io.starling.api.v1.FenceResult;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A copy of shard 0 with its catalog, which takes steps without a node around it. */
public final class LoneCopy {
    public final Catalog catalog;
    public final Table table;
    private final ShardCopy copy;

    /** What a step has told callers and readers. The exceptions are by batch with rows. */
    public record Told(List<FenceResult> common, List<ShardExceptions> exceptions, List<EventRecord> events) {}

    /** Takes the last step that both have taken. */
    public LoneCopy(Catalog catalog, Table table, Step last) {
        this.catalog = catalog;
        this.table = table;
        copy = new ShardCopy(0, table, last.getNumber(), last.getSnapshot());
    }

    public long snapshot() {
        return copy.snapshot;
    }

    /** As a replay does after each step. */
    public void checkFits(long heapBytes) {
        var copies = new ShardCopies();
        copies.set(0, copy);
        new FenceStore(new SimDisk(), Retention.DEFAULT, copies).checkFits(heapBytes);
    }

    public Told take(Step step, List<WriteBatch> batches) {
        var told = new Told(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        var known = new KnownStep(step);
        for (WriteBatch batch : batches) {
            var stored = new StoredBatch(batch);
            stored.merge(batch);
            known.batches.add(stored);
        }
        if (known.hasCommonRows()) {
            catalog.begin(step);
        }
        known.batches.forEach(batch -> batch.common.forEach(row -> told.common.add(catalog.apply(row, batch.limit))));
        copy.take(
                known,
                catalog,
                new Applier(null),
                (batch, exceptions) -> told.exceptions.add(
                        Objects.requireNonNullElse(exceptions, ShardExceptions.getDefaultInstance())));
        told.events.addAll(copy.newEvents);
        copy.newEvents.clear();
        return told;
    }
}
