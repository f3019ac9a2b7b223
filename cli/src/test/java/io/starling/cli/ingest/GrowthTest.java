package io.starling.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Topics.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A topic with two partitions, of which this process reads one. */
@Timeout(60)
class GrowthTest {
    private static final TopicPartition OTHERS = new TopicPartition("fixes", 0);
    private static final TopicPartition OWN = new TopicPartition("fixes", 1);
    private static final Layout LAYOUT = new Layout(Map.of("fixes", "topic-id:1"), Set.of(OTHERS, OWN));

    private static final int POLLS_PER_TRANSACTION = 8;

    private static final String PLAIN = "{\"op\":\"update\",\"id\":\"a\",\"seq\":9,\"lon\":1,\"lat\":1}";
    private static final String TAGGED = PLAIN.replace("}", ",\"t\\u0061gs\":[]}");
    private static final String REMOVAL = "{\"op\":\"remove\",\"id\":\"b\",\"seq\":1}";

    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs =
            Map.of(OTHERS, new ArrayList<>(), OWN, new ArrayList<>());
    private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
    private final List<String> appliedAhead = new ArrayList<>();
    private Partitions partitions;
    private Growth growth;
    private long now;
    private long oldest;
    private long tripNanos;

    /** While it is set, the last record of the other partition is in an open transaction. */
    private boolean transactions;

    private int emptyPolls;
    private Runnable onApplied = () -> {};

    @Test
    void removalsGoFirstAndThenTagsAlsoFromAnotherProcessesPartition() {
        start("topic-id:1 partitions:1");
        List.of(PLAIN, TAGGED, "tags, remove", REMOVAL).forEach(value -> append(OTHERS, value));

        read(PLAIN);

        assertThat(appliedAhead).containsExactly(REMOVAL, TAGGED);
    }

    @Test
    void aRecordWithTagsWaitsOnlyForRemovals() {
        start("topic-id:1 partitions:1");
        List.of(TAGGED, REMOVAL).forEach(value -> append(OTHERS, value));

        read(TAGGED);

        assertThat(appliedAhead).containsExactly(REMOVAL);
    }

    @Test
    void nothingIsReadAheadInATopicThatHasNotGrown() {
        start("topic-id:1 partitions:2");
        append(OTHERS, TAGGED);

        read(PLAIN);

        assertThat(appliedAhead).isEmpty();
    }

    @Test
    void theDoubtOutlastsRestartsUntilProducersHaveLearntAndTheGroupHasCaughtUp() {
        start("topic-id:1 partitions:1");
        read(PLAIN);
        now += Growth.KEYS_MOVE_NANOS - 1;
        read(PLAIN);
        append(OTHERS, TAGGED);
        now += SECONDS.toNanos(1);
        read(PLAIN);
        assertThat(appliedAhead).containsExactly(TAGGED);
        assertThat(metadata()).contains(" partitions:1");

        committed.put(OTHERS, new OffsetAndMetadata(1));
        append(OTHERS, REMOVAL);
        now += SECONDS.toNanos(1);
        read(PLAIN);
        assertThat(appliedAhead).containsExactly(TAGGED);
        assertThat(metadata()).contains(" partitions:2");
    }

    @Test
    @ExpectedToFail(
            value = "apps-2: nothing shows when the last producer has learnt of the new partitions",
            withExceptions = AssertionError.class)
    void tagsGoFirstAlsoIfTheirKeyMovesAfterSixMinutes() {
        start("topic-id:1 partitions:1");
        read(PLAIN);
        now += Growth.KEYS_MOVE_NANOS;
        read(PLAIN);
        now += SECONDS.toNanos(1);
        read(PLAIN);
        append(OTHERS, TAGGED);

        read(PLAIN);

        assertThat(appliedAhead).containsExactly(TAGGED);
    }

