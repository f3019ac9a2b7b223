package io.starling.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Bookmarks.Bookmark;
import io.starling.cli.ingest.Topics.Layout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a process does before it joins its group, in a topic that may have grown. All timestamps are random. */
@Timeout(60)
class SettlingTest {
    private static final int CARS = 40;
    private static final String ADVICE = "--partitions fixes=3";
    private static final Map<String, Integer> WORD = Map.of("fixes", 3);

    private final Random random = new Random(1);
    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
    private final Map<TopicPartition, Bookmark> saved = new HashMap<>();
    private final Map<String, List<Long>> applied = new HashMap<>();
    private final Brokers brokers = new Brokers();
    private final StoredOffsets stored = new StoredOffsets(
            brokers,
            new Bookmarks(null, null, null) {
                @Override
                Map<TopicPartition, Bookmark> recall(String topic) {
                    return saved;
                }
            },
            new Destination("cluster", "default", 0));
    private OffsetSpec reset = OffsetSpec.earliest();
    private Runnable beforePoll = () -> {};
    private long seq;

    SettlingTest() {
        growTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void aNewGroupReadsATopicThatNeverGrewWithoutAWord(Partitioner partitioner) throws IOException {
        growTo(3);
        report(partitioner, 3);

        assertThat(settle(Map.of()).byTopicId()).containsValue(3);
        assertThat(applied).isEmpty();
    }

    /** The added partition is still empty, and no key has moved yet. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewGroupSeesAProducerThatDoesNotKnowOfAnEarlierGrowth(boolean startsAtTheEnd) {
        reset = startsAtTheEnd ? OffsetSpec.latest() : reset;
        growTo(3);
        report(Partitioner.FNV1A, 2);

        assertThatThrownBy(() -> settle(Map.of())).hasMessageContaining(ADVICE);
    }

    @Test
    void aNewGroupSeesAGrowthFarBackInItsBacklog() {
        report(Partitioner.MURMUR2, 2);
        growTo(3);
        for (int round = 0; round < 2000; round++) {
            report(Partitioner.MURMUR2, 3);
        }

        assertThatThrownBy(() -> settle(Map.of())).hasMessageContaining(ADVICE);
    }

    @Test
    void aSlowProducerThatHadNoRecordsAtTheGroupsFirstStartIsSeenAtTheNext() throws IOException {
        growTo(3);
        join(settle(Map.of()), Set.copyOf(logs.keySet()));
        report(Partitioner.CRC32, 2);
        for (int round = 0; round < 50; round++) {
            report(Partitioner.CRC32, 3);
        }

        assertThatThrownBy(() -> settle(Map.of())).hasMessageContaining(ADVICE);
    }

    @Test
    void theWordEndsTheCheckOfKeys() throws IOException {
        growTo(3);
        join(settle(Map.of()), Set.copyOf(logs.keySet()));
        join(settle(WORD), Set.copyOf(logs.keySet()));
        report(Partitioner.CRC32, 2);

        assertThat(settle(Map.of()).unvouched()).isEmpty();
    }

    @Test
    void aNewGroupSeesThatAnObjectsRecordsWithoutKeysAreInSeveralPartitions() {
        logs.forEach((partition, log) -> log.add(new ConsumerRecord<>(
                "fixes", partition.partition(), 0, null, update("van", partition.partition() + 1))));

        assertThatThrownBy(() -> settle(Map.of())).hasMessageContaining("has no key");
    }

    @Test
    void recordsWithoutKeysMayLieWhereTheirIdsWould() throws IOException {
        report(Partitioner.CRC32, 2);
        logs.values()
                .forEach(log -> log.replaceAll(keyed ->
                        new ConsumerRecord<>("fixes", keyed.partition(), keyed.offset(), null, keyed.value())));

        assertThat(settle(Map.of()).byTopicId()).containsValue(2);
    }

    @Test
    void aBadRecordMayLieAnywhere() throws IOException {
        logs.forEach((partition, log) ->
                log.add(new ConsumerRecord<>("fixes", partition.partition(), 0, new byte[1], "hello".getBytes(UTF_8))));

        assertThat(settle(Map.of()).byTopicId()).containsValue(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatKnewFewerPartitionsNeedsTheWordThoughNoRecordShowsIt(boolean wasReset) throws IOException {
        join(settle(Map.of()), Set.copyOf(logs.keySet()));
        if (wasReset) {
            committed.replaceAll((partition, commit) -> new OffsetAndMetadata(commit.offset()));
        }
        growTo(3);

        assertThatThrownBy(() -> settle(Map.of())).hasMessageContaining(ADVICE);
        assertThatThrownBy(() -> settle(Map.of("fixes", 2))).hasMessageContaining(ADVICE);
    }

    @Test
    void theWordCannotBeGivenBeforeTheGrowth() {
        assertThatThrownBy(() -> settle(WORD)).hasMessageContaining("not the 3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onTheWordKeysThatWentBackAndForthApplyInOrder(boolean newGroup) throws IOException {
        if (!newGroup) {
            join(settle(Map.of()), Set.copyOf(logs.keySet()));
        }
        growUnderProducersThatDisagree();

        settle(WORD);

        assertThat(applied)
                .hasSize(CARS)
                .allSatisfy((car, seqs) -> assertThat(seqs)
                        .isEqualTo(LongStream.rangeClosed(1, seq).boxed().toList()));
    }

    @Test
    void theWordIsNeededUntilEveryPartitionHasPassedItOn() throws IOException {
        join(settle(Map.of()), Set.copyOf(logs.keySet()));
        growUnderProducersThatDisagree();

        join(settle(WORD), Set.of(partition(0), partition(2)));
        assertThatThrownBy(() -> settle(Map.of())).hasMessageContaining(ADVICE);
        join(settle(WORD), Set.of(partition(1)));

        applied.clear();
        settle(Map.of());
        settle(WORD);
        assertThat(applied).isEmpty();
    }

    @Test
    void aFurtherGrowthWhileItSortsVoidsTheWord() {
        growUnderProducersThatDisagree();
        beforePoll = () -> growTo(4);

        assertThatThrownBy(() -> settle(WORD)).isInstanceOf(Widths.Outgrown.class);
        assertThat(applied).isEmpty();
    }

    /** The hashes are published test values. */
    @ParameterizedTest
    @CsvSource({"CRC32, 123456789, 262", "FNV1A, foobar, 576", "FNV1A, b, 219", "MURMUR2, foobar, 166"})
    void keysAreWhereTheProducersPutThem(Partitioner partitioner, String key, int expected) {
        assertThat(partitioner.partitionOf(key.getBytes(UTF_8), 1000)).isEqualTo(expected);
    }

    private void growUnderProducersThatDisagree() {
        report(Partitioner.MURMUR2, 2);
        growTo(3);
        for (int round = 0; round < 50; round++) {
            report(Partitioner.MURMUR2, 2 + random.nextInt(2));
        }
    }

    private void growTo(int width) {
        for (int each = 0; each < width; each++) {
            logs.putIfAbsent(partition(each), new ArrayList<>());
        }
    }

    private void report(Partitioner partitioner, int width) {
        seq++;
        for (int car = 0; car < CARS; car++) {
            byte[] key = ("car-" + car).getBytes(UTF_8);
            byte[] value = update("car-" + car, seq);
            int number = partitioner.partitionOf(key, width);
            var log = logs.get(partition(number));
            log.add(new ConsumerRecord<>(
                    "fixes",
                    number,
                    log.size(),
                    1_700_000_000_000L + random.nextInt(),
                    TimestampType.CREATE_TIME,
                    key.length,
                    value.length,
                    key,
                    value,
                    new RecordHeaders(),
                    Optional.empty()));
        }
    }

    private static byte[] update(String id, long seq) {
        return ("{\"op\":\"update\",\"id\":\"" + id + "\",\"seq\":" + seq + ",\"lon\":1,\"lat\":1}").getBytes(UTF_8);
    }

    private Widths settle(Map<String, Integer> promised) throws IOException {
        var stretches =
                new Stretches((keys, values, isolation) -> new OneAtATime(), brokers::logEnds, () -> beforePoll.run());
        return new Settling(
                        brokers,
                        stored,
                        this::partitions,
                        stretches,
                        IsolationLevel.READ_COMMITTED,
                        writes -> writes.forEachRemaining(
                                write -> applied.computeIfAbsent(write.getId(), none -> new ArrayList<>())
                                        .add(write.getSeq())))
                .settle(promised);
    }

    private void join(Widths widths, Set<TopicPartition> own) {
        Partitions partitions = partitions();
        partitions.place(own, brokers.layout());
        committed.putAll(partitions.commits(widths));
        saved.putAll(partitions.toBookmarks());
    }

    private Partitions partitions() {
        return new Partitions(brokers, "group", reset, new Lag(), stored, new HashMap<>());
    }

    private static TopicPartition partition(int number) {
        return new TopicPartition("fixes", number);
    }

    /** Each poll has some records of one partition, chosen at random. */
    private final class OneAtATime extends MockConsumer<byte[], byte[]> {
        OneAtATime() {
            super("earliest");
        }

        @Override
        public synchronized ConsumerRecords<byte[], byte[]> poll(Duration patience) {
            TopicPartition next =
                    List.copyOf(assignment()).get(random.nextInt(assignment().size()));
            if (!paused().contains(next)) {
                logs.get(next).stream().skip(position(next)).limit(500).forEach(this::addRecord);
            }
            return super.poll(patience);
        }
    }

    private final class Brokers extends Topics {
        Brokers() {
            super(null, List.of("fixes"), "group", IsolationLevel.READ_COMMITTED);
        }

        @Override
        Layout layout() {
            return new Layout(Map.of("fixes", "topic-id:1"), Set.copyOf(logs.keySet()));
        }

        @Override
        Map<TopicPartition, Long> offsets(Set<TopicPartition> wanted, OffsetSpec which) {
            return new HashMap<>(
                    which instanceof OffsetSpec.EarliestSpec ? Maps.toMap(wanted, any -> 0L) : logEnds(wanted));
        }

        Map<TopicPartition, Long> logEnds(Set<TopicPartition> wanted) {
            return Maps.toMap(wanted, each -> (long) logs.get(each).size());
        }

        @Override
        Map<TopicPartition, ListOffsetsResultInfo> ends(Set<TopicPartition> wanted) {
            return Map.of();
        }

        @Override
        Map<TopicPartition, OffsetAndMetadata> committed() {
            return committed;
        }
    }
}
