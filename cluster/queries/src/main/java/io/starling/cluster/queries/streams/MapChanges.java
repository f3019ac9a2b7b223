package io.starling.cluster.queries.streams;

import io.starling.api.v1.Query;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.roads.Atlas;
import io.starling.cluster.queries.roads.RoadQuery;
import io.starling.cluster.queries.roads.RoadResults;
import io.starling.model.BadInput;
import io.starling.roads.RoadMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Takes standing queries by road to the map that has replaced theirs, and ends those whose map is deleted.
 * If the node lacks the new map it ends their stream, which its subscriber can take to another.
 */
final class MapChanges {
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Well within the time for which hosts keep a replaced map. */
    private static final int TURNS_TO_MOVE_ALL = 100;

    private static final int LEAST_WORK_PER_TURN = 50;

    private final Atlas atlas;
    private final Plans plans;
    private final Watches watches;

    /** All that have queries by road, and some that had. */
    private final Set<WatchStream> streams = new LinkedHashSet<>();

    private long dueNanos;
    private int budget;

    MapChanges(Atlas atlas, Plans plans, Watches watches, long nowNanos) {
        this.atlas = atlas;
        this.plans = plans;
        this.watches = watches;
        dueNanos = nowNanos;
    }

    void add(WatchStream stream) {
        streams.add(stream);
    }

    void review(long nowNanos) {
        if (streams.isEmpty() || nowNanos - dueNanos < 0) {
            return;
        }
        dueNanos = nowNanos + TURN_NANOS;
        budget = Math.max(LEAST_WORK_PER_TURN, watches.queries() / TURNS_TO_MOVE_ALL);
        streams.removeIf(stream -> stream.closed || stream.roads().isEmpty());
        for (WatchStream stream : streams) {
            stream.roads().forEachMap((name, hash) -> review(stream, name, hash));
        }
    }

    private void review(WatchStream stream, String name, long hash) {
        if (budget <= 0 || stream.closed || atlas.standsFor(stream.outlet.space, name, hash)) {
            return;
        }
        RoadResults roads = stream.roads();
        try {
            RoadMap map = atlas.find(stream.outlet.space, name).orElse(null);
            if (map == null) {
                stream.inbox.end(
                        "The map " + name + " has been replaced or deleted, and this node cannot follow that yet."
                                + " Connect again, to another node if there is one.");
            } else {
                for (int number : roads.numbersOn(name, hash, budget)) {
                    move(stream.numbered(number), name, map);
                    budget--;
                }
            }
        } catch (BadInput deleted) {
            for (int number : roads.numbersOn(name, hash, budget)) {
                watches.end(stream.numbered(number), deleted.getMessage());
                budget--;
            }
        }
    }

    private void move(StandingQuery query, String name, RoadMap map) {
        Query.Builder asked = query.definition().toBuilder();
        asked.getNearestBuilder().getRoadBuilder().setMap(name);
        var tied = new RoadQuery(asked.build(), map);
        query.stream.outlet.reaches.pin(query.number);
        plans.redefine(query, plans.searches.of(tied.forRegions, true));
        query.stream.roads().put(query.number, tied);
    }
}
