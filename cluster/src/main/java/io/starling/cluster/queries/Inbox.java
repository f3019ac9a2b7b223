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

/** Carries subscribers' operations to the gateway's thread, where the streams take turns to have them applied. */
final class Inbox {
    private static final long MOST_BYTES = 384L << 20;
    private static final int OPS_PER_TURN = 1000;

    private final Env env;
    private final Streams streams;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Set<Handle> waiting = new LinkedHashSet<>();

    Inbox(Env env, Streams streams) {
        this.env = env;
        this.streams = streams;
    }

    /** May be called from any thread. */
    QueryPort.Stream open(QueryPort.Subscriber subscriber) {
        Handle handle = new Handle();
        env.execute(() -> handle.stream = streams.open(subscriber));
        return handle;
    }

    /** Returns whether operations remain. */
    boolean turn() {
        int budget = OPS_PER_TURN;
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
            waitingBytes.addAndGet(-bytes);
            if (!handle.ops.isEmpty()) {
                waiting.add(handle);
            }
        }
        return !waiting.isEmpty();
    }

    private final class Handle implements QueryPort.Stream {
        private final ArrayDeque<WatchOps.Checked> ops = new ArrayDeque<>(1);
        private @Nullable WatchStream stream;

        @Override
        public void submit(WatchRequest request) {
            List<WatchOps.Checked> checked =
                    request.getOpsList().stream().map(WatchOps.Checked::of).toList();
            long bytes = checked.stream().mapToLong(WatchOps.Checked::heapBytes).sum();
            if (waitingBytes.addAndGet(bytes) > MOST_BYTES) {
                waitingBytes.addAndGet(-bytes);
                env.execute(() -> streams.end(
                        stream(),
                        "The node has over " + (MOST_BYTES >> 20) + " MiB of watches waiting. Send them more slowly."));
                return;
            }
            env.execute(() -> {
                ops.addAll(checked);
                waiting.add(this);
            });
        }

        @Override
        public void close() {
            env.execute(() -> streams.close(stream()));
        }

        private WatchStream stream() {
            return Objects.requireNonNull(stream);
        }
    }
}
