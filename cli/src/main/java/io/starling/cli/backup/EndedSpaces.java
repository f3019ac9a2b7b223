package io.starling.cli.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.FormerCluster;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceOrigin;
import io.starling.api.v1.StoredObject;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.client.Export;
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
import java.util.stream.Stream;

/** Backups hold no deletions of spaces. So this compares a backup's spaces with what the cluster's have taken in. */
public final class EndedSpaces {
    private final Target target;
    private final Map<String, SpaceOrigin> origins = new HashMap<>();

    /** By space, the backups that its objects are from. These show a restore that has not ended too. */
    private final SetMultimap<String, BackupId> sources = HashMultimap.create();

    private EndedSpaces(Target target) {
        this.target = target;
    }

    /** Names the spaces that may have been deleted between this backup and what the cluster has. Ask before restoring. */
    public static List<LeftOut> find(StarlingClient admin, Map<String, SavedSpace> saved, BackupFile.Summary backup)
            throws InterruptedException {
        ClusterStatus status = admin.status().join();
        var target = new Target(status);
        if (Math.max(saved.size(), status.getSpacesCount()) == 1) {
            return List.of();
        }
        var ended = new EndedSpaces(target);
        ended.read(admin.exportAll());
        return ended.among(saved, backup);
    }

    /** The same for a backup of one space, and a client in the space of that name. */
    public static List<LeftOut> findOne(StarlingClient client, SavedSpace saved) throws InterruptedException {
        var target = new Target(client.status().join());
        if (target.space.getName().equals(SpaceRules.DEFAULT)) {
            return List.of();
        }
        var ended = new EndedSpaces(target);
        ended.read(client.export());
        return ended.mayBeAnother(target.space, saved, false)
                ? List.of(new LeftOut(Cause.ENDED_SPACE, target.space.getName()))
                : List.of();
    }

    private void read(Export export) throws InterruptedException {
        try (export) {
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                part.getOriginsList().forEach(each -> origins.put(orTargets(each.getSpace()), each));
                Set<BackupId> ofSpace = sources.get(orTargets(part.getSpace()));
                for (StoredObject object : part.getObjectsList()) {
                    ofSpace.addAll(object.getSourcesList());
                    ofSpace.addAll(object.getPartialSourcesList());
                }
            }
        }
    }

    private String orTargets(String space) {
        return space.isEmpty() ? target.space.getName() : space;
    }

    private List<LeftOut> among(Map<String, SavedSpace> saved, BackupFile.Summary backup) {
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
                boolean wasCopied = Descent.of(savedDefault).knowsNameOf(descentOf(target.space), present.getMade());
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
        Lineage taken = takenBy(SpaceRules.DEFAULT);
        return taken.covers(ofDefault)
                && taken.backups().stream().anyMatch(each -> each.getSnapshot() > ofDefault.getSnapshot());
    }

    /** The spaces of one file share its snapshot, which tells a file of the cluster that this backup's came from. */
    private boolean isFromEarlierBackup(String name, SavedSpace savedDefault, BackupFile.Summary backup) {
        List<Long> earlier = takenBy(SpaceRules.DEFAULT).backups().stream()
                .filter(new Lineage(savedDefault.ancestors)::covers)
                .map(BackupId::getSnapshot)
                .toList();
        long origin = Target.originOf(backup.cluster(), name);
        return takenBy(name).backups().stream()
                .anyMatch(each -> earlier.contains(each.getSnapshot())
                        || (each.getOrigin() == origin && each.getSnapshot() < backup.snapshot()));
    }

    /**
     * The first space of its name in a cluster, with nothing from other spaces, counts as made for the file.
     *
     * @param wasCopied whether the file's cluster has taken in a backup that had the present space
     */
    private boolean mayBeAnother(Space present, SavedSpace saved, boolean wasCopied) {
        Descent here = descentOf(present);
        Descent there = Descent.of(saved);
        return !here.continues(there)
                && !there.continues(here)
                && (present.getMadeAgain() || wasCopied || there.knowsNameOf(here, 0) || here.hasTakenMoreThan(there));
    }

    private Descent descentOf(Space space) {
        String name = space.getName();
        List<BackupId> own = Stream.concat(
                        Stream.of(target.cluster),
                        originOf(name).getFormerList().stream().map(FormerCluster::getCluster))
                .map(cluster -> Target.idOf(cluster, name, space.getMade(), Long.MAX_VALUE))
                .toList();
        return new Descent(
                own, Sets.union(sources.get(name), Set.copyOf(takenBy(name).backups())));
    }

    private Lineage takenBy(String space) {
        return new Lineage(originOf(space).getAncestorsList());
    }

    private SpaceOrigin originOf(String space) {
        return origins.getOrDefault(space, SpaceOrigin.getDefaultInstance());
    }
}
