package io.starling.index.queries;

import io.starling.api.v1.Road;
import io.starling.index.store.Room;
import io.starling.roads.Metric;
import io.starling.roads.RecentSnaps;
import io.starling.roads.RoadMap;
import java.util.Map;

/** What a region's queries on one map share. It lasts as long as any of them. */
final class MapUsers {
    /** With so many, each object of a usual region has an entry of its own. */
    private static final int SNAPS_PER_QUERY = 16;

    private static final int LEAST_SNAPS = 32;

    final Room room;
    /** That of the newest query. */
    Metric metric;

    RecentSnaps snaps = new RecentSnaps(LEAST_SNAPS);

    private final Map<Long, MapUsers> all;
    private int queries;

    private MapUsers(Map<Long, MapUsers> all, Metric metric, Room room) {
        this.all = all;
        this.metric = metric;
        this.room = room;
        room.charge(snaps.bytes());
    }

    /** @param all the region's, by the hash of their map */
    static RoadRuler newRuler(NearestQuery query, Map<Long, MapUsers> all, RoadMap map, Road road, Room room) {
        var wanted = new Metric(map, road);
        MapUsers users = all.computeIfAbsent(map.hash(), hash -> new MapUsers(all, wanted, room));
        users.metric = wanted.isLike(users.metric) ? users.metric : wanted;
        if (++users.queries * SNAPS_PER_QUERY > users.snaps.entries()) {
            users.resize(2 * users.snaps.entries());
        }
        return new RoadRuler(users.metric, users, query.table.charts, query.number);
    }

    void leave() {
        if (--queries == 0) {
            all.remove(metric.map.hash());
            room.charge(-snaps.bytes());
        } else if (8 * queries * SNAPS_PER_QUERY < snaps.entries()) {
            resize(Math.max(LEAST_SNAPS, snaps.entries() / 2));
        }
    }

    private void resize(int entries) {
        long before = snaps.bytes();
        snaps = new RecentSnaps(entries);
        room.charge(snaps.bytes() - before);
    }
}
