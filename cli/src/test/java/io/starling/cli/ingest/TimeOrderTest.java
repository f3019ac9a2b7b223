package io.starling.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** A topic that has grown from one partition to two. */
class TimeOrderTest {
    private static final TopicPartition OLD = new TopicPartition("fixes", 0);
    private static final TopicPartition ADDED = new TopicPartition("fixes", 1);
    private static final long MINUTE = 60_000;

    private record Fix(String id, long seq, long time) {
        byte[] toJson() {
            return "{\"op\":\"update\",\"id\":\"%s\",\"seq\":%d,\"lon\":1,\"lat\":1}"
                    .formatted(id, seq)
                    .getBytes(UTF_8);
        }
    }

    private final List<ConsumerRecord<byte[], byte[]>> given = new ArrayList<>();
    private final Lag lag = new Lag();
    private final TimeOrder order = new TimeOrder(lag);
    private final Map<TopicPartition, Long> fetched = new HashMap<>(Map.of(OLD, 0L, ADDED, 0L));
    private final Map<TopicPartition, OffsetAndMetadata> done = new HashMap<>();
    private Growth growth = new Growth(1, List.of());
    private int valueBytes = 100;
    private long nowNanos;

    TimeOrderTest() {
        lag.track(fetched.keySet(), 0);
        fetched.keySet().forEach(partition -> done.put(partition, new OffsetAndMetadata(0)));
    }

    @Test
    void aRecordWaitsUntilEachOtherPartitionShowsALaterOneOrIsDone() {
        valueBytes = (int) TimeOrder.MOST_BYTES / 4;
        fetch(ADDED, 20, 40);
        assertThat(take()).isEmpty();
        fetch(OLD, 10, 30);
        assertThat(take()).containsExactly(10L, 20L, 30L);
        endsAt(OLD, 3);
        assertThat(take()).isEmpty();
        fetch(OLD, 35);
        assertThat(take()).containsExactly(35L);
        endsAt(ADDED, 2);
        assertThat(take()).containsExactly(40L);
    }

    @Test
    void aTimestampFromTheFutureWaitsForNoRecordThatCameAfterItsFetch() {
        fetch(OLD, Long.MAX_VALUE);
        endsAt(OLD, 1);
        endsAt(ADDED, 0);

        assertThat(take()).containsExactly(Long.MAX_VALUE);
    }

    @Test
    void processesKeepStepThroughTheirCommits() {
        done.remove(OLD);
        fetch(ADDED, 5000, 9000);
        endsAt(ADDED, 2);
        assertThat(take()).isEmpty();
        assertThat(order.inWords(ADDED, 0)).isEqualTo(" next-time:5000");

        lag.onCommitted(Map.of(OLD, new OffsetAndMetadata(7, " next-time:6000")));
        assertThat(take()).containsExactly(5000L);
        assertThat(order.inWords(ADDED, 0)).as("while a record is under way").isEqualTo(" next-time:5000");

        endsAt(OLD, 7);
        assertThat(take()).containsExactly(9000L);
    }

    @Test
    void theMergeOutlastsRestartsUntilTheGroupHasCaughtUpWithProducersThatKnow() {
        take();
        endsAt(OLD, 0);
        endsAt(ADDED, 0);
        take();
        growth = new Growth(1, List.of(new OffsetAndMetadata(0, growth.inWords())));
        fetch(ADDED, 1);
        assertThat(take()).isEmpty();

        nowNanos += Growth.PRODUCERS_LEARN_NANOS;
        endsAt(OLD, 0);
        endsAt(ADDED, 1);
        assertThat(take()).containsExactly(1L);
        take();
        growth = new Growth(1, List.of(new OffsetAndMetadata(0, growth.inWords())));

        fetch(ADDED, 2);
        assertThat(take()).containsExactly(2L);
    }

    @Test
    void aNewGroupMergesAfterItHasCaughtUpUntilProducersKnowOfAnEarlierGrowth() {
        catchUpAsANewGroupAndRestart();
        fetch(ADDED, 1);
        assertThat(take()).isEmpty();

        nowNanos += Growth.PRODUCERS_LEARN_NANOS;
        endsAt(OLD, 0);
        endsAt(ADDED, 1);
        assertThat(take()).containsExactly(1L);
        take();
        growth = new Growth(2, List.of(new OffsetAndMetadata(0, growth.inWords())));

        fetch(ADDED, 2);
        assertThat(take()).containsExactly(2L);
    }

