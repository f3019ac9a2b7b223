package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.client.SourceLag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LagTest {
    private static final long MILLI = 1_000_000;
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    private final Lag lag = new Lag();

    LagTest() {
        lag.track(Set.of(FIXES), 0);
        lag.onLeaders(Map.of(
                FIXES, new Lag.Leader("topic-id:1", 0, 1_000_000 * MILLI, false))); // No leader is in doubt here.
    }

    private static Map<TopicPartition, ListOffsetsResultInfo> endAt(long offset) {
        return Map.of(FIXES, new ListOffsetsResultInfo(offset, -1, Optional.of(0)));
    }

    private static Map<TopicPartition, ListOffsetsResultInfo> endAt(long offset, int epoch) {
        return Map.of(FIXES, new ListOffsetsResultInfo(offset, -1, Optional.of(epoch)));
    }

    @Test
    void isBehindFromItsStartUntilItHasDoneWhatWasThereAMomentAgo() {
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(0)));
        assertThat(lagMsAt(0)).isEmpty();
        lag.onEnds(endAt(1000), 0, 0);
        lag.onEnds(endAt(1010), 900 * MILLI, 900 * MILLI);
        lag.onEnds(endAt(1020), 1000 * MILLI, 1000 * MILLI);

        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(1000)));
        assertThat(lagMsAt(1000)).containsExactly(1000L);
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(1010)));
        assertThat(lagMsAt(1000)).containsExactly(100L);
    }

    @Test
    void isBehindWhileTheBrokersAreSilentFromItsStart() {
        assertThat(new Lag().of("fixes", "source", 0))
                .containsExactly(SourceLag.of("source", Duration.ZERO, 1, List.of()));
    }

    @Test
    void aQuietPartitionIsBehindOnlyOnceTheBrokersAreSilent() {
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(7)));
        lag.onEnds(endAt(7), 5000 * MILLI, 5000 * MILLI);

        assertThat(lagMsAt(5100)).containsExactly(100L);
        assertThat(lagMsAt(5600)).containsExactly(600L);
    }

    @Test
    void aQuestionsWayToDistantBrokersIsNoLagUpToABound() {
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(7)));
        lag.onEnds(endAt(7), 1000 * MILLI, 1200 * MILLI);
        assertThat(lagMsAt(1350)).containsExactly(300L);

        lag.onEnds(endAt(7), 2000 * MILLI, 2020 * MILLI);
        lag.onEnds(endAt(7), 3000 * MILLI, 3200 * MILLI);
        assertThat(lagMsAt(3310)).as("a slow answer is no longer way").containsExactly(300L);
    }

    @Test
    void anAnswerThatWasOvertakenTakesNothingBack() {
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(7)));
        lag.onEnds(endAt(7), 1000 * MILLI, 1000 * MILLI);
        lag.onEnds(endAt(6), 500 * MILLI, 1010 * MILLI);

        assertThat(lagMsAt(1200)).containsExactly(200L);
    }

    @Test
    void whatWasDoneBeyondTheEndOfANewLeadersLogCountsForNothing() {
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(100, Optional.of(0), "")));
        lag.onEnds(endAt(90, 0), 0, 0);

        lag.onLeaders(Map.of(FIXES, new Lag.Leader("topic-id:1", 1, 1_000_000 * MILLI, false)));
        lag.onEnds(endAt(60, 1), 1000 * MILLI, 1000 * MILLI);
        lag.onEnds(endAt(100, 1), 2000 * MILLI, 2000 * MILLI);
        assertThat(lagMsAt(2000)).containsExactly(2000L);
        assertThat(lag.hasReachedFirstEnds()).isFalse();

        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(100, Optional.of(1), "")));
        assertThat(lagMsAt(2000)).containsExactly(0L);
    }

    @Test
    void anotherProcessIsJudgedByItsCommits() {
        lag.onEnds(endAt(7), 0, 0);
        lag.onCommitted(Map.of(FIXES, new OffsetAndMetadata(6)));
        assertThat(lagMsAt(0)).isEmpty();
        assertThat(lag.hasReachedFirstEnds()).isFalse();

        lag.onCommitted(Map.of(FIXES, new OffsetAndMetadata(7)));
        assertThat(lag.hasReachedFirstEnds()).isTrue();
        assertThat(lagMsAt(100)).containsExactly(100L);
    }

    @Test
    void anAddedPartitionCountsAtOnceAndAnothersLagIsNotThatOfItsOwn() {
        var added = new TopicPartition("fixes", 1);
        var leader = new Lag.Leader("topic-id:1", 0, 1_000_000 * MILLI, false);
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(7)));
        lag.onEnds(endAt(7), 900 * MILLI, 900 * MILLI);
        var own = new SourceLag("source", Duration.ofMillis(100), 2, List.of(0), true);

        lag.onLeaders(Map.of(FIXES, leader, added, leader));
        assertThat(lag.of("fixes", "source", 1000 * MILLI)).containsExactly(own);

        lag.track(Set.of(FIXES, added), 0);
        lag.onLeaders(Map.of(FIXES, leader, added, leader));
        lag.onEnds(Map.of(added, endAt(0).get(FIXES)), 0, 0);
        assertThat(lag.of("fixes", "source", 1000 * MILLI))
                .containsExactly(own, new SourceLag("source", Duration.ofSeconds(1), 2, List.of(1), true));
    }

    /** Empty if it cannot vouch for the partition. */
    private List<Long> lagMsAt(long nowMs) {
        return lag.of("fixes", "source", nowMs * MILLI).stream()
                .filter(each -> each.reads().contains(0))
                .map(each -> each.lag().toMillis())
                .toList();
    }
}
