package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.FenceRestore;
import io.starling.cluster.wire.CommonRow;

/** Orders a backup's put or delete against the catalog's. Versions alone cannot, since a name's start again in each space. */
final class RestoredFence {
    enum Choice {
        TAKE,
        KEEP,
        /** The catalog keeps its own, which may be the older. */
        DISPUTED
    }

    private RestoredFence() {}

    /** Takes a row that differs from the edition. */
    static Choice choose(Edition known, CommonRow row) {
        FenceRestore restore = row.getRestore();
        BackupId backup = restore.getBackup();
        Lineage lineage = new Lineage(restore.getAncestorsList()).with(Lineage.of(backup));
        BackupId here =
                restore.getTarget().toBuilder().setSnapshot(known.snapshot).build();
        BackupId source = known.source != null ? known.source : here;
        boolean followsSource =
                known.source != null && (restore.getOwn() ? Lineage.of(backup) : lineage).covers(source);
        boolean mayFollow = lineage.doubts(source) || (restore.getOwn() && known.snapshot <= backup.getSnapshot());
        boolean higher = Long.compareUnsigned(Edition.versionOf(row), known.version) > 0;
        boolean deleted = known.shape == null;

        if (restore.getLacking()) {
            return deleted
                    ? Choice.KEEP
                    : followsSource ? Choice.TAKE : mayFollow || lineage.covers(here) ? Choice.DISPUTED : Choice.KEEP;
        } else if (followsSource || lineage.covers(here) || (mayFollow && higher)) {
            return Choice.TAKE;
        } else if ((deleted && row.hasDelete())
                || Lineage.of(source).covers(backup)
                || Lineage.of(here).covers(backup)
                || (!higher && source.getSnapshot() > backup.getSnapshot())) {
            return Choice.KEEP;
        }
        return deleted && restore.getRevive() ? Choice.TAKE : Choice.DISPUTED;
    }
}
