package io.starling.cluster.queries;

import io.starling.api.v1.Receipt;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import org.jspecify.annotations.Nullable;

/** Applies a subscriber's operations to its stream. */
final class WatchOps {
    /** Leaves each query room for several parts among those that ids can tell apart. */
    private static final int MOST_QUERIES = 2 * Limits.WATCHES_PER_STREAM;

    /** An operation that has been checked. A watch has a search or an error, and no other operation has either. */
    record Checked(
            WatchOp.OpCase kind,
            String name,
            long number,
            boolean moves,
            @Nullable Search search,
            String error,
            long arrivedNanos) {
        /** Runs on the subscriber's thread. */
        static Checked of(WatchOp op, long nowNanos) {
            if (!op.hasWatch()) {
                return new Checked(op.getOpCase(), op.getUnwatch(), op.getPing(), false, null, "", nowNanos);
            }
            Watch watch = op.getWatch();
            Search search = null;
            String error = "";
            try {
                QueryRules.checkName(watch.getName());
                QueryRules.check(watch.getQuery());
                search = Search.of(watch.getQuery());
            } catch (BadInput e) {
                error = e.getMessage();
            }
            return new Checked(
                    op.getOpCase(), watch.getName(), watch.getVersion(), watch.getMoves(), search, error, nowNanos);
        }

        long heapBytes() {
            return 200L + name.length() + (search == null ? 0 : search.encodedBytes());
        }
    }

    private final Plans plans;
    private final QueryMemory memory;
    private int queries;

    WatchOps(Plans plans, QueryMemory memory) {
        this.memory = memory;
        this.plans = plans;
    }

    int queries() {
        return queries;
    }

    void apply(WatchStream stream, Checked op) {
        switch (op.kind) {
            case WATCH -> watch(stream, op);
            case UNWATCH -> {
                StandingQuery query = stream.find(op.name);
                if (query != null) {
                    release(query);
                    stream.remove(op.name, query);
                }
            }
            case PING -> stream.outlet.ping(op.number, op.arrivedNanos);
            case OP_NOT_SET -> {}
        }
    }

    void release(StandingQuery query) {
        plans.endBoth(query);
        plans.dropSpare(query);
        memory.remove(query);
        queries--;
    }

    private void watch(WatchStream stream, Checked op) {
        StandingQuery query = stream.find(op.name);
        Search search = op.search;
        String error = search == null ? op.error : refusal(stream, query, op.number, search);
        Receipt.Builder receipt =
                Receipt.newBuilder().setName(op.name).setVersion(op.number).setError(error);
        if (search != null && error.isEmpty()) {
            if (query == null) {
                query = stream.add(op.name, search);
                queries++;
            } else {
                plans.endBoth(query);
                memory.remove(query);
                query.search.become(search);
            }
            memory.add(query);
            query.version = op.number;
            query.moves = op.moves;
            stream.restart(query, op.arrivedNanos);
            receipt.setNumber(query.number);
        }
        stream.outlet.receipt(receipt.build());
    }

    private String refusal(WatchStream stream, @Nullable StandingQuery present, long version, Search search) {
        if (present != null && Long.compareUnsigned(version, present.version) < 0) {
            return "version " + Long.toUnsignedString(version) + " is lower than the present version "
                    + Long.toUnsignedString(present.version) + ". Send that or a higher one.";
        }
        if (present == null && stream.queries() >= Limits.WATCHES_PER_STREAM) {
            return "The stream has reached its limit of " + Limits.WATCHES_PER_STREAM + " watches. Open another.";
        }
        if (present == null && queries >= MOST_QUERIES) {
            return "The node has reached its limit of " + MOST_QUERIES + " watches. Use another node.";
        }
        return memory.fits(search, present) ? "" : memory.refusal();
    }
}
