package io.starling.cli.ingest;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.starling.cli.ingest.Topics.Layout;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Lag} told of the partitions and the group's commits, and keeps the topics' layout recent. It has threads of
 * its own, which no wait for the cluster holds up.
 */
final class Survey implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger(Survey.class.getName());

    private static final long LAYOUT_EVERY_MS = 100;
    private static final long COMMITS_EVERY_MS = 200;

    /** No topic is deleted, made again, filled and fetched from within this time and a round trip. */
    private static final long LAYOUT_HOLDS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MOST_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Known(Layout layout, long askedNanos, long untilNanos) {}

    // A connection carries one question at a time, so with distant brokers they would hold each other up.
    private final Topics forLayout;
    private final Topics forCommits;

    private final Lag lag;
    private final Destination destination;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            2,
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("survey-%d")
                    .build());
    private volatile Known known = new Known(new Layout(Map.of(), Set.of()), System.nanoTime(), System.nanoTime());
    private @Nullable Map<TopicPartition, OffsetAndMetadata> lastCommits;
    private volatile @Nullable Gap shared;

    Survey(Topics.Source brokers, Lag lag, Destination destination) throws IOException {
        this.destination = destination;
        this.lag = lag;
        forLayout = brokers.open();
        forCommits = brokers.open();
    }

    void start() {
        repeat(this::askLayout, every(LAYOUT_EVERY_MS));
        repeat(this::askCommits, every(COMMITS_EVERY_MS));
    }

    /** One that holds for the records that were just fetched. It waits only if the brokers are slower than of late. */
    Layout layout() {
        Known last = known;
        return System.nanoTime() - last.untilNanos < 0 ? last.layout : askLayout();
    }

    /** Throws if a process of the group has been seen to read into another space. */
    void checkDestination() {
        if (shared != null) {
            throw shared;
        }
    }

    Layout askLayout() {
        long askedNanos = System.nanoTime();
        Layout layout = forLayout.layout();
        long now = System.nanoTime();
        synchronized (this) {
            if (askedNanos - known.askedNanos >= 0) {
                long tripNanos = Math.min(now - askedNanos, MOST_TRIP_NANOS);
                known = new Known(layout, askedNanos, askedNanos + 2 * tripNanos + LAYOUT_HOLDS_NANOS);
                lag.track(layout.partitions(), askedNanos);
            }
            return known.layout;
        }
    }

    @Override
    public void close() {
        threads.shutdown();
        List.of(forLayout, forCommits).forEach(Topics::close);
    }

    void askCommits() {
        if (!lag.areAllOwn()) {
            Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
            Map<TopicPartition, OffsetAndMetadata> all = forCommits.committed();
            all.forEach((partition, offset) -> {
                if (offset == null || known.layout.isOfAnotherTopic(partition, offset)) {
                    return;
                }
                if (!destination.isForeign(offset)) {
                    committed.put(partition, offset);
                    Partitions.epochOf(offset).ifPresent(epoch -> lag.onReplicated(partition, offset.offset(), epoch));
                } else if (lastCommits != null && !offset.equals(lastCommits.get(partition))) {
                    shared = destination.refusal(partition, offset);
                }
            });
            lastCommits = all;
            lag.onCommitted(committed);
        }
    }

    /** One that warms up saves no turns for a burst, as a plain one would. */
    private static RateLimiter every(long millis) {
        return RateLimiter.create(1000.0 / millis, Duration.ofMillis(1));
    }

    private void repeat(Runnable question, RateLimiter pace) {
        Runnable guarded = () -> {
            pace.acquire();
            try {
                question.run();
            } catch (KafkaException failure) {
                LOG.log(Level.FINE, "The brokers did not say how far behind this is", failure);
            }
        };
        var unused = threads.scheduleWithFixedDelay(guarded, 0, 1, TimeUnit.MILLISECONDS);
    }
}
