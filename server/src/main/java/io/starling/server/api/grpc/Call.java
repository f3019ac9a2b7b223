package io.starling.server.api.grpc;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.starling.api.WriteHeaders;
import io.starling.cluster.port.Copies;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Stamp;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Scope;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One gRPC call. Any thread may send on it; what the client has no window for waits here, and is counted. */
abstract class Call<T> extends ServerCall.Listener<Guarded.Incoming<T>> implements Budget.Holder {
    /** What gRPC itself may hold for one call, outside the heap, before it is counted. */
    private static final int TRANSPORT_BYTES = 64 << 10;

    /** A call with less waiting goes on even when others have used up the memory. */
    private static final int FREE_BYTES = 512 << 10;

    /** About what a waiting message costs beyond its bytes. */
    static final int OVERHEAD_BYTES = 64;

    final Budget.Account memory;
    final Scope scope;
    final Workers workers;
    private final ServerCall<?, ByteString> call;
    private final Metadata headers;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private volatile long oldestNanos = Budget.NOT_WAITING;
    private volatile long transmittedBytes;
    private volatile long waitingBytes;
    private volatile long waitingSince = Budget.NOT_WAITING;
    private boolean headersSent;
    private @Nullable Status lastWord;
    private volatile boolean closed;

    /** Of the message that filled the transport, until there is room again. */
    private long stalledBytes;

    private volatile Runnable onOver = () -> {};
    private int deferredMessages;
    private boolean halfClosed;

    /** What every call is made from. */
    record Start(ServerCall<?, ByteString> call, Metadata headers, Scope scope, Budget budget, Workers workers) {
        Ports ports() {
            return scope.ports;
        }
    }

    private record Waiting(ByteString message, long sinceNanos, long deadlineNanos) {}

    Call(Start start) {
        scope = start.scope();
        call = start.call;
        headers = start.headers;
        memory = start.budget.open(this);
        workers = start.workers;
        call.setOnReadyThreshold(TRANSPORT_BYTES);
    }

    /** That of its metadata. Throws {@link BadInput}. */
    final Stamp stamp() {
        String sent = Objects.requireNonNullElse(headers.get(WriteHeaders.SENT), "0");
        Long sentMs = Longs.tryParse(sent);
        if (sentMs == null) {
            throw BadInput.of("%s must be whole milliseconds, not %s", WriteHeaders.SENT.name(), BadInput.quote(sent));
        }
        return new Stamp(sentMs, 0);
    }

    /** Handles one message from the client, on a worker if it is large. {@link BadInput} fails the call. */
    abstract void take(T message);

    /** What it will hold of a message of this size, once that is parsed, until the call ends. */
    long keptBytes(int messageBytes) {
        return 0;
    }

    /** Gets a message that has come too late to be taken. */
    void drop(Guarded.Incoming<T> incoming) {}

    /** Called on the event loop once the client's last message has been taken. */
    void tookAll() {}

    /** Called without a lock after waiting messages have left. */
    void drained() {}

    /** What to send in place of a message whose deadline has come. */
    ByteString overdue(ByteString message) {
        return message;
    }

    /** Called when the call has closed, just before its account does. It must let go of what it has not sent. */
    void dropAnswer() {}

    /** Called once, when the call is over for whatever reason. */
    void release() {}

    final Connection connection() {
        return GrpcService.connectionOf(call);
    }

