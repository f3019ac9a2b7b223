package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredTies;
import io.starling.model.Restores;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The versions under which one object has turned away a second, different write below level 7. Once a newer report is stored, a retry of
 * that write would pass for one that is merely late.
 *
 * @param versions oldest first
 * @param floor the newest that has made room for those. It stands for all versions up to it.
 */
record Ties(List<Version> versions, Version floor) {
    static final Ties NONE = new Ties(List.of(), Version.NONE);

    static Ties of(StoredTies stored) {
        return NONE.with(
                new Ties(stored.getVersionsList().stream().map(Version::of).toList(), Version.of(stored.getFloor())));
    }

    StoredTies stored() {
        return StoredTies.newBuilder()
                .addAllVersions(versions.stream().map(Version::stored).toList())
                .setFloor(floor.stored())
                .build();
    }

    /** As in {@link Growth}. */
    long weight() {
        return equals(NONE) ? 0 : 120 + 40L * versions.size();
    }

    boolean has(Version version) {
        return versions.contains(version) || !version.isAfter(floor);
    }

    Ties with(Version version) {
        return with(new Ties(List.of(version), Version.NONE));
    }

    Ties with(Ties other) {
        Version lowest = floor.max(other.floor);
        List<Version> all = Stream.concat(versions.stream(), other.versions.stream())
                .filter(version -> version.isAfter(lowest))
                .distinct()
                .sorted(Comparator.comparingLong(Version::epoch).thenComparingLong(Version::seq))
                .toList();
        return new Ties(all, lowest).newest(Restores.MOST_TIES);
    }

    /** The floor stands for the others. */
    Ties newest(int most) {
        int excess = versions.size() - most;
        return excess <= 0
                ? this
                : new Ties(List.copyOf(versions.subList(excess, versions.size())), versions.get(excess - 1));
    }
}
