package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Bookmarks.Bookmark;
import io.starling.cli.ingest.Topics.Layout;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The reader and its survey, with brokers and a consumer that do what the test says. */
@Timeout(60)
class ReaderTest {
    private static final TopicPartition KEPT = new TopicPartition("fixes", 0);
    private static final TopicPartition GIVEN_UP = new TopicPartition("fixes", 1);
    private static final Destination HERE = new Destination("cluster", "default", 0);

    private Set<TopicPartition> existing = Set.of(KEPT, GIVEN_UP);
    private final Lag lag = new Lag();
    private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
    private final Bookmarks bookmarks = new Bookmarks(null, null, null) {
        @Override
        Map<TopicPartition, Bookmark> recall(String topic) {
            return Map.of();
        }

        @Override
        void save(Map<TopicPartition, Bookmark> present) {}
    };
    private final Partitions partitions = new Partitions(
            new Brokers(), "group", OffsetSpec.earliest(), lag, new StoredOffsets(new Brokers(), bookmarks, HERE));

    @Test
    void aRevokedPartitionIsNotTakenBackThoughTheConsumerStillListsIt() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = readerOf(consumer);
        reader.subscribe(List.of("fixes"), patience -> true);
        consumer.rebalance(List.of(KEPT, GIVEN_UP));
        reader.poll(Duration.ZERO);
        assertThat(partitions.done()).containsOnlyKeys(KEPT, GIVEN_UP);

        reader.onPartitionsRevoked(List.of(GIVEN_UP));
        reader.poll(Duration.ZERO);

        assertThat(partitions.done()).containsOnlyKeys(KEPT);
    }

    @Test
    void revokedPartitionsLeaveTheirShareOfTheRoomToTheOthers() throws Exception {
        List<TopicPartition> all = IntStream.range(0, 64)
                .mapToObj(each -> new TopicPartition("fixes", each))
                .toList();
        existing = Set.copyOf(all);
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = readerOf(consumer);
        reader.subscribe(List.of("fixes"), patience -> true);
        consumer.rebalance(all);
        reader.poll(Duration.ZERO);
        reader.onPartitionsRevoked(all.subList(2, all.size()));
        consumer.addRecord(record(0, 0, (int) TimeOrder.MOST_BYTES));
        assertThat(reader.poll(Duration.ZERO).records()).isEmpty();

        for (int offset = 0; offset < 4; offset++) {
            consumer.addRecord(record(1, offset, 1 << 20));
        }
        reader.poll(Duration.ZERO);

        assertThat(consumer.position(all.get(1))).isEqualTo(4);
    }

    @Test
    void aConsumerThatCannotReachItsCoordinatorIsLeftWithoutAnError() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none") {
            @Override
            public synchronized void close(CloseOptions options) {
                throw new KafkaException("Failed to close kafka consumer", new TimeoutException());
            }
        };

        assertThatNoException().isThrownBy(readerOf(consumer)::close);
    }

    @Test
    void aCommitForAnotherSpaceCountsForNothingAndStopsTheReader() throws Exception {
        try (var survey = new Survey(Brokers::new, lag, HERE)) {
            survey.askLayout();
            survey.askCommits();
            committed.put(GIVEN_UP, new OffsetAndMetadata(5, "topic-id:1 into:cluster/staging@7"));
            survey.askCommits();

            assertThat(lag.progressOf("fixes").get(GIVEN_UP).done().offset()).isZero();
            assertThatThrownBy(survey::checkDestination).hasMessageContaining("into cluster/staging@7");
        }
    }

    private static ConsumerRecord<byte[], byte[]> record(int partition, long offset, int bytes) {
        return new ConsumerRecord<>(
                "fixes",
                partition,
                offset,
                0,
                TimestampType.CREATE_TIME,
                0,
                bytes,
                null,
                new byte[1],
                new RecordHeaders(),
                Optional.empty());
    }

    private Reader readerOf(MockConsumer<byte[], byte[]> consumer) throws IOException {
        return new Reader(
                consumer,
                List.of(),
                new Survey(Brokers::new, lag, HERE),
                partitions,
                new Holes(null),
                bookmarks,
                new TimeOrder(lag));
    }

    private final class Brokers extends Topics {
        Brokers() {
            super(null, List.of("fixes"), "group", IsolationLevel.READ_COMMITTED);
        }

        @Override
        Layout layout() {
            return new Layout(Map.of("fixes", "topic-id:1"), existing);
        }

        @Override
        Map<TopicPartition, Long> offsets(Set<TopicPartition> partitions, OffsetSpec which) {
            return new HashMap<>(Maps.asMap(partitions, partition -> 0L));
        }

        @Override
        Map<TopicPartition, OffsetAndMetadata> committed() {
            return Map.copyOf(committed);
        }

        @Override
        public void close() {}
    }
}
