package io.starling.server.api.intake;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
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
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The public port's event loops. The first only accepts, so that the kernel's queue does not overflow while the others
 * are busy. It answers for a new connection until that one's own loop does, and so it is asked first.
 */
public final class Loops extends MultiThreadIoEventLoopGroup implements Intake {
    private final LongSupplier clock;
    private final List<Loop> loops = new ArrayList<>();
    private final AtomicLong handedNanos;
    private final Allowance allowance;

    /** @param threads how many loops share the connections */
    public Loops(int threads, LongSupplier clock) {
        this(threads, clock, new Allowance(clock));
    }

    private Loops(int threads, LongSupplier clock, Allowance allowance) {
        super(threads + 1, new DefaultThreadFactory("public", true), NioIoHandler.newFactory(), clock, allowance);
        this.allowance = allowance;
        this.clock = clock;
        handedNanos = new AtomicLong(clock.getAsLong());
        forEach(loop -> loops.add((Loop) loop));
        loops.forEach(loop -> loop.execute(() -> {})); // Starts its thread.
    }

    public IoEventLoop acceptor() {
        return loops.get(0);
    }

    /**
     * Makes listeners for a bootstrap that has {@link #acceptor} and this group. Their connections get their pipelines
     * from {@code setUp}, and reach the bootstrap only through {@link Connection#giveToBootstrap}.
     */
    public ChannelFactory<ServerChannel> listeners(Consumer<Connection> setUp) {
        return () -> new Listener(loops.get(0), loops.subList(1, loops.size()), setUp);
    }

    /** The bootstrap gets connections that have their loop already. */
    @Override
    public ChannelFuture register(Channel channel) {
        return channel.isRegistered() ? channel.newSucceededFuture() : super.register(channel);
    }

    @Override
    public long handedNanos() {
        long nowNanos = clock.getAsLong();
        long leastNanos = nowNanos;
        for (Loop loop : loops) {
            leastNanos = Math.min(leastNanos, loop.handedNanos());
            loop.pollSoon(nowNanos);
        }
        return handedNanos.accumulateAndGet(leastNanos - allowance.nanos(), Math::max);
    }

    /** The clock of arrivals. */
    public long nanos() {
        return clock.getAsLong();
    }

    /** Has every loop poll, by which it can tell a quiet spell from a pause. */
    public void pollAll() {
        loops.forEach(Loop::pollNow);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
        return new Loop(this, executor, handlers, (LongSupplier) args[0], (Allowance) args[1]);
    }
}
