package io.starling.server.api.intake;

import io.netty.channel.ChannelFactory;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.port.Intake;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The public port's event loops. Every connection that {@link #listeners} accept is a {@link Connection}. */
public final class Loops extends MultiThreadIoEventLoopGroup implements Intake {
    private final LongSupplier clock;
    private final List<Loop> loops = new ArrayList<>();
    private final AtomicLong handedNanos;

    public Loops(int threads, LongSupplier clock) {
        super(threads, new DefaultThreadFactory("public", true), NioIoHandler.newFactory(), clock);
        this.clock = clock;
        handedNanos = new AtomicLong(clock.getAsLong());
        forEach(loop -> loops.add((Loop) loop));
        loops.forEach(loop -> loop.execute(() -> {})); // Starts its thread.
    }

    /**
     * The loop on which to listen. It answers for a new connection until that one's own loop does, so it is asked first.
     */
    public IoEventLoop acceptor() {
        return loops.get(0);
    }

    public ChannelFactory<ServerChannel> listeners() {
        return () -> new Listener(loops.get(0));
    }

    @Override
    public long handedNanos() {
        long nowNanos = clock.getAsLong();
        long leastNanos = nowNanos;
        for (Loop loop : loops) {
            leastNanos = Math.min(leastNanos, loop.handedNanos());
            loop.pollSoon(nowNanos);
        }
        return handedNanos.accumulateAndGet(leastNanos, Math::max);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
        return new Loop(this, executor, handlers, (LongSupplier) args[0]);
    }
}
