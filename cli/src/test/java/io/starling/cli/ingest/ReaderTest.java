package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The reader and its survey, with brokers and a consumer that do what the test says. */
@Timeout(60)
class ReaderTest {
    private static final TopicPartition KEPT = new TopicPartition("fixes", 0);
    private static final TopicPartition GIVEN_UP = new TopicPartition("fixes", 1);

    private final Lag lag = new Lag();

    @Test
    void aRevokedPartitionIsNotTakenBackThoughTheConsumerStillListsIt() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var partitions = new Partitions(new Brokers(), "group", OffsetSpec.earliest(), lag);
        var growth = new Growth(null, all -> Maps.toMap(all, any -> 0L), partitions, null, () -> 0);
        var reader = new Reader(
                consumer, List.of(), new Survey(Brokers::new, lag), partitions, new Holes(null, lag), growth);
        reader.subscribe(List.of("fixes"), () -> {});
        consumer.rebalance(List.of(KEPT, GIVEN_UP));
        reader.poll(Duration.ZERO);
        assertThat(partitions.done()).containsOnlyKeys(KEPT, GIVEN_UP);

        reader.onPartitionsRevoked(List.of(GIVEN_UP));
        reader.poll(Duration.ZERO);

        assertThat(partitions.done()).containsOnlyKeys(KEPT);
    }

    private static final class Brokers extends Topics {
        Brokers() {
            super(null, List.of("fixes"), "group", IsolationLevel.READ_COMMITTED);
        }

        @Override
        Layout layout() {
            return new Layout(Map.of("fixes", "topic-id:1"), Set.of(KEPT, GIVEN_UP));
        }

        @Override
        Map<TopicPartition, Long> offsets(Set<TopicPartition> partitions, OffsetSpec which) {
            return new HashMap<>(Maps.asMap(partitions, partition -> 0L));
        }

        @Override
        Map<TopicPartition, OffsetAndMetadata> committed() {
            return Map.of();
        }

        @Override
        public void close() {}
    }
}
