package io.starling.client.internal.transport;

import io.starling.api.v1.StaleCause;
import io.starling.client.StreamProgress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The values of a {@code ClientOptions}, which says what each means. */
public final class Settings implements Cloneable {
    private static final AtomicBoolean ANY_STARTED = new AtomicBoolean();

    public List<String> servers = List.of();
    public boolean pinned;
    public boolean live = true;
    public boolean stopsAtFailure;
    public boolean tls;

    public @Nullable Path trustedCertificates;

    public @Nullable String token;
    public String name = "";
    public String space = "";
    public long spaceMade;

    public @Nullable String clusterId;

    public Duration timeout = Duration.ofSeconds(5);
    public Duration retryFor = Duration.ofSeconds(10);
    public Duration linger = Duration.ofMillis(3);
    public int maxPendingBytes = (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

    /** If 0, there are as many as are needed, up to the most. */
    public int watchThreads;

    public int mostWatchThreads = (Runtime.getRuntime().availableProcessors() + 1) / 2;
    public boolean concurrentListeners;
    public Executor executor = ForkJoinPool.commonPool();

    public @Nullable Consumer<StreamProgress> progressListener;

    public @Nullable BooleanSupplier behind;

    /** Whether this process has had a client, and so has loaded the code for connections. */
    public AtomicBoolean anyStarted = ANY_STARTED;

    /** Later changes of these leave it alone. */
    public Settings copy() {
        try {
            return (Settings) clone();
        } catch (CloneNotSupportedException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** Why a result is stale that lacks this client's own late writes. */
    public StaleCause ownCause() {
        return StaleCause.newBuilder().setCause("write").setSender(name).build();
    }
}
