package io.starling.cli.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.FormerCluster;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceOrigin;
import io.starling.api.v1.StoredObject;
import io.starling.client.StarlingClient;
import io.starling.cluster.ledger.catalog.Lineage;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Where the data in a cluster's spaces have come from, before a restore writes into them. */
public final class Holdings {
    final Target target;

    private final Map<String, SpaceOrigin> origins = new HashMap<>();

    /** By space, the backups that its objects are from. These show a restore that has not ended too. */
    private final SetMultimap<String, BackupId> sources = HashMultimap.create();

    /** The spaces with an object that is not wholly from noted backups. */
    private final Set<String> withOwnObjects = new HashSet<>();

    private final SetMultimap<String, String> fences = HashMultimap.create();

    private Holdings(Target target) {
        this.target = target;
    }

    /** Those of all spaces that the client may see. */
    public static Holdings ofAll(StarlingClient admin, Collection<SavedSpace> saved, Consumer<String> progress)
            throws IOException {
        var holdings = new Holdings(new Target(admin.status().join()));
        if (holdings.target.status.getSpacesCount() > 1 || !saved.stream().allMatch(holdings::isOfOwnSpace)) {
            Backups.scan(admin::exportAll, holdings::add, progress);
        }
        return holdings;
    }

    /** Those of the client's space. */
    public static Holdings ofOne(StarlingClient client, SavedSpace saved, Consumer<String> progress)
            throws IOException {
        var holdings = new Holdings(new Target(client.status().join()));
        if (!holdings.isOfOwnSpace(saved)) {
            Backups.scan(client::export, holdings::add, progress);
        }
        return holdings;
    }

    /** Nothing that a space holds casts doubt on its own backup, so that needs no export. */
    private boolean isOfOwnSpace(SavedSpace saved) {
        return target.wrote(saved.id);
    }

    private void add(ExportPart part) throws IOException {
        part.getOriginsList().forEach(each -> origins.put(orTargets(each.getSpace()), each));
        String space = orTargets(part.getSpace());
        fences.putAll(space, BackupFile.puts(part).keySet());
        for (StoredObject object : part.getObjectsList()) {
            if (object.getSourcesCount() == 0) {
                withOwnObjects.add(space);
            }
            sources.putAll(space, object.getSourcesList());
            sources.putAll(space, object.getPartialSourcesList());
        }
    }

    private String orTargets(String space) {
        return space.isEmpty() ? target.space.getName() : space;
    }

    /** The name of the space that the client is in. */
    public String ownSpace() {
        return target.space.getName();
    }

    /**
     * Whether the space may hold another backup of the file's fleet, though neither shows which came from which. To merge them
     * could then keep or revive what has ended.
     */
    public boolean cannotOrder(String space, SavedSpace saved) {
        var taken = new Lineage(List.copyOf(descentOf(space).taken()));
        if (isOwn(space, saved) || taken.covers(saved.id)) {
            return false;
        }
        boolean hasOwnData = withOwnObjects.contains(space)
                || (taken.isEmpty() && !saved.puts.keySet().containsAll(fences.get(space)));
        return (hasOwnData && saved.id.getSnapshot() < unnotedUntil(space, saved))
                || taken.without(saved.lineage()).backups().stream()
                        .anyMatch(other -> other.getSnapshot() < saved.unnotedUntil);
    }

    /** Up to when the space may have taken in other backups of the file's fleet without a trace, or 0. */
    public long unnotedUntil(String space, SavedSpace saved) {
        SpaceOrigin origin = origins.get(space);
        if (origin == null || isOwn(space, saved)) {
            return 0;
        }
        return origin.hasUnnotedUntil() ? origin.getUnnotedUntil() : target.status.getSnapshot();
    }

    /** Whether the file is of another space, which has taken in a backup of this one. */
    boolean returnsTo(String space, SavedSpace saved) {
        return !isOwn(space, saved)
                && saved.ancestors.stream()
                        .anyMatch(new Lineage(descentOf(space).own())::covers);
    }

    private boolean isOwn(String space, SavedSpace saved) {
        return new Lineage(descentOf(space).own()).covers(saved.id);
    }

    Descent descentOf(String space) {
        long made = target.status.getSpacesList().stream()
                .filter(each -> each.getName().equals(space))
                .mapToLong(Space::getMade)
                .findAny()
                .orElse(0);
        List<BackupId> own = Stream.concat(
                        Stream.of(target.cluster),
                        originOf(space).getFormerList().stream().map(FormerCluster::getCluster))
                .map(cluster -> Target.idOf(cluster, space, made, Long.MAX_VALUE))
                .toList();
        return new Descent(
                own, Sets.union(sources.get(space), Set.copyOf(takenBy(space).backups())));
    }

    /** The backups that have been restored in full. */
    Lineage takenBy(String space) {
        return new Lineage(originOf(space).getAncestorsList());
    }

    private SpaceOrigin originOf(String space) {
        return origins.getOrDefault(space, SpaceOrigin.getDefaultInstance());
    }
}
