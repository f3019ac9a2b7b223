package io.starling.cli.backup;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.Space;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.model.SpaceRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Backups hold no deletions of spaces. So this compares a backup's spaces with what the cluster's have taken in. */
public final class EndedSpaces {
    private final Holdings held;
    private final Target target;

    public EndedSpaces(Holdings held) {
        this.held = held;
        target = held.target;
    }

    /** For a backup of one space, and the holdings of the space of that name. */
    public List<LeftOut> inOwnSpace(SavedSpace saved) {
        return !target.space.getName().equals(SpaceRules.DEFAULT) && mayBeAnother(target.space, saved, false)
                ? List.of(new LeftOut(Cause.ENDED_SPACE, target.space.getName()))
                : List.of();
    }

    /** Names the spaces that may have been deleted between this backup and what the cluster has. */
    public List<LeftOut> among(Map<String, SavedSpace> saved, BackupFile.Summary backup) {
        if (Math.max(saved.size(), target.status.getSpacesCount()) == 1) {
            return List.of();
        }
        SavedSpace savedDefault = Objects.requireNonNull(saved.get(SpaceRules.DEFAULT));
        List<LeftOut> found = new ArrayList<>();
        Set<String> absent = new TreeSet<>(saved.keySet());
        absent.remove(SpaceRules.DEFAULT);
        for (Space present : target.status.getSpacesList()) {
            absent.remove(present.getName());
            SavedSpace namesake = saved.get(present.getName());
            if (namesake == null && isFromEarlierBackup(present.getName(), savedDefault, backup)) {
                found.add(new LeftOut(Cause.LACKING_SPACE, present.getName()));
            } else if (namesake != null && !present.getName().equals(SpaceRules.DEFAULT)) {
                boolean wasCopied =
                        Descent.of(savedDefault).knowsNameOf(held.descentOf(held.ownSpace()), present.getMade());
                if (mayBeAnother(present, namesake, wasCopied)) {
                    found.add(new LeftOut(Cause.ENDED_SPACE, present.getName()));
                }
            }
        }
        if (hasLaterBackup(savedDefault.id)) {
            absent.forEach(name -> found.add(new LeftOut(Cause.REVIVED_SPACE, name)));
        }
        return found;
    }

    private boolean hasLaterBackup(BackupId ofDefault) {
        Lineage taken = held.takenBy(SpaceRules.DEFAULT);
        return taken.covers(ofDefault)
                && taken.backups().stream().anyMatch(each -> each.getSnapshot() > ofDefault.getSnapshot());
    }

    /** The spaces of one file share its snapshot, which tells a file of the cluster that this backup's came from. */
    private boolean isFromEarlierBackup(String name, SavedSpace savedDefault, BackupFile.Summary backup) {
        List<Long> earlier = held.takenBy(SpaceRules.DEFAULT).backups().stream()
                .filter(new Lineage(savedDefault.ancestors)::covers)
                .map(BackupId::getSnapshot)
                .toList();
        long origin = Target.originOf(backup.cluster(), name);
        return held.takenBy(name).backups().stream()
                .anyMatch(each -> earlier.contains(each.getSnapshot())
                        || (each.getOrigin() == origin && each.getSnapshot() < backup.snapshot()));
    }

    /**
     * The first space of its name in a cluster, with nothing from other spaces, counts as made for the file.
     *
     * @param wasCopied whether the file's cluster has taken in a backup that had the present space
     */
    private boolean mayBeAnother(Space present, SavedSpace saved, boolean wasCopied) {
        Descent here = held.descentOf(present.getName());
        Descent there = Descent.of(saved);
        return !here.continues(there)
                && !there.continues(here)
                && (present.getMadeAgain() || wasCopied || there.knowsNameOf(here, 0) || here.hasTakenMoreThan(there));
    }
}
