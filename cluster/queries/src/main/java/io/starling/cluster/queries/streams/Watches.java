package io.starling.cluster.queries.streams;

import io.starling.api.v1.Receipt;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.timeline.Timeline;
import io.starling.model.Limits;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Starts, replaces and ends the standing queries of all streams, within the node's limits. */
final class Watches {
    /** Leaves each query room for several parts among those that ids can tell apart. */
    private static final int MOST_QUERIES = 2 * Limits.WATCHES_PER_STREAM;

    private static final long QUERY_BYTES = 200;

    final QueryRoom room;
    final Escorts escorts;

    private final Plans plans;
    private final AtomicLong queriesOfNode;
    private int queries;

    Watches(Plans plans, Timeline timeline, QueryRoom room, AtomicLong queriesOfNode) {
        this.queriesOfNode = queriesOfNode;
        this.plans = plans;
        this.room = room;
        escorts = new Escorts(plans, timeline, this);
    }

    int queries() {
        return queries;
    }

    String lackOfMemory() {
        return "The node's standing queries have reached their limit of " + room.limitMiB()
                + " MiB. Use another node, or give this one more heap.";
    }

    /** Its read barrier has passed. The query that it replaces has been served until now. */
    void watch(WatchStream stream, CheckedOp arrived) {
        CheckedOp op = stream.inbox.onPresentMap(arrived);
        StandingQuery query = stream.find(op.name());
        Request request = op.request();
        String fault = request == null ? op.error() : fault(stream, query, op.number());
        String error = request == null || !fault.isEmpty() ? fault : lackOfRoom(stream.inbox.account, query, request);
        Receipt.Builder receipt =
                Receipt.newBuilder().setName(op.name()).setVersion(op.number()).setError(error);
        if (request != null && error.isEmpty()) {
            if (query == null) {
                query = stream.add(op.name(), request);
                room.charge(bytesOf(query));
                queries++;
                queriesOfNode.incrementAndGet();
                stream.inbox.account.countQueries(1);
            }
            query.version = op.number();
            escorts.remove(query);
            if (op.centre().isEmpty()) {
                plans.open(query, request, op.since());
            } else {
                escorts.add(query, request, op.centre());
            }
            stream.forget(query);
            stream.rankBy(query, op.road());
            receipt.setNumber(query.number);
        }
        stream.outlet.add(receipt.setNoRoom(op.lacksMap() || (fault.isEmpty() && !error.isEmpty()))
                .setSoon(op.mapIsComing())
                .build());
    }

    void unwatch(WatchStream stream, String name) {
        StandingQuery query = stream.find(name);
        if (query != null) {
            release(query);
            stream.remove(query);
        }
    }

    /** Drops a running query, and tells its subscriber why. */
    void end(StandingQuery query, String error) {
        unwatch(query.stream, query.name);
        query.stream.outlet.add(Receipt.newBuilder()
                .setName(query.name)
                .setVersion(query.version)
                .setNumber(query.number)
                .setError(error)
                .setEnds(true)
                .build());
        query.stream.onResult();
    }

    /** Takes a query's plan away. It is stale at once, and until it is opened again. */
    void halt(StandingQuery query) {
        plans.halt(query);
        query.stream.leftBehind.remove(query.number);
        if (query.isAnswered()) {
            query.stream.coverage.gaps.open(query.number, 0);
            query.stream.coverage.gaps.prolong(query.number);
        }
    }

    /** Gives a query that was left behind a plan again. */
    void resume(StandingQuery query) {
        plans.resume(query);
    }

    void release(StandingQuery query) {
        escorts.remove(query);
        plans.close(query);
        room.charge(-bytesOf(query));
        queries--;
        queriesOfNode.decrementAndGet();
        query.stream.inbox.account.countQueries(-1);
    }

    private static String fault(WatchStream stream, @Nullable StandingQuery present, long version) {
        if (present != null && Long.compareUnsigned(version, present.version) < 0) {
            return "version " + Long.toUnsignedString(version) + " is lower than the present version "
                    + Long.toUnsignedString(present.version) + ". Send that or a higher one.";
        }
        if (present == null && stream.queries() >= Limits.WATCHES_PER_STREAM) {
            return "The stream has reached its limit of " + Limits.WATCHES_PER_STREAM + " watches. Open another.";
        }
        return "";
    }

    private String lackOfRoom(Account account, @Nullable StandingQuery present, Request request) {
        String overLimit = present == null ? account.tooManyQueries() : "";
        if (!overLimit.isEmpty()) {
            return overLimit;
        }
        if (present == null && queriesOfNode.get() >= MOST_QUERIES) {
            return "The node has reached its limit of " + MOST_QUERIES + " watches. Use another node.";
        }
        return room.fits(plans.moreBytesFor(request, present)) ? "" : lackOfMemory();
    }

    private static long bytesOf(StandingQuery query) {
        return QUERY_BYTES + query.name.length();
    }
}
