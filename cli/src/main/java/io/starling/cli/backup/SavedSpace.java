package io.starling.cli.backup;

import io.starling.api.Exports;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceOrigin;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.model.BadInput;
import io.starling.model.Restores;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** What a backup holds of one space. */
public final class SavedSpace {
    /** With its limits. A backup of a single space calls that one {@code default}. */
    public final Space space;

    /** Only their names and hashes are in the backup. */
    public final List<MapInfo> maps = new ArrayList<>();

    final EvenParts parts;
    final List<ExportPart> fences = new ArrayList<>();
    final Map<String, Fence> puts = new HashMap<>();
    final FirstShards firstShards = new FirstShards();
    long objects;
    BackupId id = BackupId.getDefaultInstance();
    List<BackupId> ancestors = List.of();

    /** It may descend from any backup before this snapshot, though its ancestors lack that. Files from before 0.8.0 set no bound. */
    long unnotedUntil;

    private SavedSpace(Path file, Space space) {
        this.space = space;
        parts = new EvenParts(file);
    }

    /** By name. There is always {@code default}. */
    public static Map<String, SavedSpace> allIn(Path file) throws IOException {
        Map<String, SavedSpace> all = new TreeMap<>();
        all.put(
                SpaceRules.DEFAULT,
                new SavedSpace(
                        file, Space.newBuilder().setName(SpaceRules.DEFAULT).build()));
        Map<String, SpaceOrigin> origins = new TreeMap<>();
        var tellsAncestors = new AtomicBoolean();
        BackupFile.Summary summary = BackupFile.readRecords(file, (offset, encoded, part) -> {
            tellsAncestors.compareAndSet(false, showsNewFields(part));
            if (Exports.isLast(part)) {
                part.getOriginsList().forEach(origin -> origins.put(orDefault(origin.getSpace()), origin));
                part.getMapsList()
                        .forEach(map -> Optional.ofNullable(all.get(orDefault(map.getSpace())))
                                .ifPresent(saved -> saved.maps.add(map)));
                return;
            }
            part.getSpacesList().forEach(space -> all.put(space.getName(), new SavedSpace(file, space)));
            SavedSpace owner = all.get(orDefault(part.getSpace()));
            if (owner == null) {
                throw BadInput.of("%s has data of a space that it does not list. Use another backup", file);
            } else if (part.getFences().isEmpty()) {
                owner.parts.cut(offset, encoded);
                owner.objects += part.getObjectsCount();
                if (!tellsAncestors.get()) {
                    owner.firstShards.narrow(part.getObjectsList());
                }
            } else {
                owner.fences.add(part);
                owner.puts.putAll(BackupFile.puts(part));
            }
        });
        all.forEach((name, saved) -> {
            SpaceOrigin origin = origins.getOrDefault(name, SpaceOrigin.getDefaultInstance());
            String trueName = summary.space().isEmpty() ? name : summary.space();
            // Early backups name no cluster, or do not tell a space from a former one of its name. Each of them
            // stands only for itself, and leaves the earlier ones in doubt.
            boolean namesItsSpace =
                    summary.cluster() != 0 && (origin.getMade() != 0 || trueName.equals(SpaceRules.DEFAULT));
            long made = namesItsSpace ? origin.getMade() : summary.snapshot();
            saved.id = Target.idOf(summary.cluster(), trueName, made, summary.snapshot()).toBuilder()
                    .setDoubtedUntil(namesItsSpace ? 0 : summary.snapshot())
                    .build();
            if (trueName.equals(SpaceRules.DEFAULT)) {
                saved.firstShards.settleOnDefault();
            }
            saved.unnotedUntil = origin.hasUnnotedUntil() ? origin.getUnnotedUntil() : Long.MAX_VALUE;
            saved.ancestors = origin.getFormerList().stream()
                    .filter(former -> made < former.getRecovered())
                    .map(former ->
                            Lineage.of(Restores.ancestor(former, Target.originOf(former.getCluster(), trueName), made)))
                    .reduce(new Lineage(origin.getAncestorsList()), Lineage::with)
                    .backups();
        });
        return all;
    }

    /** Release 0.7.0 began to name ancestors, but kept the format's number. So only its other new fields show that none are missing. */
    private static boolean showsNewFields(ExportPart part) {
        return part.getOriginsCount() > 0
                || !part.getDeletedFences().isEmpty()
                || part.getObjectsList().stream()
                        .anyMatch(each -> each.hasTies()
                                || each.hasLastRemoval()
                                || each.getEndedMarksCount() + each.getEndedFieldsCount() > 0
                                || each.getVisitsList().stream().anyMatch(StoredVisit::hasShard));
    }

    /** Itself and its ancestors. */
    Lineage lineage() {
        return new Lineage(ancestors).with(Lineage.of(id));
    }

    static String orDefault(String space) {
        return space.isEmpty() ? SpaceRules.DEFAULT : space;
    }
}
