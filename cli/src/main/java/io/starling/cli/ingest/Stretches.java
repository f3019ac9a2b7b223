package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads partitions between given offsets, outside the group. It passes over what Kafka has deleted, at which the
 * {@link Reader} stops later.
 */
final class Stretches {
    interface Consumers {
        Consumer<byte[], byte[]> open(PollBudget keys, PollBudget values, IsolationLevel isolation) throws IOException;
    }

    private static final Duration POLL = Duration.ofMillis(200);

    private final Consumers consumers;
    final LogEnds.Source logEnds;
    private final Runnable heed;

    /** @param heed runs before each poll, and throws if the reading must end */
    Stretches(Consumers consumers, LogEnds.Source logEnds, Runnable heed) {
        this.consumers = consumers;
        this.logEnds = logEnds;
        this.heed = heed;
    }

    void visit(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Long> ends,
            IsolationLevel isolation,
            java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> visitor)
            throws IOException {
        Map<TopicPartition, Long> open = new HashMap<>(
                Maps.filterEntries(ends, end -> Objects.requireNonNull(starts.get(end.getKey())) < end.getValue()));
        if (open.isEmpty()) {
            return;
        }
        var keys = new PollBudget();
        var values = new PollBudget();
        try (var consumer = consumers.open(keys, values, isolation)) {
            consumer.assign(Set.copyOf(open.keySet()));
            Maps.filterKeys(starts, open::containsKey).forEach(consumer::seek);
            while (!open.isEmpty()) {
                heed.run();
                keys.renew();
                values.renew();
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
                for (TopicPartition partition : records.partitions()) {
                    long end = open.getOrDefault(partition, 0L);
                    records.records(partition).stream()
                            .filter(record -> record.offset() < end)
                            .forEach(visitor);
                }
                if (records.isEmpty()) { // A log may have been cut short.
                    logEnds.of(Set.copyOf(open.keySet()))
                            .forEach((partition, end) -> open.merge(partition, end, Math::min));
                }
                List<TopicPartition> read =
                        List.copyOf(Maps.filterEntries(open, end -> consumer.position(end.getKey()) >= end.getValue())
                                .keySet());
                consumer.pause(read);
                read.forEach(open::remove);
            }
        }
    }
}
