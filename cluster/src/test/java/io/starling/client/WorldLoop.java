package io.starling.client;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Runs one of the real client's loops in a simulated world. It is in this package because loops are not public. */
public final class WorldLoop extends Loop {
    private final World world;
    private final Function<String, ManagedChannel> channels;
    private final SplittableRandom random;
    private final long originNanos;
    private final Deadline.Ticker ticker = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return world.nanos();
        }
    };

    private WorldLoop(ClientOptions options, World world, Function<String, ManagedChannel> channels) {
        super(options);
        this.world = world;
        this.channels = channels;
        random = world.random().split();
        originNanos = world.nanos();
    }

    /** The client lasts as long as the world. Nothing may wait for it, since the world has only one thread. */
    public static StarlingClient connect(
            ClientOptions options, World world, Function<String, ManagedChannel> channels) {
        options.loops = (name, unused) -> new WorldLoop(options, world, channels);
        return StarlingClient.connect(options.executor(Runnable::run).maxPendingBytes(Integer.MAX_VALUE));
    }

    @Override
    long now() {
        return world.nanos() - originNanos;
    }

    @Override
    boolean schedule(long delayNanos, Runnable task) {
        world.after(delayNanos, task);
        return true;
    }

    @Override
    void lookUp(String server, BiConsumer<List<String>, Status> whenDone) {
        execute(() -> whenDone.accept(List.of(server), Status.OK));
    }

    @Override
    ManagedChannel channelTo(String gateway) {
        return channels.apply(gateway);
    }

    @Override
    RandomGenerator random() {
        return random;
    }

    @Override
    Deadline deadlineAfter(long nanos) {
        return Deadline.after(nanos, TimeUnit.NANOSECONDS, ticker);
    }

    @Override
    void shutDown(Runnable last) {
        throw new UnsupportedOperationException("A simulated client is never closed");
    }

    @Override
    void awaitEnd() {}
}