    @Test
    void aBacklogFromBeforeTheGroupsOwnCommitsIsInDoubt() {
        append(OTHERS, TAGGED);
        start("");
        start(metadata());

        read(PLAIN);
        assertThat(appliedAhead).containsExactly(TAGGED);

        committed.put(OTHERS, new OffsetAndMetadata(1));
        now += SECONDS.toNanos(1);
        read(PLAIN);
        assertThat(metadata()).endsWith(" partitions:2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewOrResetGroupFollowsTheOldestRecordUntilItHasDoneOne(boolean reset) {
        fill(5);
        if (reset) {
            committed.put(OWN, new OffsetAndMetadata(0));
        }
        start();
        deleteBelow(1);
        committed.putAll(partitions.commits());
        start();
        deleteBelow(2);
        assertThat(partitions.done().get(OWN).offset()).isEqualTo(2);

        partitions.onDone(Map.of(OWN, new OffsetAndMetadata(3)));
        assertThatThrownBy(() -> deleteBelow(4)).hasMessageContaining("deleted the records 3 to 3");
        committed.putAll(partitions.commits());
        start();
        assertThatThrownBy(() -> deleteBelow(4)).hasMessageContaining("deleted the records 3 to 3");
    }

    @Test
    void recordsThatCameAfterTheGroupBeganAreAGapThoughItHasDoneNone() {
        fill(1);
        start();
        fill(1);

        assertThatThrownBy(() -> deleteBelow(2)).hasMessageContaining("deleted the records 0 to 1");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void anOffsetThatWasNotSetToTheOldestRecordDoesNotFollowIt(long offset) {
        fill(5);
        oldest = 1;
        committed.put(OWN, new OffsetAndMetadata(offset));
        start();

        assertThatThrownBy(() -> deleteBelow(3)).hasMessageContaining("deleted the records " + offset + " to 2");
    }

    @Test
    void aRecordWaitsOnlyForTheTransactionThatWasOpenWhenItCame() {
        start("topic-id:1 partitions:1");
        transactions = true;
        append(OTHERS, TAGGED);

        for (int reads = 1; reads <= 3; reads++) {
            read(PLAIN);
            assertThat(appliedAhead).hasSize(reads);
            assertThat(logs.get(OTHERS)).as("transactions begun").hasSize(reads + 1);
        }
    }

    @Test
    void earlierOutcomesAreSeenWhileARecordWaits() {
        start("topic-id:1 partitions:1");
        transactions = true;
        append(OTHERS, TAGGED);
        growth.whileWaiting(() -> transactions = false);

        read(PLAIN);

        assertThat(logs.get(OTHERS)).as("transactions begun").hasSize(1);
    }

    @Test
    void tagsThatCameAfterTheEndsWereAskedWaitForTheirOwnRemovals() {
        start("topic-id:1 partitions:1");
        append(OTHERS, TAGGED);
        onApplied = () -> {
            onApplied = () -> {};
            append(OTHERS, REMOVAL);
            append(OTHERS, TAGGED);
        };
        append(OTHERS, REMOVAL);

        read(PLAIN);
        read(PLAIN);

        assertThat(appliedAhead).containsExactly(REMOVAL, TAGGED, REMOVAL, TAGGED);
    }

    @Test
    @ExpectedToFail(
            value = "topics-3: reading ahead takes too many round trips to distant brokers",
            withExceptions = AssertionError.class)
    void aRecordIsInTimeAtARoundTripOf100Ms() {
        start("topic-id:1 partitions:1");
        read(PLAIN);
        tripNanos = MILLISECONDS.toNanos(100);
        now += tripNanos * 3 / 2; // Its own way from the brokers.

        read(PLAIN);

        assertThat(now).isLessThan(Lag.OWN_NANOS);
    }

    private void fill(int count) {
        Collections.nCopies(count, PLAIN).forEach(value -> append(OWN, value));
    }

    private void deleteBelow(long offset) {
        oldest = offset;
        partitions.onOutOfRange(new OffsetOutOfRangeException(
                Map.of(OWN, partitions.done().get(OWN).offset())));
    }

    private void start(String metadata) {
        logs.keySet().forEach(partition -> committed.put(partition, new OffsetAndMetadata(0, metadata)));
        start();
    }

    private void start() {
        partitions = new Partitions(new Brokers(), "group", OffsetSpec.earliest(), new Lag());
        partitions.place(Set.of(OWN), LAYOUT);
        growth = new Growth(
                () -> new Scout.Source(new LogConsumer(), List.of()),
                wanted -> {
                    now += tripNanos;
                    return endsOf(wanted);
                },
                partitions,
                records -> {
                    records.forEach(record -> appliedAhead.add(new String(record.value(), UTF_8)));
                    onApplied.run();
                },
                () -> now);
    }

    private Map<TopicPartition, Long> endsOf(Set<TopicPartition> wanted) {
        return Maps.toMap(wanted, partition -> (long) logs.get(partition).size());
    }

    private String metadata() {
        return partitions.commits().get(OWN).metadata();
    }

    private ConsumerRecord<byte[], byte[]> append(TopicPartition to, String value) {
        var record =
                new ConsumerRecord<>("fixes", to.partition(), logs.get(to).size(), new byte[0], value.getBytes(UTF_8));
        logs.get(to).add(record);
        return record;
    }

    private void read(String value) {
        var record = append(OWN, value);
        var next = Map.of(OWN, new OffsetAndMetadata(record.offset() + 1));
        while (!growth.clear(new ConsumerRecords<>(Map.of(OWN, List.of(record)), next), LAYOUT)) {
            Thread.onSpinWait();
        }
        partitions.onDone(next);
    }

    private final class LogConsumer extends MockConsumer<byte[], byte[]> {
        LogConsumer() {
            super("none");
        }

        @Override
        public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            logs.forEach((partition, log) -> log.stream()
                    .limit(log.size() - (transactions && partition.equals(OTHERS) ? 1 : 0))
                    .skip(position(partition))
                    .forEach(this::addRecord));
            ConsumerRecords<byte[], byte[]> records = super.poll(timeout);
            if (transactions && records.isEmpty() && ++emptyPolls % POLLS_PER_TRANSACTION == 0) {
                append(OTHERS, TAGGED);
            }
            return records;
        }
    }

    private final class Brokers extends Topics {
        Brokers() {
            super(null, List.of("fixes"), "group", IsolationLevel.READ_COMMITTED);
        }

        @Override
        Map<TopicPartition, Long> offsets(Set<TopicPartition> wanted, OffsetSpec which) {
            return new HashMap<>(
                    which instanceof OffsetSpec.EarliestSpec ? Maps.toMap(wanted, any -> oldest) : endsOf(wanted));
        }

        @Override
        Map<TopicPartition, OffsetAndMetadata> committed() {
            return committed;
        }
    }
}
