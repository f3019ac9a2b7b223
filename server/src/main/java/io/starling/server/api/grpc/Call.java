package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.starling.cluster.port.Reply;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.intake.Connection;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One gRPC call. Any thread may send on it; what the client has no window for waits here, and is counted. */
abstract class Call<T> extends ServerCall.Listener<Supplier<T>> {
    /** What gRPC itself may hold for one call. */
    private static final int TRANSPORT_BYTES = 512 << 10;

    /** About what a waiting message costs beyond its bytes. */
    static final int OVERHEAD_BYTES = 64;

    final Budget.Account memory;
    private final ServerCall<?, ByteString> call;
    private final ArrayDeque<ByteString> waiting = new ArrayDeque<>();
    private volatile long waitingBytes;
    private boolean headersSent;
    private @Nullable Status lastWord;
    private volatile boolean closed;

    Call(ServerCall<?, ByteString> call, Budget budget) {
        this.call = call;
        this.memory = budget.open();
        call.setOnReadyThreshold(TRANSPORT_BYTES);
    }

    /** Handles one message from the client. {@link BadInput} fails the call. */
    abstract void take(T message);

    /** Called without a lock after waiting messages have left. */
    void drained() {}

    /** Called once, when the call is over for whatever reason. */
    void release() {}

    final Connection connection() {
        return Objects.requireNonNull(call.getAttributes().get(GrpcService.CONNECTION));
    }

    final void requestNext() {
        call.request(1);
    }

    final long waitingBytes() {
        return waitingBytes;
    }

    final boolean isClosed() {
        return closed;
    }

    final void send(MessageLite message) {
        send(message.toByteString());
    }

    /** Takes a copy, so the bytes may change afterwards. */
    final synchronized void send(ByteString message) {
        if (closed) {
            return;
        }
        if (!headersSent) {
            headersSent = true;
            call.sendHeaders(new Metadata());
        }
        if (waiting.isEmpty() && call.isReady()) {
            call.sendMessage(message);
            return;
        }
        waiting.add(ByteString.copyFrom(message.asReadOnlyByteBuffer()));
        long bytes = message.size() + (long) OVERHEAD_BYTES;
        waitingBytes += bytes;
        if (!memory.add(bytes) && waitingBytes > TRANSPORT_BYTES) {
            fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
        }
    }

    /** Ends the call well, once all that waits has left. */
    final synchronized void finish() {
        lastWord = Status.OK;
        sendWaiting();
    }

    /** Ends the call at once. gRPC completes it only when the client has read all, so its memory is given back here. */
    final synchronized void fail(Status status, String reason) {
        waiting.clear();
        memory.close();
        lastWord = status.withDescription(reason);
        sendWaiting();
    }

    /** A reply that fails the call when the node cannot answer, or when the consumer finds bad input. */
    final <V> Reply<V> reply(Consumer<V> consumer) {
        return new Reply<>() {
            @Override
            public void done(V value) {
                checked(() -> consumer.accept(value));
            }

            @Override
            public void unavailable(String reason) {
                fail(Status.UNAVAILABLE, reason);
            }
        };
    }

    @Override
    public final void onMessage(Supplier<T> message) {
        if (!closed) {
            checked(() -> take(message.get()));
        }
    }

    @Override
    public final void onReady() {
        sendWaiting();
        drained();
    }

    @Override
    public final void onCancel() {
        onComplete();
    }

    @Override
    public final void onComplete() {
        synchronized (this) {
            closed = true;
            waiting.clear();
        }
        memory.close();
        release();
    }

    private void checked(Runnable work) {
        try {
            work.run();
        } catch (BadInput bad) {
            fail(Status.INVALID_ARGUMENT, bad.getMessage());
        } catch (StatusRuntimeException refusal) {
            fail(refusal.getStatus(), String.valueOf(refusal.getStatus().getDescription()));
        }
    }

    private synchronized void sendWaiting() {
        while (!closed && !waiting.isEmpty() && call.isReady()) {
            ByteString message = waiting.remove();
            long bytes = message.size() + (long) OVERHEAD_BYTES;
            waitingBytes -= bytes;
            memory.give(bytes);
            call.sendMessage(message);
        }
        if (!closed && waiting.isEmpty() && lastWord != null) {
            closed = true;
            call.close(lastWord, new Metadata());
        }
    }
}
