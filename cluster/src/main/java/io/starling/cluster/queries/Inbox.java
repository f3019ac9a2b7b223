package io.starling.cluster.queries;

import io.starling.api.v1.WatchRequest;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.QueryPort;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Holds subscribers' checked operations, and lets the streams take turns to have them applied. */
final class Inbox {
    /** A stream with no more than this waiting is not ended because other callers have filled the memory. */
    private static final long MODEST_BYTES = 256 << 10;

    private final Env env;
    private final Door door;
    private final Streams streams;
    private final long mostBytes;
    private final Quota quota = new Quota();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Set<Handle> waiting = new LinkedHashSet<>();

    Inbox(Env env, Door door, Streams streams, long mostBytes) {
        this.mostBytes = mostBytes;
        this.door = door;
        this.env = env;
        this.streams = streams;
    }

    /** May be called from any thread. */
    QueryPort.Stream open(QueryPort.Subscriber subscriber) {
        Handle handle = new Handle(subscriber);
        long nowNanos = env.nanos();
        door.post(() -> handle.stream = streams.open(subscriber, nowNanos));
        return handle;
    }

    /** Returns whether operations remain. */
    boolean turn() {
        int budget = quota.items(env.nanos());
        for (int left = waiting.size(); left > 0 && budget > 0; left--) {
            Iterator<Handle> first = waiting.iterator();
            Handle handle = first.next();
            first.remove();
            long bytes = 0;
            for (int share = Math.max(1, budget / left); share > 0 && !handle.ops.isEmpty(); share--, budget--) {
                WatchOps.Checked op = handle.ops.removeFirst();
                bytes += op.heapBytes();
                streams.apply(handle.stream(), op);
            }
            handle.hold(-bytes);
            if (!handle.ops.isEmpty()) {
                waiting.add(handle);
            }
        }
        quota.onTurnEnded(env.nanos(), budget <= 0);
        return !waiting.isEmpty();
    }

    private final class Handle implements QueryPort.Stream {
        private final ArrayDeque<WatchOps.Checked> ops = new ArrayDeque<>(1);
        private final QueryPort.Subscriber subscriber;
        private final AtomicLong ownBytes = new AtomicLong();
        private @Nullable WatchStream stream;

        Handle(QueryPort.Subscriber subscriber) {
            this.subscriber = subscriber;
        }

        boolean hold(long bytes) {
            boolean nodeHasRoom = waitingBytes.addAndGet(bytes) <= mostBytes;
            boolean isModest = ownBytes.addAndGet(bytes) <= MODEST_BYTES;
            return (subscriber.hold(bytes) || isModest) && nodeHasRoom;
        }

        @Override
        public void submit(WatchRequest request) {
            long nowNanos = env.nanos();
            List<WatchOps.Checked> checked = request.getOpsList().stream()
                    .map(op -> WatchOps.Checked.of(op, nowNanos))
                    .toList();
            long bytes = checked.stream().mapToLong(WatchOps.Checked::heapBytes).sum();
            if (!hold(bytes)) {
                hold(-bytes);
                door.post(() -> streams.end(
                        stream(),
                        "The node has no room for more waiting watches. Send them more slowly, or give it more heap."));
                return;
            }
            door.post(() -> {
                ops.addAll(checked);
                waiting.add(this);
            });
        }

        @Override
        public void close() {
            door.post(() -> streams.close(stream()));
        }

        private WatchStream stream() {
            return Objects.requireNonNull(stream);
        }
    }
}
