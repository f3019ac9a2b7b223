package io.starling.client;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Runs one of the real client's loops in a simulated world. It is in this package because a client's settings are not public. */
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

    private WorldLoop(Settings settings, World world, Function<String, ManagedChannel> channels) {
        super(settings);
        this.world = world;
        this.channels = channels;
        random = world.random().split();
        originNanos = world.nanos();
    }

    /** The client lasts as long as the world. Nothing may wait for it, since the world has only one thread. */
    public static StarlingClient connect(
            ClientOptions options, World world, Function<String, ManagedChannel> channels) {
        options.loops = (name, settings) -> new WorldLoop(settings, world, channels);
        return StarlingClient.connect(options.executor(Runnable::run).maxPendingBytes(Integer.MAX_VALUE));
    }

    @Override
    public long now() {
        return world.nanos() - originNanos;
    }

    @Override
    public boolean schedule(long delayNanos, Runnable task) {
        world.after(delayNanos, task);
        return true;
    }

    @Override
    public void lookUp(String server, BiConsumer<List<String>, Status> whenDone) {
        execute(() -> whenDone.accept(List.of(server), Status.OK));
    }

    @Override
    public ManagedChannel channelTo(String gateway) {
        return channels.apply(gateway);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Deadline deadlineAfter(long nanos) {
        return Deadline.after(nanos, TimeUnit.NANOSECONDS, ticker);
    }

    @Override
    public void shutDown(Runnable last) {
        throw new UnsupportedOperationException("A simulated client is never closed");
    }

    @Override
    public void awaitEnd() {}
}
