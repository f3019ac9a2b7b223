package io.starling.cluster.maps;

import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.MapEntry;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Which maps there are, and which wishes may change that. */
final class Catalog {
    private static final int MOST_DELETED = 256;

    private final MapCatalog stored;
    private final Map<Name, MapEntry> byName = new HashMap<>();
    private final MapEntry absent;

    private record Name(int space, String name) {}

    Catalog(MapCatalog stored) {
        this.stored = stored;
        stored.getEntriesList().forEach(entry -> byName.put(new Name(entry.getSpace(), entry.getName()), entry));
        absent = MapEntry.newBuilder().setVersion(stored.getFloor()).build();
    }

    MapCatalog stored() {
        return stored;
    }

    long version() {
        return stored.getVersion();
    }

    Stream<MapEntry> maps() {
        return stored.getEntriesList().stream().filter(MapEntry::hasFile);
    }

    /** One without a file, if there is no such map. */
    MapEntry entry(int space, String name) {
        return byName.getOrDefault(new Name(space, name), absent);
    }

    /** Whether its name is as its caller saw it. Granting it ends that, so no wish is granted twice. */
    boolean isOpenTo(MapEntry wish) {
        return entry(wish.getSpace(), wish.getName()).getVersion() <= wish.getVersion();
    }

    /** The limit that a wish would break. */
    Optional<String> refusal(MapEntry wish) {
        if (!wish.hasFile() || entry(wish.getSpace(), wish.getName()).hasFile()) {
            return Optional.empty();
        } else if (maps().filter(entry -> entry.getSpace() == wish.getSpace()).count() >= Limits.MAPS) {
            return Optional.of("the space has " + Limits.MAPS + " maps, which is its limit; delete one");
        }
        return maps().count() >= Limits.CLUSTER_MAPS
                ? Optional.of("the cluster has " + Limits.CLUSTER_MAPS + " maps, which is its limit; delete one")
                : Optional.empty();
    }

    Catalog with(MapEntry wish, long snapshot) {
        long version = Math.max(snapshot, Math.max(version(), 1) + 1);
        List<MapEntry> entries = new ArrayList<>(stored.getEntriesList());
        entries.remove(entry(wish.getSpace(), wish.getName()));
        entries.add(wish.toBuilder().setVersion(version).build());
        MapCatalog.Builder next = stored.toBuilder().setVersion(version);
        List<MapEntry> deleted =
                entries.stream().filter(entry -> !entry.hasFile()).toList();
        if (deleted.size() > MOST_DELETED) {
            entries.remove(deleted.get(0));
            next.setFloor(deleted.get(0).getVersion());
        }
        return new Catalog(next.clearEntries().addAllEntries(entries).build());
    }
}
