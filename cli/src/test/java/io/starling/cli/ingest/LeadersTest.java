package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cli.ingest.Leaders.Detour;
import io.starling.cli.ingest.Leaders.Term;
import io.starling.cli.ingest.Leaders.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Two brokers, of which the first leads a partition whose 7 records are done. */
class LeadersTest {
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);
    private static final Duration STEP = Duration.ofMillis(300);
    private static final Uuid ID = new Uuid(1, 1);
    private static final Map<TopicPartition, Term> OLD = Map.of(FIXES, new Term(ID, 0, 1, List.of(1, 2)));
    private static final Map<TopicPartition, Term> NEW = Map.of(FIXES, new Term(ID, 1, 2, List.of(2)));

    private final Lag lag = new Lag();
    private final Leaders leaders = new Leaders(lag);
    private long now;

    LeadersTest() {
        lag.track(Set.of(FIXES), 0);
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(7)));
        pass(0, List.of(OLD, OLD)); // No end is asked for before the first views.
        pass(0, List.of(OLD, OLD));
        assertThat(isBehind()).isFalse();
    }

    @Test
    void theEndsOfAReplacedLeaderDoNotCount() {
        pass(0, List.of(OLD, NEW));
        assertThat(isBehind()).isTrue();
        assertThat(lag.hasReachedFirstEnds()).isFalse();

        pass(1, List.of(OLD, NEW));
        assertThat(isBehind()).isFalse();
        assertThat(lag.hasReachedFirstEnds()).isTrue();
    }

    @Test
    void aLeaderIsInDoubtWhileAReplicaThatCouldSucceedItIsSilent() {
        pass(0, List.of(OLD));
        assertThat(isBehind()).isTrue();

        pass(0, List.of(Map.of(FIXES, new Term(ID, 0, 1, List.of(1)))));
        assertThat(isBehind()).isFalse();
    }

    @Test
    void aRecordThatTheLeaderHasReplicatedSinceSpeaksForASilentReplica() {
        pass(0, List.of(OLD));
        lag.onReplicated(FIXES, 7, 0);
        lag.onReplicated(FIXES, 8, 1);
        assertThat(isBehind()).as("an earlier one, or a successor's").isTrue();

        lag.onReplicated(FIXES, 8, 0);
        assertThat(isBehind()).isFalse();
    }

    @Test
    void isBehindWhileOnlyAnotherBrokerKnowsOfAPartitionOrTopic() {
        Term term = OLD.get(FIXES);
        pass(0, List.of(OLD, Map.of(FIXES, term, new TopicPartition("fixes", 1), term)));
        assertThat(isBehind()).isTrue();

        pass(0, List.of(OLD, Map.of(FIXES, new Term(new Uuid(2, 2), 0, 2, List.of(2)))));
        assertThat(isBehind()).isTrue();
    }

    @Test
    void whatWasDoneInATopicDoesNotCountForTheNextOfItsName() {
        lag.onOwn(Map.of(FIXES, new OffsetAndMetadata(7, Topics.Layout.toId(ID))));
        var remade = Map.of(FIXES, new Term(new Uuid(2, 2), 0, 1, List.of(1, 2)));

        for (int step = 0; step < 2; step++) {
            pass(0, List.of(remade, remade));
            assertThat(isBehind()).isTrue();
        }
    }

    @Test
    void goesRoundABrokerOnceEachTimeThatItStaysOutdated() {
        pass(0, List.of(OLD, NEW));
        assertThat(leaders.detour()).isNull();
        for (int number = 1; number <= 2; number++) {
            while (now < 3L * number * Leaders.CUT_OFF_NANOS) {
                pass(0, List.of(OLD, NEW));
            }
            pass(1, List.of(NEW, NEW));
            assertThat(leaders.detour()).isEqualTo(new Detour(number, "broker-2:9092"));
        }
    }

    /** Whether some partition has no watermark that is later than the last step. */
    private boolean isBehind() {
        return lag.of("fixes", "source", now).stream()
                .noneMatch(each ->
                        each.reads().size() == each.parts() && each.lag().compareTo(STEP) < 0);
    }

    /** A step later, the end comes with this epoch, and these views come from brokers 1 and up. */
    private void pass(int epoch, List<Map<TopicPartition, Term>> views) {
        now += STEP.toNanos();
        lag.onEnds(Map.of(FIXES, new ListOffsetsResultInfo(7, -1, Optional.of(epoch))), now, now);
        for (int id = 1; id <= views.size(); id++) {
            leaders.onView(new View(new Node(id, "broker-" + id, 9092), List.of(), views.get(id - 1), now));
        }
        leaders.compare(now);
    }
}
