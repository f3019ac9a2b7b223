package io.starling.cli.ingest;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.starling.cli.ingest.Topics.Layout;
import java.util.HashMap;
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

/** Keeps a {@link Lag} told of the ends and the group's commits, on threads that no wait for the cluster holds up. */
final class Survey implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger(Survey.class.getName());

    private static final long ENDS_EVERY_MS = 50;
    private static final long COMMITS_EVERY_MS = 200;

    private final Topics topics;
    private final Lag lag;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            2,
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("survey-%d")
                    .build());
    private volatile Layout layout = new Layout(Map.of(), Set.of());

    Survey(Topics topics, Lag lag) {
        this.topics = topics;
        this.lag = lag;
        repeat(this::askEnds, ENDS_EVERY_MS);
        repeat(this::askCommits, COMMITS_EVERY_MS);
    }

    void onLayout(Layout layout) {
        this.layout = layout;
        lag.track(layout.partitions(), System.nanoTime());
    }

    @Override
    public void close() {
        threads.shutdown();
    }

    private void askEnds() {
        long askedNanos = System.nanoTime();
        lag.onEnds(topics.offsets(layout.partitions(), OffsetSpec.latest()), askedNanos);
    }

    private void askCommits() {
        if (!lag.areAllOwn()) {
            Map<TopicPartition, Long> committed = new HashMap<>();
            topics.committed().forEach((partition, offset) -> {
                if (offset != null && !layout.isOfAnotherTopic(partition, offset)) {
                    committed.put(partition, offset.offset());
                }
            });
            lag.onCommitted(committed);
        }
    }

    private void repeat(Runnable question, long everyMs) {
        Runnable guarded = () -> {
            try {
                question.run();
            } catch (KafkaException failure) {
                LOG.log(Level.FINE, "The brokers did not say how far behind this is", failure);
            }
        };
        var unused = threads.scheduleWithFixedDelay(guarded, 0, everyMs, TimeUnit.MILLISECONDS);
    }
}
