package io.starling.cli.ingest;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.cli.ingest.Topics.Layout;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a {@link Lag} told of the ends and the group's commits, and keeps the topics' layout recent. It has threads of
 * its own, which no wait for the cluster holds up.
 */
final class Survey implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger(Survey.class.getName());

    private static final long ENDS_EVERY_MS = 50;
    private static final long LAYOUT_EVERY_MS = 100;
    private static final long COMMITS_EVERY_MS = 200;

    /** No topic is deleted, made again, filled and fetched from within this time and a round trip. */
    private static final long LAYOUT_HOLDS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MOST_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Known(Layout layout, long askedNanos, long untilNanos) {}

    // A connection carries one question at a time, so with distant brokers they would hold each other up.
    private final Topics forEnds;
    private final Topics forLayout;
    private final Topics forCommits;

    private final Lag lag;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            3,
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("survey-%d")
                    .build());
    private volatile Known known = new Known(new Layout(Map.of(), Set.of()), System.nanoTime(), System.nanoTime());

    Survey(KafkaOptions kafka, Lag lag) throws IOException {
        this.lag = lag;
        forEnds = kafka.topics();
        forLayout = kafka.topics();
        forCommits = kafka.topics();
    }

    void start() {
        repeat(this::askEnds, ENDS_EVERY_MS);
        repeat(this::askLayout, LAYOUT_EVERY_MS);
        repeat(this::askCommits, COMMITS_EVERY_MS);
    }

    /** One that holds for the records that were just fetched. It waits only if the brokers are slower than of late. */
    Layout layout() {
        Known last = known;
        return System.nanoTime() - last.untilNanos < 0 ? last.layout : askLayout();
    }

    Layout askLayout() {
        long askedNanos = System.nanoTime();
        Layout layout = forLayout.layout();
        long now = System.nanoTime();
        synchronized (this) {
            if (askedNanos - known.askedNanos >= 0) {
                long tripNanos = Math.min(now - askedNanos, MOST_TRIP_NANOS);
                known = new Known(layout, askedNanos, askedNanos + 2 * tripNanos + LAYOUT_HOLDS_NANOS);
                lag.track(layout.partitions(), now);
            }
            return known.layout;
        }
    }

    @Override
    public void close() {
        threads.shutdown();
        List.of(forEnds, forLayout, forCommits).forEach(Topics::close);
    }

    private void askEnds() {
        long askedNanos = System.nanoTime();
        lag.onEnds(forEnds.offsets(known.layout.partitions(), OffsetSpec.latest()), askedNanos);
    }

    private void askCommits() {
        if (!lag.areAllOwn()) {
            Map<TopicPartition, Long> committed = new HashMap<>();
            forCommits.committed().forEach((partition, offset) -> {
                if (offset != null && !known.layout.isOfAnotherTopic(partition, offset)) {
                    committed.put(partition, offset.offset());
                }
            });
            lag.onCommitted(committed);
        }
    }

    private void repeat(Runnable question, long everyMs) {
        Runnable guarded = () -> {
            long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(everyMs);
            try {
                question.run();
            } catch (KafkaException failure) {
                LOG.log(Level.FINE, "The brokers did not say how far behind this is", failure);
            }
            Uninterruptibles.sleepUninterruptibly(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        };
        var unused = threads.scheduleWithFixedDelay(guarded, 0, 1, TimeUnit.MILLISECONDS);
    }
}
