package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A topic that has grown from one partition to two. */
class TimeOrderTest {
    private static final TopicPartition OLD = new TopicPartition("fixes", 0);
    private static final TopicPartition ADDED = new TopicPartition("fixes", 1);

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
        fetch(ADDED, 20, 40);
        assertThat(take()).isEmpty();
        fetch(OLD, 10, 30);
        assertThat(take()).containsExactly(10L, 20L, 30L);
        endsAt(OLD, 3);
        assertThat(take()).isEmpty();
        fetch(OLD, 35);
        assertThat(take()).containsExactly(35L, 40L);
    }

    @Test
    void aTimestampFromTheFutureWaitsForNoRecordThatCameAfterItsFetch() {
        fetch(OLD, Long.MAX_VALUE);
        endsAt(ADDED, 0);

        assertThat(take()).containsExactly(Long.MAX_VALUE);
    }

    @Test
    void processesKeepStepThroughTheirCommits() {
        done.remove(OLD);
        fetch(ADDED, 5000, 9000);
        assertThat(take()).isEmpty();
        assertThat(order.inWords(ADDED, 0)).isEqualTo(" next-time:5000");

        lag.onCommitted(Map.of(OLD, new OffsetAndMetadata(7, " next-time:6000")));
        assertThat(take()).containsExactly(5000L);
        assertThat(order.inWords(ADDED, 0)).as("while a record is under way").isEmpty();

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
    @ExpectedToFail(
            value = "loss-8: the processes of a new group do not keep step in a topic that grew before",
            withExceptions = AssertionError.class)
    void processesOfANewGroupKeepStepToo() {
        growth = new Growth(2, List.of());
        done.remove(OLD);
        fetch(ADDED, 5000);

        assertThat(take()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "loss-8: a record from a fast clock holds back the earlier ones behind it",
            withExceptions = AssertionError.class)
    void aFastClockReordersNoOtherProducersRecords() {
        fetch(OLD, 20_000, 10);
        fetch(ADDED, 20);
        endsAt(OLD, 2);
        endsAt(ADDED, 1);

        assertThat(take()).containsSubsequence(10L, 20L);
    }

    private void fetch(TopicPartition partition, long... times) {
        long offset = fetched.get(partition);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (long time : times) {
            records.add(new ConsumerRecord<>(
                    "fixes",
                    partition.partition(),
                    offset++,
                    time,
                    TimestampType.CREATE_TIME,
                    0,
                    valueBytes,
                    null,
                    null,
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
        done.putAll(polled.nextOffsets());
        return polled.records().stream().map(ConsumerRecord::timestamp).toList();
    }
}
