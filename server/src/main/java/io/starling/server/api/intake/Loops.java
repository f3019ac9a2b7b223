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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The public port's event loops. The first accepts, and answers for a new connection until that one's own loop does, so
 * it is asked first. It keeps only a few connections. A crowd goes to the others, so that the kernel's queue of new
 * connections does not overflow.
 *
 * <p>A connection stays on its loop, and nobody knows at first how much it will bring. So even the first few are
 * spread, but only over half of the loops, since each loop that has one is woken several times in every round.
 * See journal 1000.
 */
public final class Loops extends MultiThreadIoEventLoopGroup implements Intake {
    public static final int FEW_CONNECTIONS = 32;

    private static final Comparator<Loop> BY_LOAD =
            Comparator.comparing(Loop::isBusy).thenComparingInt(Loop::connections);

    private final LongSupplier clock;
    private final CallerFiles files;
    private final List<Loop> loops = new ArrayList<>();
    private final AtomicLong handedNanos;
    private final Allowance allowance;
    private volatile Runnable onAccepted = () -> {};

    /** @param threads how many loops share the connections */
    public Loops(int threads, LongSupplier clock, CallerFiles files) {
        this(threads, clock, files, new Allowance(clock));
    }

    private Loops(int threads, LongSupplier clock, CallerFiles files, Allowance allowance) {
        super(threads + 1, new DefaultThreadFactory("public", true), NioIoHandler.newFactory(), clock, allowance);
        this.allowance = allowance;
        this.clock = clock;
        this.files = files;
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
     *
     * @param handshakes whether callers can send no request before the node has answered their first bytes
     * @param onCalled runs on the accepting loop before it takes some connections
     */
    public ChannelFactory<ServerChannel> listeners(boolean handshakes, Runnable onCalled, Consumer<Connection> setUp) {
        return () -> new Listener(
                loops.get(0), files, this::loopForNext, handshakes, onCalled, () -> onAccepted.run(), setUp);
    }

    private Loop loopForNext() {
        Loop first = loops.get(0);
        int threads = loops.size() - 1;
        boolean calm = first.connections() < FEW_CONNECTIONS
                && !first.isBusy()
                && loops.stream().noneMatch(Loop::isFlooded);
        return Collections.min(
                calm ? loops.subList(0, Math.max(1, threads / 2)) : loops.subList(1, loops.size()), BY_LOAD);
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
        for (int i = 0; i < loops.size(); i++) {
            Loop loop = loops.get(i);
            if (i == 0 || loop.connections() > 0) {
                leastNanos = Math.min(leastNanos, loop.handedNanos());
                loop.pollSoon(nowNanos);
            }
        }
        return handedNanos.accumulateAndGet(leastNanos - allowance.nanos(), Math::max);
    }

    @Override
    public long allowanceNanos() {
        return allowance.nanos();
    }

    @Override
    public void expectBeat(long nanos) {
        for (int i = 0; i < loops.size(); i++) {
            loops.get(i).expectBeat(nanos);
        }
    }

    @Override
    public boolean hasCallers() {
        return loops.stream().anyMatch(loop -> loop.connections() > 0);
    }

    @Override
    public void whenCalled(Runnable task) {
        onAccepted = task;
    }

    /** The clock of arrivals. */
    public long nanos() {
        return clock.getAsLong();
    }

    /** Has every loop poll, by which it can tell a quiet spell from a pause. */
    public void pollAll() {
        loops.stream()
                .filter(loop -> loop.equals(acceptor()) || loop.connections() > 0)
                .forEach(Loop::pollNow);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... args) {
        return new Loop(this, executor, handlers, (LongSupplier) args[0], (Allowance) args[1]);
    }
}
