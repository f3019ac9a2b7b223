package io.starling.cluster.queries.streams;

import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Searches;
import io.starling.cluster.spaces.Account;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import io.starling.model.SpacePrefix;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's operation that has been checked. A watch has a request or an error, and no other operation has either.
 *
 * @param number a watch's version, or a ping's token
 * @param since a watch's, or with a ping how many frames the subscriber has read
 */
record CheckedOp(
        WatchOp.OpCase kind,
        String name,
        long number,
        long since,
        @Nullable Request request,
        String error,
        long arrivedNanos) {

    /** Runs on the subscriber's thread. */
    static CheckedOp of(Account space, WatchOp op, Searches searches, long nowNanos) {
        if (!op.hasWatch()) {
            return new CheckedOp(op.getOpCase(), op.getUnwatch(), op.getPing(), op.getFramesRead(), null, "", nowNanos);
        }
        Watch watch = op.getWatch();
        Request request = null;
        String error = "";
        try {
            QueryRules.check(watch);
            request = searches.of(SpacePrefix.query(space.number, watch.getQuery()), watch.getMoves())
                    .withLastMeters(watch.getLastMeters());
        } catch (BadInput e) {
            error = e.getMessage();
        }
        // A gateway hears of a deletion late, so the old space's results have snapshots of the new one's time too.
        long since = space.mayHaveForerunner ? 0 : watch.getSince();
        return new CheckedOp(op.getOpCase(), watch.getName(), watch.getVersion(), since, request, error, nowNanos);
    }

    long heapBytes() {
        return 100L + name.length() + (request == null ? 0 : request.search().heapBytes());
    }
}
