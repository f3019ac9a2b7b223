package io.starling.client.internal.transport;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.CallHeaders;
import io.starling.api.WriteHeaders;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, and is their only source of time, chance and connections. Whatever it owns is touched by no other
 * thread. Tests replace it with one that has neither a thread nor sockets.
 */
public abstract class Loop {
    public static final System.Logger LOG = System.getLogger("io.starling.client.StarlingClient");
    public static final long MILLI = 1_000_000;
    public static final long TICK_NANOS = 10 * MILLI;

    /** A gap between ticks this long means that this process stood still, and so could hear nobody. */
    private static final long STALL_NANOS = 200 * MILLI;

    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    public interface Factory {
        Loop make(String name, Settings settings);
    }

    /** The cluster that its calls name. Any thread may set it. */
    public volatile String clusterId = "";

    /** Hears that one of its tasks broke off for lack of heap or stack, and so may have left anything half done. Set it before the first. */
    public Consumer<VirtualMachineError> onBroken = Loop::onCallbackFailed;

    private final @Nullable String token;
    private final String name;
    private final String space;
    private final long spaceMade;
    private final boolean live;
    private long tickedNanos;
    private long awakeSinceNanos;
    private long awakeNanos;
    private long dueNanos = Long.MAX_VALUE;
    private long lateNanos;

    protected Loop(Settings settings) {
        this.token = settings.token;
        this.name = settings.name;
        this.space = settings.space;
        spaceMade = settings.spaceMade;
        this.live = settings.live;
    }

    /** Nanoseconds since this loop was made. Any thread may ask. */
    public abstract long now();

    /** Any thread may call. Returns false if the loop has shut down. */
    public abstract boolean schedule(long delayNanos, Runnable task);

    /** Makes a channel whose callbacks run on this loop. It connects at its first call. */
    public abstract ManagedChannel channelTo(String address);

    /** Finds a server's {@link Addresses}, and later gives them on this loop, or none and the reason. */
    public abstract void lookUp(String server, BiConsumer<List<String>, Status> whenDone);

    /** Any thread may ask, for its own use. */
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    public Deadline deadlineAfter(long nanos) {
        return Deadline.after(nanos, TimeUnit.NANOSECONDS);
    }

    /** Has the caller wait for a latch that this loop opens, unless that would hold up a loop. */
    public void await(CountDownLatch latch, Duration atMost) {}

    /** Runs the last task, and then takes no more. */
    public abstract void shutDown(Runnable last);

    public abstract void awaitEnd();

    /** Runs a user's callback, whose failure, of any kind, must not break the state machine that calls it. */
    public static void guarded(Runnable callback) {
        try {
            callback.run();
        } catch (Throwable e) {
            onCallbackFailed(e);
        }
    }

    /** Runs the client's own code. */
    protected final void run(Runnable task) {
        try {
            task.run();
        } catch (VirtualMachineError e) {
            onBroken.accept(e);
        }
    }

    public static void onCallbackFailed(Throwable failure) {
        LOG.log(Level.ERROR, "A callback failed", failure);
    }

    public final boolean execute(Runnable task) {
        return schedule(0, task);
    }

    /** Runs the tick until the loop shuts down. */
    public final void startTicking(long periodNanos, Runnable tick) {
        schedule(periodNanos, () -> {
            long now = now();
            if (now - tickedNanos > periodNanos + STALL_NANOS) {
                awakeSinceNanos = now;
            }
            dueNanos = now + periodNanos;
            lateNanos = tickedNanos == 0 ? 0 : now - tickedNanos - periodNanos;
            awakeNanos += Math.min(now - tickedNanos, 2 * periodNanos);
            tickedNanos = now;
            guarded(() -> run(tick));
            startTicking(periodNanos, tick);
        });
    }

    /** The time since an event, leaving out what passed before this process last stood still. */
    public final long awakeNanosSince(long thenNanos) {
        return tickedNanos - Math.max(thenNanos, awakeSinceNanos);
    }

    /** About how long a reply may have waited for this loop. */
    public final long lateNanos() {
        return Math.max(0, Math.max(lateNanos, now() - dueNanos));
    }

    /** A clock that moves only at ticks, and slowly while they are late. So the sockets are read many times per 100 ms. */
    public final long awakeNanos() {
        return awakeNanos;
    }

    public final Metadata headers() {
        var headers = new Metadata();
        if (token != null) {
            headers.put(AUTHORIZATION, "Bearer " + token);
        }
        if (!clusterId.isEmpty()) {
            headers.put(CallHeaders.CLUSTER, clusterId);
        }
        if (!name.isEmpty()) {
            headers.put(CallHeaders.CLIENT, name);
        }
        if (!space.isEmpty()) {
            headers.put(CallHeaders.SPACE, space);
        }
        if (spaceMade != 0) {
            headers.put(CallHeaders.SPACE_MADE, Long.toString(spaceMade));
        }
        if (!live) {
            headers.put(WriteHeaders.LIVE, "false");
        }
        return headers;
    }
}
