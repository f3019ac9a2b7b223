package io.starling.cluster.queries.roads;

import io.starling.cluster.port.MapPort;
import io.starling.model.BadInput;
import io.starling.roads.RoadMap;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The maps of all spaces, for a gateway's actors, which start before the agent that keeps those. Any thread may use it. */
public final class Atlas {
    private volatile @Nullable IntFunction<MapPort> bySpace;

    public void follow(IntFunction<MapPort> maps) {
        bySpace = maps;
    }

    /** Empty while the node cannot tell, or has yet to fetch it. Throws {@link BadInput} if there is no such map. */
    public Optional<RoadMap> find(int space, String name) {
        IntFunction<MapPort> maps = bySpace;
        return maps == null ? Optional.empty() : maps.apply(space).find(name);
    }

    /** As in {@link MapPort#isComing}. */
    public boolean isComing(int space, String name) {
        IntFunction<MapPort> maps = bySpace;
        return maps == null || maps.apply(space).isComing(name);
    }

    /** As in {@link MapPort#standsFor}. */
    public boolean standsFor(int space, String name, long hash) {
        IntFunction<MapPort> maps = bySpace;
        return maps != null && maps.apply(space).standsFor(name, hash);
    }
}
