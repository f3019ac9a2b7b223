package io.starling.cluster.ledger.table;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.catalog.Lineage;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** What can be proved of the order between a backup and a space's own writes. Restores go by it from level 8 on. */
final class Kinship {
    private final Table table;
    private final int space;
    private final StoredObject stored;

    /** The newest backup of this space from which the other descends. */
    private final Optional<BackupId> stem;

    private final boolean mayHaveSeenOwnWrites;

    /** Takes any object of the backup. */
    Kinship(Table table, int space, StoredObject stored) {
        this.table = table;
        this.space = space;
        this.stored = stored;
        stem = stored.getAncestorsList().stream()
                .filter(Lineage.of(stored.getTarget())::covers)
                .max(Comparator.comparingLong(BackupId::getSnapshot));
        // A table cannot tell which origins it had before a recovery, so any that it has not taken in may be one.
        Lineage here = Lineage.of(stored.getTarget());
        mayHaveSeenOwnWrites = Stream.concat(
                        stored.getAncestorsList().stream(), stored.getPartialSourcesList().stream())
                .anyMatch(each -> here.covers(each)
                        || (each.getSnapshot() < table.losses.changeTime()
                                && !table.spaces.ancestorsOf(space).covers(each)));
    }

    /** Whether it descends from this space, which has yet to take it in. */
    boolean returns() {
        return stem.isPresent()
                && !table.spaces
                        .ancestorsOf(space)
                        .with(Lineage.of(stored.getTarget()))
                        .covers(stored.getBackup());
    }

    /** The snapshot of its newest ancestor that is of this space or was taken in here, or 0. */
    long sharedThrough() {
        return Stream.concat(
                        stem.stream(),
                        table.spaces.ancestorsOf(space).backups().stream().filter(Standing.lineageOf(stored)::covers))
                .mapToLong(BackupId::getSnapshot)
                .max()
                .orElse(0);
    }

    boolean mayHaveSeenOwnWrites() {
        return mayHaveSeenOwnWrites;
    }

    /** Whether it descends from any of these backups, or may do so. */
    boolean mayHaveSeen(Lineage sources) {
        Lineage lineage = Standing.lineageOf(stored);
        return sources.backups().stream().anyMatch(each -> lineage.covers(each) || lineage.doubts(each));
    }

    /** Whether it was taken before the space had any mark or late write of its own. */
    boolean precedesOwnWrites() {
        return table.ownWrites.areAllAfter(space, stored.getTarget().getMade(), taken());
    }

    /** Whether it was taken before this snapshot. */
    boolean precedes(long snapshot) {
        return taken() < snapshot;
    }

    /** It comes after its stem, whatever the clocks say. */
    private long taken() {
        return Math.max(
                stem.map(BackupId::getSnapshot).orElse(0L),
                Math.max(stored.getExported(), stored.getBackup().getSnapshot()));
    }

    /**
     * What the space has not written since the stem is that backup's data, and so gives way like any other's. Returns the slot's labels with
     * that noted, unless it has no such data.
     */
    Optional<LabelSet> asOfStem(int found) {
        if (stem.isEmpty() || !table.ownWrites.areAllUpTo(space, stem.get().getSnapshot())) {
            return Optional.empty();
        }
        var labels = new LabelDraft(table.labels(found));
        Provenance from = labels.provenance;
        boolean hasOwnNames =
                from.sources.isEmpty() ? labels.knowsNames() || table.fields.marked.has(found) : from.marked;
        if (!hasOwnNames && !hasOwnReportOfStem(found)) {
            return Optional.empty();
        }
        from.disown(stem.get());
        return Optional.of(labels.build());
    }

    /** Saves what {@link #asOfStem} has returned. */
    void handOver(int slot, LabelSet labels) {
        table.setLabels(slot, labels);
        if (hasOwnReportOfStem(slot)) {
            table.pages.record(slot).setRestored(true);
        }
    }

    private boolean hasOwnReportOfStem(int slot) {
        ObjectRecord record = table.pages.record(slot);
        return !record.isRestored() && record.applied() <= stem.orElseThrow().getSnapshot();
    }
}
