package io.starling.cli.backup;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceOrigin;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.client.StarlingClient;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.model.SpaceRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Backups hold no deletions of spaces. So this compares a backup's spaces with what the cluster's have taken in. */
public final class EndedSpaces {
    private final Target target;
    private final BackupFile.Summary backup;
    private final SavedSpace savedDefault;
    private final Map<String, SpaceOrigin> origins = new HashMap<>();

    private EndedSpaces(Target target, BackupFile.Summary backup, SavedSpace savedDefault) {
        this.target = target;
        this.backup = backup;
        this.savedDefault = savedDefault;
    }

    /** Names the spaces that may have been deleted between this backup and what the cluster has. Ask before restoring. */
    public static List<LeftOut> find(StarlingClient admin, Map<String, SavedSpace> saved, BackupFile.Summary backup)
            throws InterruptedException {
        ClusterStatus status = admin.status().join();
        var target = new Target(status);
        if (!target.ordersBackups() || Math.max(saved.size(), status.getSpacesCount()) == 1) {
            return List.of();
        }
        var ended = new EndedSpaces(target, backup, Objects.requireNonNull(saved.get(SpaceRules.DEFAULT)));
        try (var export = admin.exportAll()) {
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                part.getOriginsList().forEach(each -> ended.origins.put(SavedSpace.orDefault(each.getSpace()), each));
            }
        }
        return ended.among(saved);
    }

    private List<LeftOut> among(Map<String, SavedSpace> saved) {
        List<LeftOut> found = new ArrayList<>();
        Set<String> absent = new TreeSet<>(saved.keySet());
        absent.remove(SpaceRules.DEFAULT);
        for (Space present : target.status.getSpacesList()) {
            absent.remove(present.getName());
            SavedSpace namesake = saved.get(present.getName());
            if (namesake == null && isFromEarlierBackup(present.getName())) {
                found.add(new LeftOut(Cause.LACKING_SPACE, present.getName()));
            } else if (namesake != null && isSuccessor(present, namesake)) {
                found.add(new LeftOut(Cause.ENDED_SPACE, present.getName()));
            }
        }
        if (hasLaterBackup()) {
            absent.forEach(name -> found.add(new LeftOut(Cause.REVIVED_SPACE, name)));
        }
        return found;
    }

    private boolean hasLaterBackup() {
        Lineage taken = takenBy(SpaceRules.DEFAULT);
        return taken.covers(savedDefault.id)
                && taken.backups().stream().anyMatch(each -> each.getSnapshot() > backup.snapshot());
    }

    /** The spaces of one file share its snapshot, which tells a file of the cluster that this backup's came from. */
    private boolean isFromEarlierBackup(String name) {
        List<Long> earlier = takenBy(SpaceRules.DEFAULT).backups().stream()
                .filter(new Lineage(savedDefault.ancestors)::covers)
                .map(BackupId::getSnapshot)
                .toList();
        long origin = Target.originOf(backup.cluster(), name);
        return takenBy(name).backups().stream()
                .anyMatch(each -> earlier.contains(each.getSnapshot())
                        || (each.getOrigin() == origin && each.getSnapshot() < backup.snapshot()));
    }

    /** Whether the backup's own cluster has made the space again, other than from this backup. */
    private boolean isSuccessor(Space present, SavedSpace saved) {
        boolean own = target.cluster == backup.cluster()
                || originOf(present.getName()).getFormerList().stream()
                        .anyMatch(each -> each.getCluster() == backup.cluster());
        return own
                && present.getMade() > backup.snapshot()
                && !takenBy(present.getName()).covers(saved.id);
    }

    private Lineage takenBy(String space) {
        return new Lineage(originOf(space).getAncestorsList());
    }

    private SpaceOrigin originOf(String space) {
        return origins.getOrDefault(space, SpaceOrigin.getDefaultInstance());
    }
}
