package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.timeline.Causes;
import io.starling.model.QueryRules;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Standstill;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.standby.Readiness;
import io.starling.server.net.SendQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A stream of standing queries. It lasts until the client cancels it, also after the client's last message. */
final class WatchCall extends Call<WatchRequest> implements QueryPort.Subscriber {
    /** The gateway holds results back long before this, so only a client that never reads its receipts gets here. */
    private static final int MOST_WAITING_BYTES = 32 << 20;

    /** Left alone, the kernel would hold the client's whole window for a narrow link. */
    private static final int MOST_UNSENT_BYTES = 128 << 10;

    private QueryPort.@Nullable Stream stream;
    private final AtomicBoolean paused = new AtomicBoolean();

    WatchCall(Start start) {
        super(start);
    }

    WatchCall open(QueryPort queries) {
        Connection connection = connection();
        connection.post(() -> SendQueue.limit(connection, MOST_UNSENT_BYTES));
        Readiness.objection(queries, connection()).ifPresentOrElse(this::ended, () -> stream = queries.open(this));
        return this;
    }

    @Override
    void take(WatchRequest request) {
        // Only a watch has a receipt that could carry its error.
        for (WatchOp op : request.getOpsList()) {
            QueryRules.checkKnown("an operation", op);
            QueryRules.checkWhole("ping", op.getPing());
        }
        if (stream != null) {
            stream.submit(request);
        }
        paused.set(true);
        drained();
    }

    @Override
    void drained() {
        if (waitingBytes() < MOST_WAITING_BYTES && paused.getAndSet(false)) {
            requestNext();
        }
    }

    @Override
    void release() {
        if (stream != null) {
            stream.close();
        }
    }

    @Override
    public void frame(ByteString frame) {
        send(frame, memory.nanos() + Freshness.PROMISED_NANOS);
    }

    @Override
    public void frame(ByteString frame, long deadlineNanos) {
        send(frame, deadlineNanos);
    }

    @Override
    public long backlogBytes() {
        long oldest = oldestNanos();
        long now = memory.nanos();
        return oldest != Budget.NOT_WAITING && Standstill.isLate(oldest, now)
                ? Standstill.ENDLESS_BYTES
                : Standstill.backlogBytes(waitingSince(), now, waitingBytes());
    }

    @Override
    public String client() {
        return scope.client;
    }

    @Override
    public boolean isShownIds() {
        return scope.isShownIds();
    }

    @Override
    public long takenBytes() {
        return transmittedBytes();
    }

    @Override
    ByteString overdue(ByteString message) {
        try {
            WatchFrame.Builder frame =
                    WatchFrame.newBuilder().mergeFrom(message).setStale(true).setStaleBecause(Causes.LATE);
            if (frame.hasProgress()) {
                frame.getProgressBuilder().setStale(true).setStaleBecause(Causes.LATE);
            }
            return frame.build().toByteString();
        } catch (InvalidProtocolBufferException broken) {
            throw new IllegalStateException("The gateway sent a damaged frame", broken);
        }
    }

    @Override
    public boolean hold(long bytes) {
        return memory.add(bytes);
    }

    @Override
    public void ended(String reason) {
        fail(Status.UNAVAILABLE, reason);
    }
}
