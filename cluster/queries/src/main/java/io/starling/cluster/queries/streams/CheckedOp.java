package io.starling.cluster.queries.streams;

import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Searches;
import io.starling.cluster.queries.roads.Atlas;
import io.starling.cluster.queries.roads.RoadQuery;
import io.starling.cluster.spaces.Account;
import io.starling.model.BadInput;
import io.starling.model.Centres;
import io.starling.model.MapRules;
import io.starling.model.QueryRules;
import io.starling.model.SpacePrefix;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's operation that has been checked. A watch has a request or an error, and no other operation has either.
 *
 * @param number a watch's version, or a ping's token
 * @param since a watch's, or with a ping how many frames the subscriber has read
 * @param byRoad the operation as it came, if it is a watch by road
 * @param road set if the request is by road
 * @param centre the id in its {@code of}, if it has one. The request's place then means nothing
 * @param lacksMap whether the error is only that the node does not have the watch's map yet
 * @param mapIsComing whether it is also going to get it
 */
record CheckedOp(
        WatchOp.OpCase kind,
        String name,
        long number,
        long since,
        @Nullable Request request,
        @Nullable WatchOp byRoad,
        @Nullable RoadQuery road,
        String centre,
        String error,
        boolean lacksMap,
        boolean mapIsComing,
        long arrivedNanos) {

    /** Runs on the subscriber's thread. */
    static CheckedOp of(Account space, WatchOp op, Searches searches, Atlas atlas, long nowNanos) {
        if (!op.hasWatch()) {
            return new CheckedOp(
                    op.getOpCase(),
                    op.getUnwatch(),
                    op.getPing(),
                    op.getFramesRead(),
                    null,
                    null,
                    null,
                    "",
                    "",
                    false,
                    false,
                    nowNanos);
        }
        Watch watch = op.getWatch();
        Request request = null;
        RoadQuery road = null;
        String error = "";
        boolean lacksMap = false;
        try {
            QueryRules.check(watch);
            Query query = watch.getQuery();
            if (Centres.isIn(query)) {
                query = Centres.at(query, Centres.ABSENT).build();
            }
            if (query.getNearest().hasRoad()) {
                String name = query.getNearest().getRoad().getMap();
                road = atlas.find(space.number, name)
                        .map(map -> new RoadQuery(watch.getQuery(), map))
                        .orElse(null);
                lacksMap = road == null;
                error = lacksMap ? MapRules.notYet(name) : "";
            }
            request = lacksMap
                    ? null
                    : searches.of(
                                    SpacePrefix.query(space.number, road == null ? query : road.forRegions),
                                    watch.getMoves())
                            .withLastMeters(watch.getLastMeters());
        } catch (BadInput e) {
            error = e.getMessage();
        }
        // A gateway hears of a deletion late, so the old space's results have snapshots of the new one's time too.
        long since = space.mayHaveForerunner ? 0 : watch.getSince();
        return new CheckedOp(
                op.getOpCase(),
                watch.getName(),
                watch.getVersion(),
                since,
                request,
                watch.getQuery().getNearest().hasRoad() ? op : null,
                road,
                Centres.idOf(watch.getQuery()),
                error,
                lacksMap,
                lacksMap
                        && atlas.isComing(
                                space.number,
                                watch.getQuery().getNearest().getRoad().getMap()),
                nowNanos);
    }

    /** For after its read barrier, by when a name may be known to stand for another map than at its arrival. */
    CheckedOp onPresentMap(Account space, Searches searches, Atlas atlas) {
        if (byRoad == null) {
            return this;
        }
        String map = byRoad.getWatch().getQuery().getNearest().getRoad().getMap();
        return road != null && atlas.standsFor(space.number, map, road.hash())
                ? this
                : of(space, byRoad, searches, atlas, arrivedNanos);
    }

    long heapBytes() {
        return 100L
                + name.length()
                + (byRoad == null ? 0 : byRoad.getSerializedSize())
                + (request == null ? 0 : request.search().heapBytes());
    }
}
