package io.starling.cluster.queries.streams;

import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Searches;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import io.starling.model.SpacePrefix;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's operation that has been checked. A watch has a request or an error, and no other operation has either.
 *
 * @param number a watch's version, or a ping's token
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
    static CheckedOp of(int space, WatchOp op, Searches searches, long nowNanos) {
        if (!op.hasWatch()) {
            return new CheckedOp(op.getOpCase(), op.getUnwatch(), op.getPing(), 0, null, "", nowNanos);
        }
        Watch watch = op.getWatch();
        Request request = null;
        String error = "";
        try {
            QueryRules.check(watch);
            request = searches.of(SpacePrefix.query(space, watch.getQuery()), watch.getMoves());
        } catch (BadInput e) {
            error = e.getMessage();
        }
        return new CheckedOp(
                op.getOpCase(), watch.getName(), watch.getVersion(), watch.getSince(), request, error, nowNanos);
    }

    long heapBytes() {
        return 100L + name.length() + (request == null ? 0 : request.search().heapBytes());
    }
}
