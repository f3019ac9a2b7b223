package io.starling.server.api.grpc;

import com.google.common.base.Strings;
import io.grpc.Context;
import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.intake.Connection;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the message that one call has half received against the callers' memory. gRPC gathers a message whole, outside
 * flow control, and only a tracer hears of the pieces. It is called on the connection's event loop.
 *
 * <p>The call's headers count among its connection's holdings. So does all that a call without a token sends and is sent,
 * since its service may keep any of it.
 */
final class Arrivals extends ServerStreamTracer implements Budget.Holder {
    static final Context.Key<Arrivals> OF_CALL = Context.key("arrivals");

    /** One HTTP/2 frame. Pings and small requests still get in while others have filled the memory. */
    private static final int FREE_BYTES = 16 << 10;

    private static final int TEXT_OVERHEAD_BYTES = 32;

    private final Budget.Account memory;
    private volatile long begunNanos = Budget.NOT_WAITING;
    private volatile Consumer<String> onFull = reason -> {};
    private long heldBytes;
    private final AtomicLong keptBytes = new AtomicLong();
    private long headerBytes;
    private @Nullable Http2Load load;
    private volatile @Nullable Connection connection;
    private boolean asked;
    private volatile @Nullable Holdings holdings;
    private volatile boolean onlySmall;

    Arrivals(Budget budget, Metadata headers) {
        memory = budget.open(this);
        headerBytes = Stream.ofNullable(InternalMetadata.serialize(headers))
                .flatMap(Arrays::stream)
                .mapToLong(text -> text.length + TEXT_OVERHEAD_BYTES)
                .sum();
    }

    void whenFull(Consumer<String> refuse) {
        onFull = refuse;
    }

    /** For a caller without a token. */
    void allowOnlySmall(Holdings ofConnection, Consumer<String> refuse) {
        holdings = ofConnection;
        onlySmall = true;
        onFull = refuse;
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(OF_CALL, this);
    }

    @Override
    public void serverCallStarted(ServerCallInfo<?, ?> call) {
        connection = Objects.requireNonNull(call.getAttributes().get(GrpcService.CONNECTION));
        load = Http2Load.of(connection);
        headerBytes += Strings.nullToEmpty(call.getAuthority()).length();
        load.onStarted(headerBytes);
    }

    @Override
    public void inboundWireSize(long bytes) {
        heldBytes += bytes;
        if (onlySmall) {
            keep(bytes);
            if (heldBytes > OpenCalls.MOST_BYTES) {
                refuse(OpenCalls.TOO_LARGE);
            }
            return;
        }
        if (begunNanos == Budget.NOT_WAITING) {
            begunNanos = memory.nanos();
        }
        if (!memory.add(bytes) && heldBytes > FREE_BYTES) {
            refuse(memory.refusal());
        }
    }

    @Override
    public void inboundUncompressedSize(long bytes) {
        keep(onlySmall ? bytes : 0);
    }

    /** Any thread may call. */
    @Override
    public void outboundWireSize(long bytes) {
        keep(onlySmall ? bytes : 0);
    }

    private void keep(long bytes) {
        Holdings keeper = holdings;
        if (keeper != null && bytes != 0) {
            keptBytes.addAndGet(bytes);
            keeper.add(bytes);
        }
    }

    private void refuse(String reason) {
        Consumer<String> refuse = onFull;
        onFull = again -> {};
        refuse.accept(reason);
    }

    @Override
    public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
        if (load != null && !asked) {
            asked = true;
            load.onAsked(headerBytes);
        }
        memory.give(onlySmall ? 0 : heldBytes);
        heldBytes = 0;
        begunNanos = Budget.NOT_WAITING;
    }

    boolean hasBegunMessage() {
        return heldBytes > 0;
    }

    @Override
    public long waitingSince() {
        return begunNanos;
    }

    @Override
    public void evict(String reason) {
        onFull.accept(reason);
    }

    /** gRPC keeps what has arrived until the client has read the call's end. */
    @Override
    public void cutOff() {
        Optional.ofNullable(connection).ifPresent(open -> open.abortAfter(0));
    }

    @Override
    public void streamClosed(Status status) {
        memory.close();
        keep(-keptBytes.get());
        holdings = null;
        if (load != null) {
            load.onClosed(headerBytes, asked);
            load = null;
        }
    }
}
