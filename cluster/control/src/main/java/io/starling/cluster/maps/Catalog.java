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
    /** So all maps can be deleted and put at once. */
    private static final int MOST_REQUESTS = 2 * Limits.CLUSTER_MAPS;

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

    /**
     * Whether its name is as its caller saw it. Granting it ends that, so no wish is granted twice. One with a request is also granted if
     * it has come true otherwise, so that its later copies are known.
     */
    boolean isOpenTo(MapEntry wish) {
        MapEntry now = entry(wish.getSpace(), wish.getName());
        return !hasGranted(wish)
                && (now.getVersion() <= wish.getVersion()
                        || (wish.getRequest() != 0 && now.getFile().equals(wish.getFile())));
    }

    /** Whether it has granted a copy of the same call. */
    boolean hasGranted(MapEntry wish) {
        return wish.getRequest() != 0 && stored.getRequestsList().contains(wish.getRequest());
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
        long version = Math.max(snapshot, Math.max(version(), Math.max(wish.getVersion(), 1)) + 1);
        List<MapEntry> entries = new ArrayList<>(stored.getEntriesList());
        entries.remove(entry(wish.getSpace(), wish.getName()));
        entries.add(wish.toBuilder().clearRequest().setVersion(version).build());
        MapCatalog.Builder next = stored.toBuilder().setVersion(version);
        if (wish.getRequest() != 0) {
            List<Long> earlier = stored.getRequestsList();
            next.clearRequests()
                    .addAllRequests(earlier.subList(Math.max(0, earlier.size() + 1 - MOST_REQUESTS), earlier.size()))
                    .addRequests(wish.getRequest());
        }
        List<MapEntry> deleted =
                entries.stream().filter(entry -> !entry.hasFile()).toList();
        if (deleted.size() > MOST_DELETED) {
            entries.remove(deleted.get(0));
            next.setFloor(deleted.get(0).getVersion());
        }
        return new Catalog(next.clearEntries().addAllEntries(entries).build());
    }
}
