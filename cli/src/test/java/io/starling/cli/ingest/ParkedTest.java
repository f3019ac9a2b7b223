package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ParkedTest {
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    private final Parked parked = new Parked();

    @Test
    void anObjectsRecordsAreTriedInOrderAndHoldTheCommitUntilAllAreDone() {
        var first = refuse("car", 5, false);
        assertThat(parked.holds("car")).isTrue();
        var second = refuse("car", 6, false); // It was on its way when the first came back.
        var van = refuse("van", 7, false);
        var third = record(8);
        parked.onHeld("car", third, true);
        assertThat(parked.areMissed()).isFalse();
        assertThat(toTry(true)).containsExactly(first, van);

        parked.onDone("car", first);
        parked.onRefusedAgain("van", false);
        assertThat(parked.areMissed()).isTrue();
        assertThat(firstOffset()).isEqualTo(6);
        assertThat(toTry(false)).containsExactly(second, third);

        parked.onDone("car", second);
        parked.onDone("car", third);
        assertThat(parked.holds("car")).isFalse();
        assertThat(parked.areMissed()).isFalse();
        assertThat(firstOffset()).isEqualTo(7);
    }

    @Test
    void anObjectStaysWhileARecordIsOnItsWayHere() {
        var first = refuse("car", 5, false);
        assertThat(parked.holds("car")).isTrue();

        parked.onDone("car", first);

        assertThat(parked.holds("car")).isTrue();
    }

    @Test
    void resultsMissWhatWaitsBehindTheTagsOfAPresentObject() {
        refuse("car", 5, true);
        assertThat(parked.areMissed()).isFalse();

        refuse("car", 6, true);

        assertThat(parked.areMissed()).isTrue();
    }

    @Test
    void andOnceOneHasFoundRoomAllUntilTheyAreRefusedAgain() {
        var first = refuse("car", 5, false);
        refuse("van", 6, false);

        parked.onDone("car", first);
        assertThat(parked.areMissed()).isTrue();

        parked.onRefusedAgain("van", false);
        assertThat(parked.areMissed()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "K51: a commit can name only so many parked objects", withExceptions = AssertionError.class)
    void readingGoesOnPastAnyNumberOfObjects() {
        for (int car = 0; car < 5000; car++) {
            refuse("car-" + car, car, false);
        }

        assertThat(parked.hasTooManyObjects()).isFalse();
    }

    @Test
    void objectsTakeTurns() {
        refuse("car", 5, false);
        var van = refuse("van", 6, false);

        parked.onRefusedAgain("car", false);

        assertThat(parked.toTry(true, 1, Long.MAX_VALUE)).containsExactly(van);
    }

    @Test
    void thoseOfAPartitionThatMovesAreDroppedEvenDuringTheirTry() {
        var first = refuse("car", 5, true);
        refuse("car", 6, true);
        refuse("van", 7, false);

        parked.disown(List.of(FIXES));
        parked.onDone("car", first);
        parked.onRefusedAgain("van", false);

        assertThat(parked.isEmpty()).isTrue();
        assertThat(parked.bytes()).isZero();
        assertThat(parked.firsts()).isEmpty();
        assertThat(parked.areMissed()).isFalse();
    }

    @Test
    void thoseThatKafkaHasLostStillApplyAndHideNoLowerOffset() {
        var lost = refuse("car", 9, false);

        parked.onPlaced(Map.of(FIXES, new OffsetAndMetadata(3)));
        var van = refuse("van", 4, false);

        assertThat(firstOffset()).isEqualTo(4);
        assertThat(toTry(true)).containsExactly(lost, van);
    }

    private List<ConsumerRecord<byte[], byte[]>> toTry(boolean othersToo) {
        return parked.toTry(othersToo, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private long firstOffset() {
        return parked.firsts().getOrDefault(FIXES, new OffsetAndMetadata(0)).offset();
    }

    private ConsumerRecord<byte[], byte[]> refuse(String id, long offset, boolean laterMayFit) {
        var record = record(offset);
        parked.onRefused(id, record, laterMayFit);
        return record;
    }

    private static ConsumerRecord<byte[], byte[]> record(long offset) {
        return new ConsumerRecord<>(FIXES.topic(), FIXES.partition(), offset, new byte[0], new byte[0]);
    }
}
