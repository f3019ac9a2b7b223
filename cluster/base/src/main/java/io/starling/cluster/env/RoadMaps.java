package io.starling.cluster.env;

import io.starling.roads.RoadMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** The road maps that a node has ready for queries. Its agent changes them, and any thread may look. */
public final class RoadMaps {
    public final MapNames names = new MapNames();

    private final Map<String, RoadMap> byHash = new ConcurrentSkipListMap<>();

    public Optional<RoadMap> find(long hash) {
        return find(RoadMap.text(hash));
    }

    public Optional<RoadMap> find(String hash) {
        return Optional.ofNullable(byHash.get(hash));
    }

    public List<RoadMap> all() {
        return List.copyOf(byHash.values());
    }

    public void add(RoadMap map) {
        byHash.put(RoadMap.text(map.hash()), map);
    }

    /** Queries that have it may go on with it. */
    public void remove(long hash) {
        byHash.remove(RoadMap.text(hash));
    }
}
