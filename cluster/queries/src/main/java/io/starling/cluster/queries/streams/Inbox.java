package io.starling.cluster.queries.streams;

import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.spaces.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A stream as its subscriber's thread sees it. It checks the operations there, and bounds the memory of those that wait. */
final class Inbox implements QueryPort.Stream {
    /** A stream with no more than this waiting is not ended because other callers have filled the memory. */
    private static final long MODEST_BYTES = 256 << 10;

    /** Nor is one with this little because other streams have filled that for operations. */
    private static final long FEW_BYTES = 4 << 10;

    final Account account;
    private final Env env;
    private final Streams streams;
    private final QueryPort.Subscriber subscriber;
    private final AtomicLong ownBytes = new AtomicLong();
    private final AtomicBoolean begun = new AtomicBoolean();
    private @Nullable WatchStream stream;

    Inbox(Env env, Streams streams, Account account, QueryPort.Subscriber subscriber) {
        this.env = env;
        this.streams = streams;
        this.account = account;
        this.subscriber = subscriber;
        long nowNanos = env.nanos();
        streams.mailbox.post(() -> stream = streams.open(subscriber, this, nowNanos));
    }

    @Override
    public void submit(WatchRequest request) {
        long nowNanos = env.nanos();
        if (!begun.getAndSet(true)) {
            streams.mailbox.post(() -> stream().begin(request.getEager(), request.getPacked()));
        }
        List<CheckedOp> checked = new ArrayList<>(request.getOpsCount());
        long bytes = 0;
        boolean onlyPings = true;
        for (WatchOp op : request.getOpsList()) {
            CheckedOp operation = CheckedOp.of(account, op, streams.searches, streams.atlas, nowNanos);
            checked.add(operation);
            bytes += operation.heapBytes();
            onlyPings &= op.hasPing();
        }
        if (!hold(bytes)) {
            hold(-bytes);
            streams.mailbox.post(() -> streams.end(
                    stream(),
                    "The node has no room for more waiting watches. Send them more slowly, or give it more heap."));
        } else if (onlyPings) {
            streams.mailbox.postQuietly(() -> streams.accept(stream(), checked));
        } else {
            streams.mailbox.post(() -> streams.accept(stream(), checked));
        }
    }

    @Override
    public void close() {
        streams.mailbox.post(() -> streams.close(stream()));
    }

    CheckedOp onPresentMap(CheckedOp op) {
        return op.onPresentMap(account, streams.searches, streams.atlas);
    }

    /** For the actor's thread. */
    void end(String reason) {
        streams.end(stream(), reason);
    }

    /** Counts the bytes, or gives them back if negative. Returns whether they fit. */
    boolean hold(long bytes) {
        boolean nodeHasRoom = streams.holdOperations(bytes);
        long own = ownBytes.addAndGet(bytes);
        return (subscriber.hold(bytes) || own <= MODEST_BYTES) && (nodeHasRoom || own <= FEW_BYTES);
    }

    private WatchStream stream() {
        return Objects.requireNonNull(stream);
    }
}
