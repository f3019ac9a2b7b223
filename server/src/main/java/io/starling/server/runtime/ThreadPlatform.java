package io.starling.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Envelope;
import io.starling.server.net.Mtu;
import io.starling.server.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a node's actors on event loops. */
@SuppressWarnings("FutureReturnValueIgnored") // Their tasks report their own failures.
public final class ThreadPlatform implements Platform, AutoCloseable {
    final Transport transport;
    final Function<String, Disk> diskOf;
    final Function<String, Meters> metersOf;
    final long incarnation = new SecureRandom().nextLong() | 1;

    final int cores;
    final CoreShares coreShares;

    /** Each job of a lane holds the read lock. */
    final ReadWriteLock diskWork = new ReentrantReadWriteLock();

    private final BiConsumer<String, Throwable> onFailure;
    private final NodeRoom room = HeapWatch.newRoom();
    private final ProcessUsage process = new ProcessUsage();
    private final Map<Integer, ActorLoop> loops = new ConcurrentHashMap<>();
    private final Map<Integer, ActorRunner> actors = new ConcurrentHashMap<>();
    private final List<CarrierLoop> carriers = new CopyOnWriteArrayList<>();
    private final Watchdog watchdog = new Watchdog(this::fail);
    private final ScheduledExecutorService watchdogThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watchdog", true));
    private volatile boolean stopped;

    /** The two functions and {@code onFailure} are given the actor's name. After a failure no actor runs again. */
    public ThreadPlatform(
            Transport transport,
            int cores,
            Function<String, Disk> diskOf,
            Function<String, Meters> metersOf,
            BiConsumer<String, Throwable> onFailure) {
        this.transport = transport;
        this.cores = cores;
        coreShares = new CoreShares(cores);
        this.diskOf = diskOf;
        this.metersOf = metersOf;
        this.onFailure = onFailure;
        long periodMillis = Watchdog.PERIOD.toMillis();
        watchdogThread.scheduleWithFixedDelay(watchdog::look, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    /** Reports a stuck thread as a failure. It watches the actors, and may be given the process's other loops. */
    public Watchdog watchdog() {
        return watchdog;
    }

    /** Lets other nodes reach the actors. */
    public void listen(InetSocketAddress address) throws IOException {
        transport.listen(address, loopOf(Address.AGENT));
    }

    @Override
    public <A extends Actor> A spawn(int slot, Function<Env, A> constructor) {
        ActorLoop loop = loopOf(slot);
        return loop.submit(() -> {
                    var runner = new ActorRunner(this, new Address(transport.node(), slot), loop);
                    ActorRunner former = actors.put(slot, runner);
                    if (former != null) {
                        loop.remove(former);
                    }
                    A actor = constructor.apply(new ActorEnv(this, runner));
                    runner.start(actor);
                    if (!loop.isOnlyThread()) {
                        watchdog.watchActor(runner::post, runner::ownThread);
                    }
                    return actor;
                })
                .syncUninterruptibly()
                .getNow();
    }

    @Override
    public Disk mapFolder() {
        return diskOf.apply("maps");
    }

    @Override
    public NodeRoom room() {
        return room;
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public int cores() {
        return cores;
    }

    /** A container has only a part of them. A local cluster says in the property how many its nodes share. */
    @Override
    public int machineCores() {
        return Integer.getInteger("starling.machine.cores", Math.max(cores, MachineCores.read(Path.of("/sys"))));
    }

    @Override
    public Optional<Uptime> uptime() {
        return MachineUptime.read(Path.of("/proc"));
    }

    @Override
    public int packetBytes() {
        return Mtu.bytes();
    }

    @Override
    public List<String> unreachable() {
        return transport.unreachable();
    }

    @Override
    public List<String> backlogged() {
        return transport.fullLinks.nodes(System.nanoTime());
    }

    @Override
    public Usage usage() {
        return new Usage(process.cpuMicros(), process.residentBytes(), transport.messagesSent());
    }

    /** Stops the actors where they are, as a crash would, and closes their sockets. */
    @Override
    public void close() {
        stopped = true;
        watchdogThread.shutdown();
        actors.values().forEach(ActorRunner::recall);
        actors.values().forEach(ActorRunner::awaitReturn);
        // The listener goes first, since it hands connections to the other loops.
        loopOf(Address.AGENT).shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        loops.values().forEach(loop -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
        loops.values().forEach(loop -> loop.terminationFuture().awaitUninterruptibly());
        carriers.forEach(loop -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
    }

    /** Follows {@link #close}, and returns once nothing writes to the disk any more. */
    @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
    public void awaitLanes() {
        diskWork.writeLock().lock();
        diskWork.writeLock().unlock();
    }

    private ActorLoop loopOf(int slot) {
        return loops.computeIfAbsent(Slots.loop(slot), first -> {
            var loop = new ActorLoop(this, first);
            watchdog.watchLoop(loop);
            return loop;
        });
    }

    CarrierLoop newCarrier() {
        var loop = new CarrierLoop();
        carriers.add(loop);
        watchdog.watchLoop(loop);
        return loop;
    }

    @Nullable
    ActorRunner actor(int slot) {
        return actors.get(slot);
    }

    /** Passes on a message that has reached a slot, if it is for other actors too. None may recycle it. */
    void spread(Address from, int slot, Envelope message, boolean waking) {
        for (int number = 1; number < Address.MOST_QUERY_ACTORS && Address.reachesAllQueries(slot, message); number++) {
            ActorRunner other = actors.get(Address.slotOfQueries(number));
            if (other == null) {
                return;
            }
            other.leave(from, message);
            if (waking) {
                other.wake();
            }
        }
    }

    boolean stopped() {
        return stopped;
    }

    void fail(String actor, Throwable failure) {
        if (!stopped) {
            stopped = true;
            onFailure.accept(actor, failure);
        }
    }
}