    /** Which of its writes a proxy may also have sent to another node. */
    final Copies copies() {
        return Repeats.possible(
                name -> headers.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)),
                connection().localAddress());
    }

    final void requestNext() {
        call.request(1);
    }

    final long waitingBytes() {
        return waitingBytes;
    }

    /** When the first of the waiting messages came, or {@link Budget#NOT_WAITING}. */
    final long oldestNanos() {
        return oldestNanos;
    }

    final long transmittedBytes() {
        return transmittedBytes;
    }

    final boolean isClosed() {
        return closed;
    }

    final void send(MessageLite message) {
        send(message.toByteString());
    }

    /** Once at most, and before any message. */
    final synchronized void sendHeaders(Metadata headers) {
        if (!closed) {
            headersSent = true;
            call.sendHeaders(headers);
        }
    }

    /** Takes a copy, so the bytes may change afterwards. */
    final void send(ByteString message) {
        send(message, QueryPort.Subscriber.NO_DEADLINE);
    }

    /** The same for one that must be {@linkplain #overdue changed} if it has not left by then. */
    final synchronized void send(ByteString message, long deadlineNanos) {
        if (closed) {
            return;
        }
        if (!headersSent) {
            sendHeaders(new Metadata());
        }
        if (waiting.isEmpty() && call.isReady()) {
            transmit(message, deadlineNanos);
            return;
        }
        onFull();
        waiting.add(new Waiting(ByteString.copyFrom(message.asReadOnlyByteBuffer()), memory.nanos(), deadlineNanos));
        oldestNanos = waiting.getFirst().sinceNanos;
        long bytes = message.size() + (long) OVERHEAD_BYTES;
        waitingBytes += bytes;
        if (!memory.add(bytes) && waitingBytes > FREE_BYTES) {
            fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
        }
    }

    /** Has a node that sends its callers away wait for this call's end. See {@link OpenWrites#add}. */
    final synchronized OpenWrites answerBeforeHangUp(Runnable wake) {
        OpenWrites writes = OpenWrites.of(connection());
        if (!closed) {
            onOver = writes.add(wake);
        }
        return writes;
    }

    /** Ends the call well, once all that waits has left. */
    final void finish() {
        finish(Status.OK);
    }

    final synchronized void finish(Status status) {
        lastWord = status;
        sendWaiting();
    }

    /** Ends the call at once. gRPC completes it only when the client has read all, so its memory is given back here. */
    final synchronized void fail(Status status, String reason) {
        waiting.clear();
        lastWord = status.withDescription(reason);
        sendWaiting();
        dropAnswer();
        memory.close();
    }

    /** Ends the call with one message that may be large. It is made and encoded on a worker, in its turn. */
    final void answerWith(Supplier<MessageLite> making) {
        onWorker(() -> {
            ByteString message =
                    workers.make(() -> closed ? ByteString.EMPTY : making.get().toByteString());
            if (message.size() <= TRANSPORT_BYTES || memory.addAnswer(message.size())) {
                send(message);
                finish();
            } else {
                fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
            }
        });
    }

    /** The line of its space in which its tasks wait for a worker. */
    Workers.Kind kind() {
        return Workers.Kind.CALLS;
    }

    /** What the task holds stays counted until it returns, even if the call ends meanwhile. */
    final void onWorker(Runnable task) {
        memory.pin();
        workers.execute(new Workers.Line(scope.space, kind()), () -> {
            try {
                task.run();
            } finally {
                memory.unpin();
            }
        });
    }

    /** A reply that fails the call when the node cannot answer, or when the consumer finds bad input. */
    final <V> Reply<V> reply(Consumer<V> consumer) {
        return new Reply<>() {
            @Override
            public void done(V value) {
                checked(() -> consumer.accept(value));
            }

            @Override
            public void outdated(String reason) {
                fail(Status.FAILED_PRECONDITION, reason);
            }

            @Override
            public void unavailable(String reason) {
                fail(Status.UNAVAILABLE, reason);
            }

            @Override
            public boolean isShownIds() {
                return scope.isShownIds();
            }

            @Override
            public boolean isAbandoned() {
                return closed;
            }
        };
    }

    @Override
    public final void onMessage(Guarded.Incoming<T> incoming) {
        Runnable taking = () -> {
            if (!closed && !memory.addAnswer(keptBytes(incoming.bytes()))) {
                fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
            }
            if (!closed) {
                checked(() -> take(incoming.message().get()));
            } else {
                drop(incoming);
            }
        };
        int bytes = incoming.bytes();
        Parsing parsing = Parsing.of(connection(), workers);
        // The next message comes only when this one's taking has asked for it, so they stay in order.
        if (parsing.admits(incoming)) {
            taking.run();
        } else if (incoming.packed() || bytes <= Parsing.SMALL_BYTES) {
            deferredMessages++;
            parsing.queue(bytes, this::isClosed, taking, this::onDeferredTaken);
        } else if (!memory.take(bytes)) {
            fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
        } else {
            deferredMessages++;
            onWorker(() -> {
                workers.parse(bytes, taking);
                memory.give(bytes);
                connection().post(this::onDeferredTaken);
            });
        }
    }

    @Override
    public final void onHalfClose() {
        halfClosed = true;
        if (deferredMessages == 0) {
            tookAll();
        }
    }

    private void onDeferredTaken() {
        if (--deferredMessages == 0 && halfClosed) {
            tookAll();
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
        dropAnswer();
        memory.close();
        onOver.run();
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

    private synchronized void transmit(ByteString made, long deadlineNanos) {
        ByteString message = memory.nanos() < deadlineNanos ? made : overdue(made);
        transmittedBytes += message.size();
        call.sendMessage(message);
        if (message.size() > TRANSPORT_BYTES) {
            onFull();
            stalledBytes += message.size();
            memory.add(message.size());
        }
    }

    private void onFull() {
        if (waitingSince == Budget.NOT_WAITING) {
            waitingSince = memory.nanos();
        }
    }

    @Override
    public final long waitingSince() {
        return waitingSince;
    }

    @Override
    public final void evict(String reason) {
        fail(Status.RESOURCE_EXHAUSTED, reason);
    }

    private synchronized void sendWaiting() {
        if (call.isReady()) {
            waitingSince = Budget.NOT_WAITING;
        }
        if (stalledBytes > 0 && call.isReady()) {
            memory.give(stalledBytes);
            stalledBytes = 0;
        }
        while (!closed && !waiting.isEmpty() && call.isReady()) {
            Waiting next = waiting.remove();
            long bytes = next.message.size() + (long) OVERHEAD_BYTES;
            waitingBytes -= bytes;
            memory.give(bytes);
            transmit(next.message, next.deadlineNanos);
        }
        oldestNanos = waiting.isEmpty() ? Budget.NOT_WAITING : waiting.getFirst().sinceNanos;
        if (!waiting.isEmpty()) {
            onFull();
        }
        if (!closed && waiting.isEmpty() && lastWord != null) {
            closed = true;
            call.close(lastWord, new Metadata());
        }
    }
}
