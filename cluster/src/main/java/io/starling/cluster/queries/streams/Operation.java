package io.starling.cluster.queries.streams;

import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.queries.plans.Search;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's operation that has been checked. A watch has a search or an error, and no other operation has either.
 *
 * @param number a watch's version, or a ping's token
 */
record Operation(
        WatchOp.OpCase kind,
        String name,
        long number,
        long since,
        @Nullable Search search,
        String error,
        long arrivedNanos) {

    /** Runs on the subscriber's thread. */
    static Operation of(WatchOp op, long nowNanos) {
        if (!op.hasWatch()) {
            return new Operation(op.getOpCase(), op.getUnwatch(), op.getPing(), 0, null, "", nowNanos);
        }
        Watch watch = op.getWatch();
        Search search = null;
        String error = "";
        try {
            QueryRules.checkName(watch.getName());
            QueryRules.check(watch.getQuery());
            search = Search.of(watch.getQuery(), watch.getMoves());
        } catch (BadInput e) {
            error = e.getMessage();
        }
        return new Operation(
                op.getOpCase(), watch.getName(), watch.getVersion(), watch.getSince(), search, error, nowNanos);
    }

    long heapBytes() {
        return 100L + name.length() + (search == null ? 0 : search.heapBytes());
    }
}
