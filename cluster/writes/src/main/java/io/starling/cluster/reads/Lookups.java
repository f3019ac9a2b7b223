package io.starling.cluster.reads;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GetReply;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Lookup;
import io.starling.cluster.wire.LookupResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Looks up single objects: waits for a read barrier, and then asks the shard's copies in turn. */
final class Lookups {
    private static final int MOST_OPEN = 10_000;
    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Env env;
    private final ShardMap shardMap;
    private final ReadBarrier barrier;
    private final Map<Long, Open> byToken = new LinkedHashMap<>();

    private static final class Open {
        final ByteString id;
        final long arrivedNanos;
        final Reply<GetReply> reply;

        /** 0 until the barrier has been passed. */
        long floor;

        long askedNanos;
        int asks;

        Open(ByteString id, long arrivedNanos, Reply<GetReply> reply) {
            this.id = id;
            this.arrivedNanos = arrivedNanos;
            this.reply = reply;
        }
    }

    Lookups(Env env, ShardMap shardMap, ReadBarrier barrier) {
        this.env = env;
        this.shardMap = shardMap;
        this.barrier = barrier;
    }

    boolean isIdle() {
        return byToken.isEmpty();
    }

    void add(ByteString id, Reply<GetReply> reply) {
        if (byToken.size() >= MOST_OPEN) {
            reply.unavailable("The node already has " + MOST_OPEN + " lookups open. Try again shortly.");
            return;
        }
        byToken.put(env.random().nextLong(), new Open(id, env.nanos(), reply));
        barrier.want();
    }

    void onResult(LookupResult result) {
        Open open = byToken.remove(result.getToken());
        if (open != null) {
            open.reply.done(result.getReply());
        }
    }

    void advance() {
        long nowNanos = env.nanos();
        byToken.forEach((token, open) -> {
            if (open.floor == 0) {
                if (barrier.hasPassed(open.arrivedNanos)) {
                    open.floor = barrier.floor();
                    ask(token, open, nowNanos);
                } else {
                    barrier.want();
                }
            } else if (nowNanos - open.askedNanos > ASK_AGAIN_NANOS) {
                ask(token, open, nowNanos);
            }
        });
    }

    void expire(long nowNanos) {
        fail(nowNanos - PATIENCE_NANOS, "The object's shard has not answered in time. Try again.");
    }

    /** Gives up on those that arrived before this time. */
    void fail(long beforeNanos, String reason) {
        var oldestFirst = byToken.values().iterator();
        while (oldestFirst.hasNext()) {
            Open open = oldestFirst.next();
            if (open.arrivedNanos >= beforeNanos) {
                return;
            }
            oldestFirst.remove();
            open.reply.unavailable(reason);
        }
    }

    private void ask(long token, Open open, long nowNanos) {
        open.askedNanos = nowNanos;
        var lookup = Lookup.newBuilder().setToken(token).setId(open.id).setFloor(open.floor);
        shardMap.reader(IdBytes.shard(open.id.toByteArray()), open.asks++)
                .ifPresent(node ->
                        Mail.toLedger(env, node, LedgerMessage.newBuilder().setLookup(lookup)));
    }
}
