package io.starling.server.api.grpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.starling.server.api.guard.Budget;
import java.util.function.Consumer;

/**
 * Counts the message that one call has half received against the callers' memory. gRPC gathers a message whole, outside
 * flow control, and only a tracer hears of the pieces. It is called on the connection's event loop.
 */
final class Arrivals extends ServerStreamTracer implements Budget.Holder {
    static final Context.Key<Arrivals> OF_CALL = Context.key("arrivals");

    /** One HTTP/2 frame. Pings and small requests still get in while others have filled the memory. */
    private static final int FREE_BYTES = 16 << 10;

    private final Budget.Account memory;
    private volatile long begunNanos = Budget.NOT_WAITING;
    private volatile Consumer<String> onFull = reason -> {};
    private long heldBytes;
    private boolean onlySmall;

    Arrivals(Budget budget) {
        memory = budget.open(this);
    }

    void whenFull(Consumer<String> refuse) {
        onFull = refuse;
    }

    /** For a caller without a token. */
    void allowOnlySmall(Consumer<String> refuse) {
        onlySmall = true;
        onFull = refuse;
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(OF_CALL, this);
    }

    @Override
    public void inboundWireSize(long bytes) {
        heldBytes += bytes;
        if (heldBytes > FREE_BYTES && begunNanos == Budget.NOT_WAITING) {
            begunNanos = memory.nanos();
        }
        if ((!memory.add(bytes) || onlySmall) && heldBytes > FREE_BYTES) {
            Consumer<String> refuse = onFull;
            onFull = reason -> {};
            refuse.accept(onlySmall ? "the request is over the limit of " + FREE_BYTES + " bytes" : memory.refusal());
        }
    }

    @Override
    public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
        memory.give(heldBytes);
        heldBytes = 0;
        begunNanos = Budget.NOT_WAITING;
    }

    @Override
    public long waitingSince() {
        return begunNanos;
    }

    @Override
    public void evict(String reason) {
        onFull.accept(reason);
    }

    @Override
    public void streamClosed(Status status) {
        memory.close();
    }
}