    @Test
    @ExpectedToFail(
            value = "loss-8: a new group's processes keep step only until they first catch up",
            withExceptions = AssertionError.class)
    void meanwhileItsProcessesKeepStep() {
        catchUpAsANewGroupAndRestart();
        done.remove(OLD);
        nowNanos += Growth.PRODUCERS_LEARN_NANOS / 2;
        fetch(ADDED, 5000);
        endsAt(ADDED, 1);

        assertThat(take()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "loss-8: a new group merges until it has caught up, however long that takes",
            withExceptions = AssertionError.class)
    void aSilentPartitionHoldsUpANewGroupForSixMinutesAtMost() {
        catchUpAsANewGroupAndRestart();
        take();
        nowNanos += 2 * Growth.PRODUCERS_LEARN_NANOS;
        take();
        fetch(ADDED, 1);

        assertThat(take()).containsExactly(1L);
    }

    private void catchUpAsANewGroupAndRestart() {
        growth = new Growth(2, List.of());
        take();
        endsAt(OLD, 0);
        endsAt(ADDED, 0);
        take();
        growth = new Growth(2, List.of(new OffsetAndMetadata(0, growth.inWords())));
    }

    @Test
    void whatFindsNoRoomIsFetchedAgain() {
        valueBytes = (int) TimeOrder.MOST_BYTES / 2;
        fetch(ADDED, 20, 40);
        assertThat(take()).isEmpty();
        assertThat(order.sated(2)).containsExactly(ADDED);

        fetch(OLD, 10, 30);

        assertThat(fetched).containsEntry(OLD, 1L);
        assertThat(take()).containsExactly(10L);
        assertThat(done.get(OLD).offset()).isEqualTo(1);
    }

    @Test
    void processesOfANewGroupKeepStepToo() {
        growth = new Growth(2, List.of());
        done.remove(OLD);
        fetch(ADDED, 5000);
        endsAt(ADDED, 1);

        assertThat(take()).isEmpty();
    }

    @Test
    void aNewGroupKeepsStepOnlyAroundEachPartitionsFirstRecord() {
        growth = new Growth(2, List.of());
        var other = new TopicPartition("fixes", 2);
        lag.track(Set.of(OLD, ADDED, other), 0);
        done.remove(ADDED);
        fetch(OLD, 0, MINUTE, 30 * MINUTE, 59 * MINUTE, 90 * MINUTE);
        endsAt(OLD, 5);
        LongFunction<List<Long>> onceOtherIsAt = time -> {
            lag.onCommitted(Map.of(
                    ADDED,
                    time > 60 * MINUTE ? nextAt(time) : new OffsetAndMetadata(0, " next-time:" + 60 * MINUTE),
                    other,
                    nextAt(time)));
            return take();
        };

        assertThat(onceOtherIsAt.apply(0)).containsExactly(0L);
        assertThat(onceOtherIsAt.apply(7 * MINUTE)).containsExactly(MINUTE, 30 * MINUTE);
        assertThat(onceOtherIsAt.apply(59 * MINUTE)).containsExactly(59 * MINUTE);
        assertThat(onceOtherIsAt.apply(67 * MINUTE)).containsExactly(90 * MINUTE);
    }

    @Test
    @ExpectedToFail(
            value = "loss-8: processes keep step only to within 500 ms of the timestamps",
            withExceptions = AssertionError.class)
    void aRecordWaitsForAnyEarlierOneOfAnotherProcess() {
        done.remove(OLD);
        fetch(ADDED, 5000);
        endsAt(ADDED, 1);
        lag.onCommitted(Map.of(OLD, nextAt(4900)));

        assertThat(take()).isEmpty();
    }

    @Test
    void aLateReportDrawsNoOtherRecordsAheadWithIt() {
        valueBytes = (int) TimeOrder.MOST_BYTES / 4;
        fetch(OLD, List.of(new Fix("bike", 2, 10), new Fix("car", 1, 20)));
        fetch(ADDED, List.of(new Fix("car", 3, 40), new Fix("bike", 1, 50)));

        assertThat(take()).containsExactly(50L, 10L, 20L);
    }

    @Test
    void aPartitionThatRetentionHasCutWasNotAddedThere() {
        growth = new Growth(2, List.of());
        var other = new TopicPartition("fixes", 2);
        lag.track(Set.of(OLD, ADDED, other), 0);
        done.remove(ADDED);
        fetch(OLD, 0, 60 * MINUTE);
        endsAt(OLD, 2);
        lag.onCommitted(Map.of(ADDED, nextAt(60 * MINUTE), other, nextAt(7 * MINUTE)));

        assertThat(take()).hasSize(2);
    }

    @Test
    void aFastClockReordersNoOtherProducersRecords() {
        fetch(OLD, List.of(new Fix("bike", 1, 20_000), new Fix("car", 1, 10)));
        fetch(ADDED, List.of(new Fix("car", 2, 20)));
        endsAt(OLD, 2);
        endsAt(ADDED, 1);

        assertThat(take()).containsSubsequence(10L, 20L);
    }

    @ParameterizedTest
    @IntRangeSource(from = 0, to = 10)
    void aBacklogThatFitsKeepsEachIdsOrderWhateverItsTimestamps(int seed) {
        var random = new Random(seed);
        keepsEachIdsOrder(random, 1000, time -> random.nextInt(1_000_000));
    }

    @Test
    void aPartitionIsReadAheadIntoTheRoomThatOthersLeave() {
        valueBytes = (int) TimeOrder.MOST_BYTES / 4;
        fetch(OLD, List.of(new Fix("car", 2, 10)));
        valueBytes = 100;
        fetch(ADDED, List.of(new Fix("bike", 1, 20)));
        endsAt(OLD, 2);
        endsAt(ADDED, 1);
        assertThat(take()).isEmpty();

        fetch(OLD, List.of(new Fix("bike", 0, 20_000)));
        endsAt(OLD, 2);
        endsAt(ADDED, 1);

        assertThat(take()).containsSubsequence(20_000L, 20L);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 0", "2, 1000, 1000000", "3, 20, 1000000", "4, 20, -1000000"})
    void aLargerOneDoesThoughEveryFifthClockIsOff(int seed, int cars, long off) {
        valueBytes = 32_000;
        var random = new Random(seed);
        keepsEachIdsOrder(random, cars, time -> time + (random.nextInt(5) == 0 ? off : 0));
    }

    @Test
    @ExpectedToFail(
            value = "loss-8: beyond the records that fit in memory, only timestamps order the partitions",
            withExceptions = AssertionError.class)
    void aLargerOneDoesThoughAllClocksAreSetBack() {
        valueBytes = 32_000;
        keepsEachIdsOrder(new Random(1), 2000, time -> time % 5000);
    }

    /** Halfway through, producers begin to learn that the odd cars have moved, and in the end all know. */
    private void keepsEachIdsOrder(Random random, int cars, LongUnaryOperator clock) {
        int count = 10_000;
        Map<TopicPartition, List<Fix>> logs = Map.of(OLD, new ArrayList<>(), ADDED, new ArrayList<>());
        for (int index = 0; index < count; index++) {
            boolean moved = index % 2 == 1 && index > count / 2 + random.nextInt(count / 4);
            logs.get(moved ? ADDED : OLD)
                    .add(new Fix("car-" + index % cars, index, clock.applyAsLong(2_000_000L + index)));
        }
        for (int poll = 0; poll < 2000 && given.size() < count; poll++) {
            TopicPartition partition = random.nextBoolean() ? OLD : ADDED;
            List<Fix> log = logs.get(partition);
            int from = fetched.get(partition).intValue();
            if (from < log.size() && !order.sated(2).contains(partition)) {
                fetch(partition, log.subList(from, Math.min(log.size(), from + 1 + random.nextInt(200))));
            }
            endsAt(partition, log.size());
            take();
        }

        assertThat(given).hasSize(count).doesNotHaveDuplicates();
        assertThat(given.stream()
                        .map(PolledBatch::toWrite)
                        .collect(groupingBy(Write::getId, mapping(Write::getSeq, toList()))))
                .allSatisfy((id, seqs) -> assertThat(seqs).as(id).isSorted());
    }

    private static OffsetAndMetadata nextAt(long time) {
        return new OffsetAndMetadata(7, " next-time:" + time);
    }

    private void fetch(TopicPartition partition, long... times) {
        fetch(
                partition,
                LongStream.of(times)
                        .mapToObj(time -> new Fix("car-" + time, 1, time))
                        .toList());
    }

    private void fetch(TopicPartition partition, List<Fix> fixes) {
        long offset = fetched.get(partition);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (Fix fix : fixes) {
            records.add(new ConsumerRecord<>(
                    "fixes",
                    partition.partition(),
                    offset++,
                    fix.time,
                    TimestampType.CREATE_TIME,
                    0,
                    valueBytes,
                    null,
                    fix.toJson(),
                    new RecordHeaders(),
                    Optional.empty()));
        }
        var poll = new ConsumerRecords<>(Map.of(partition, records), Map.of(partition, new OffsetAndMetadata(offset)));
        order.add(poll, fetched, ++nowNanos).forEach((each, next) -> fetched.put(each, next.offset()));
    }

    private void endsAt(TopicPartition partition, long end) {
        nowNanos++;
        lag.onEnds(Map.of(partition, new ListOffsetsResultInfo(end, -1, Optional.empty())), nowNanos, nowNanos);
    }

    /** The records of the last call are done by now. */
    private List<Long> take() {
        lag.onOwn(done);
        growth.onWidth(2, nowNanos);
        Polled polled = order.take(done.keySet(), Map.of("fixes", growth));
        given.addAll(polled.records());
        done.putAll(polled.nextOffsets());
        return polled.records().stream().map(ConsumerRecord::timestamp).toList();
    }
}
