package io.starling.cluster.manager;

import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The regions as one zone's gateways see them, and which of them have lately changed. */
final class MapHistory {
    /** A gateway that has missed more gets the whole map. */
    private static final int KEPT_CHANGES = 32;

    private record Change(long version, List<Long> regions) {}

    private final ArrayDeque<Change> changes = new ArrayDeque<>();
    private List<Region> regions = List.of();
    private Map<Long, Region> byId = new HashMap<>();
    private long forgottenVersion;

    /** Returns an equal list, which stays the same one while nothing changes. */
    List<Region> update(List<Region> next, long version) {
        if (next.equals(regions)) {
            return regions;
        }
        Map<Long, Region> gone = byId;
        List<Long> changed = new ArrayList<>();
        byId = new HashMap<>();
        for (Region region : next) {
            byId.put(region.getId(), region);
            if (!region.equals(gone.remove(region.getId()))) {
                changed.add(region.getId());
            }
        }
        changed.addAll(gone.keySet());
        changes.add(new Change(version, changed));
        if (changes.size() > KEPT_CHANGES) {
            forgottenVersion = changes.remove().version;
        }
        regions = next;
        return regions;
    }

    boolean remembers(long version) {
        return version >= forgottenVersion;
    }

    /** Adds all that has changed since, so the result is right on top of any later version too. */
    void addChangesSince(long version, View.Builder view) {
        changes.stream()
                .filter(change -> change.version > version)
                .flatMap(change -> change.regions.stream())
                .distinct()
                .forEach(id -> {
                    Region region = byId.get(id);
                    if (region == null) {
                        view.getChangesBuilder().addDroppedRegions(id);
                    } else {
                        view.addRegions(region);
                    }
                });
    }
}
