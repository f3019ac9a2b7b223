package io.starling.cli.ingest;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.SourceStatus;
import io.starling.client.SourceLag;
import io.starling.client.StarlingClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes results wait for the topics. A source outlives its process, so a new one is registered only once Kafka has let
 * this process read in its group. Until then it is behind without a name, and a wrong command leaves nothing to retire.
 */
final class Vouching implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Map<String, String> sourceByTopic;

    /** Those of the group's other kind of run, if they are registered. This run reports to them too, but never ends them. */
    private final Map<String, String> borrowed;

    private final Lag lag;
    private final StarlingClient client;
    private final ClusterCalls calls;
    private volatile Map<String, String> reported;
    private @Nullable StarlingClient unnamed;
    private int pausesLeft = 100;

    /** @param sayBehind connects a client that is behind until it is closed */
    Vouching(
            Map<String, String> sourceByTopic,
            Map<String, String> otherByTopic,
            Lag lag,
            StarlingClient client,
            ClusterCalls calls,
            Supplier<StarlingClient> sayBehind) {
        this.sourceByTopic = sourceByTopic;
        this.lag = lag;
        this.client = client;
        this.calls = calls;
        List<String> registered = registered();
        reported = Map.copyOf(Maps.filterValues(sourceByTopic, registered::contains));
        borrowed = Map.copyOf(Maps.filterValues(otherByTopic, registered::contains));
        unnamed = reported.equals(sourceByTopic) ? null : sayBehind.get();
        client.sources().report(this::lags);
    }

    /** Comes after each poll. */
    void review() {
        if (unnamed != null && lag.hasJoined()) {
            register();
        }
    }

    /** It waits once for the registration, so that a stop at the first record leaves a source. */
    void register() {
        reported = sourceByTopic;
        for (; !registered().containsAll(reported.values()); pausesLeft--) {
            if (pausesLeft == 0) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        closeUnnamed();
    }

    void end() {
        reported.values().forEach(source -> calls.await(() -> client.sources().end(source)));
        reported = Map.of();
    }

    @Override
    public void close() {
        closeUnnamed();
        for (String source : Iterables.concat(reported.values(), borrowed.values())) {
            System.err.printf(
                    "Results are stale while no process reads this topic. If none is to, run"
                            + " `starling sources --retire %s`.%n",
                    source);
        }
    }

    private List<String> registered() {
        return calls.await(client::status).getSourcesList().stream()
                .map(SourceStatus::getName)
                .toList();
    }

    private List<SourceLag> lags() {
        return Stream.concat(reported.entrySet().stream(), borrowed.entrySet().stream())
                .flatMap(each -> lag.of(each.getKey(), each.getValue(), System.nanoTime()).stream())
                .toList();
    }

    private void closeUnnamed() {
        if (unnamed != null) {
            unnamed.close();
            unnamed = null;
        }
    }
}
