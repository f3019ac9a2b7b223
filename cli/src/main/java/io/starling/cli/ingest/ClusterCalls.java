package io.starling.cli.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.starling.client.StarlingException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.logging.Logger;

/** Makes calls to the cluster with the patience that records get. */
public final class ClusterCalls {
    public static final Duration RETRY_FOR = Duration.ofMinutes(4);

    private static final Logger LOG = Logger.getLogger(ClusterCalls.class.getName());
    private static final Set<Status.Code> PASSING = Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

    private final BooleanSupplier stopped;

    public ClusterCalls(BooleanSupplier stopped) {
        this.stopped = stopped;
    }

    /** Repeats the call while the cluster is away, until that patience is over or the process is stopped. */
    public <T> T await(Supplier<CompletableFuture<T>> call) {
        long deadline = System.nanoTime() + RETRY_FOR.toNanos();
        while (true) {
            try {
                return call.get().join();
            } catch (CompletionException wrapped) {
                StarlingException failure = passing(wrapped);
                if (stopped.getAsBoolean() || System.nanoTime() - deadline >= 0) {
                    throw failure;
                }
                LOG.warning("Waiting for the cluster: " + failure.getMessage());
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
    }

    /** Returns the cause if a later call may succeed, and else throws it. */
    static StarlingException passing(CompletionException wrapped) {
        if (!(wrapped.getCause() instanceof StarlingException failure)) {
            throw wrapped;
        }
        if (!PASSING.contains(failure.code())) {
            throw failure;
        }
        return failure;
    }
}
