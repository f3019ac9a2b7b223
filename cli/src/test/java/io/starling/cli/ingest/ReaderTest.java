package io.starling.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader and its survey, with brokers and a consumer that do what the test says. */
@Timeout(60)
class ReaderTest {
    private static final TopicPartition KEPT = new TopicPartition("fixes", 0);
    private static final TopicPartition GIVEN_UP = new TopicPartition("fixes", 1);
    private static final Destination HERE = new Destination("cluster", "default", 0);

    private Set<TopicPartition> existing = Set.of(KEPT, GIVEN_UP);
    private Set<TopicPartition> atTheLeader = existing;
    private final Widths widths = Widths.of(new Brokers().layout());
    private final OneLeader leader = new OneLeader(existing);
    private int questions;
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
            new Brokers(),
            "group",
            OffsetSpec.earliest(),
            lag,
            new StoredOffsets(new Brokers(), bookmarks, HERE),
            new HashMap<>());

    @AfterEach
    void closeLinks() {
        leader.close();
    }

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
    void aRecordThatCameAfterAGrowthIsNotGivenOutThoughOnlyItsLeaderKnowsYet() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = placed(consumer);
        consumer.addRecord(record(0));
        reader.onDone(reader.poll(Duration.ZERO).nextOffsets());

        atTheLeader = Set.of(KEPT, GIVEN_UP, new TopicPartition("fixes", 2));
        consumer.addRecord(record(1));

        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isInstanceOf(Widths.Outgrown.class);
        assertThat(consumer.committed(Set.of(KEPT)).get(KEPT).offset()).isEqualTo(1);
    }

    @Test
    void withoutTheWordARecordThatWasSentForFewerPartitionsIsNotGivenOut() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = placedWithoutTheWord(consumer, 0);
        consumer.addRecord(removal(KEPT, 1));

        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isInstanceOf(Widths.Outgrown.class);
        assertThat(consumer.committed(Set.of(KEPT)).get(KEPT).offset()).isZero();
    }

    /** The earlier one lies behind bad records, in a partition that the consumer has not fetched or does not own. */
    @ParameterizedTest(name = "its first check ended at {0}")
    @ValueSource(longs = {0, 9})
    void norIsALaterOneOfItsObjectThatIsFetchedFirst(long checkedBeforeTheLogWasCutShort) throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = placedWithoutTheWord(consumer, checkedBeforeTheLogWasCutShort);
        for (int bad = 0; bad < 3; bad++) {
            leader.append(KEPT, new byte[1], new byte[1]);
        }
        removal(KEPT, 1);
        consumer.addRecord(removal(GIVEN_UP, 2));

        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isInstanceOf(Widths.Outgrown.class);
        assertThat(consumer.committed(Set.of(GIVEN_UP)).get(GIVEN_UP).offset()).isZero();
    }

    @Test
    void norIfOnlyItsLeaderHasTheEarlierOneYet() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = placedWithoutTheWord(consumer, 0);
        removal(KEPT, 1);
        leader.unreplicated.put(KEPT, 3);
        consumer.addRecord(removal(GIVEN_UP, 2));

        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isInstanceOf(Widths.Outgrown.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutTheWordARecordInItsPlaceWaitsOnlyForKeysThatCannotBeRead(boolean anotherIsOffline) throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = placedWithoutTheWord(consumer, 0);
        leader.offline.addAll(anotherIsOffline ? Set.of(KEPT) : Set.of());
        consumer.addRecord(removal(GIVEN_UP, 1));

        assertThat(reader.poll(Duration.ZERO).records()).hasSize(anotherIsOffline ? 0 : 1);
    }

    @Test
    void aGrowthStopsAReaderThatGetsNoRecord() throws Exception {
        var reader = readerOf(new MockConsumer<>("none"));
        reader.subscribe(List.of("fixes"), patience -> true);
        existing = Set.of(KEPT, GIVEN_UP, new TopicPartition("fixes", 2));

        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isInstanceOf(Widths.Outgrown.class);
    }

    @Test
    void theLeaderIsAskedOnceForABacklogAndAgainForWhatComesLater() throws Exception {
        var consumer = new MockConsumer<byte[], byte[]>("none");
        var reader = placed(consumer);
        lag.onEnds(Map.of(KEPT, new ListOffsetsResultInfo(3, -1, Optional.empty())), 0, 0);

        for (int offset = 0; offset < 4; offset++) {
            consumer.addRecord(record(offset));
            assertThat(reader.poll(Duration.ZERO).records()).hasSize(1);
            assertThat(questions).isEqualTo(offset < 3 ? 1 : 2);
        }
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
            lag.onEnds(Map.of(GIVEN_UP, new ListOffsetsResultInfo(5, -1, Optional.empty())), 0, 0);
            committed.put(GIVEN_UP, new OffsetAndMetadata(5, "topic-id:1 into:cluster/staging@7"));
            survey.askCommits();

            assertThat(lag.newestEnd(GIVEN_UP)).as("an end that is not reached").isEqualTo(5);
            assertThatThrownBy(survey::checkDestination).hasMessageContaining("into cluster/staging@7");
        }
    }

    private static ConsumerRecord<byte[], byte[]> record(long offset) {
        return new ConsumerRecord<>("fixes", KEPT.partition(), offset, null, new byte[1]);
    }

    /** All usual partitioners put this key into the second of two partitions. */
    private ConsumerRecord<byte[], byte[]> removal(TopicPartition partition, int seq) {
        String value = "{\"op\":\"remove\",\"id\":\"car-1\",\"seq\":" + seq + "}";
        return leader.append(partition, "car-1".getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private Reader placedWithoutTheWord(MockConsumer<byte[], byte[]> consumer, long checked) throws IOException {
        widths.unvouched().put("topic-id:1", new KeyPlaces(Map.of(KEPT, checked, GIVEN_UP, 0L)));
        return placed(consumer);
    }

    private Reader placed(MockConsumer<byte[], byte[]> consumer) throws IOException {
        var reader = readerOf(consumer);
        reader.subscribe(List.of("fixes"), patience -> true);
        consumer.rebalance(List.of(KEPT, GIVEN_UP));
        reader.poll(Duration.ZERO);
        return reader;
    }

    private Reader readerOf(MockConsumer<byte[], byte[]> consumer) throws IOException {
        return new Reader(
                consumer,
                List.of(),
                new Survey(Brokers::new, lag, HERE),
                partitions,
                new Holes(null),
                bookmarks,
                widths,
                new GrowthCheck(
                        widths,
                        lag,
                        asked -> {
                            questions++;
                            return List.of(new Layout(Map.of("fixes", "topic-id:1"), atTheLeader));
                        },
                        new KeyScout(leader, leader.leaders, new Brokers(), widths)));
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
