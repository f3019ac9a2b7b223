package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Bookmarks.Bookmark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a group goes on in a partition of which Kafka has deleted records or offsets. */
class PartitionsTest {
    private static final TopicPartition OWN = new TopicPartition("fixes", 0);
    private static final int PRESENT_EPOCH = 9;

    private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
    private final Map<TopicPartition, Bookmark> saved = new HashMap<>();
    private Topics.Layout layout = new Topics.Layout(Map.of("fixes", "topic-id:1"), Set.of(OWN));
    private OffsetSpec reset = OffsetSpec.earliest();
    private Partitions partitions;
    private long oldest;
    private long end;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewOrResetGroupFollowsTheOldestRecordUntilItHasDoneOne(boolean wasReset) {
        fill(5);
        if (wasReset) {
            committed.put(OWN, new OffsetAndMetadata(0));
        }
        start();
        deleteBelow(1);
        committed.putAll(partitions.commits(Widths.of(layout)));
        start();
        deleteBelow(2);
        assertThat(partitions.done().get(OWN).offset()).isEqualTo(2);

        partitions.onDone(Map.of(OWN, new OffsetAndMetadata(3)));
        assertThatThrownBy(() -> deleteBelow(4)).hasMessageContaining("deleted the records 3 to 3");
        committed.putAll(partitions.commits(Widths.of(layout)));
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
    void aGroupWhoseOffsetsWereLostIsNoNewOne() {
        fill(5);
        start();
        partitions.onDone(Map.of(OWN, new OffsetAndMetadata(5)));
        saved.putAll(partitions.toBookmarks());
        fill(5);
        reset = OffsetSpec.latest();
        oldest = 7;

        start();

        assertThat(partitions.done().get(OWN).offset()).isEqualTo(5);
        assertThatThrownBy(() -> deleteBelow(7)).hasMessageContaining("deleted the records 5 to 6");
    }

    @Test
    void aBookmarkOfAFormerTopicHasTheNewOneReadWhole() {
        fill(9);
        saved.put(OWN, new Bookmark("topic-id:2", 1, 5, Optional.empty()));
        reset = OffsetSpec.latest();

        start();

        assertThat(partitions.done().get(OWN).offset()).isZero();
    }

    @Test
    void aNewGroupStopsAtAGapInWhatWasThereAlsoAtItsNextStart() {
        fill(5);
        start();
        read(0);
        assertThatThrownBy(() -> partitions.onCompacted(OWN, 1)).hasMessageContaining("--to-earliest");
        committed.putAll(partitions.commits(Widths.of(layout)));
        start();

        assertThatThrownBy(() -> partitions.onCompacted(OWN, 1)).hasMessageContaining("--to-earliest");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOffsetThatWasLostOrResetKeepsItsLeadersEpoch(boolean wasReset) {
        fill(5);
        start();
        partitions.onDone(Map.of(OWN, new OffsetAndMetadata(5, Optional.of(3), "")));
        saved.putAll(partitions.toBookmarks());
        if (wasReset) {
            committed.put(OWN, new OffsetAndMetadata(4));
        }

        start();

        assertThat(partitions.done().get(OWN).leaderEpoch()).contains(3);
    }

    @Test
    void aStartAtTheEndHasThePresentLeadersEpoch() {
        fill(5);
        reset = OffsetSpec.latest();

        start();

        assertThat(partitions.done().get(OWN).leaderEpoch()).contains(PRESENT_EPOCH);
    }

    @Test
    void aPartitionThatWasAddedAroundAResetIsReadWhole() {
        var added = new TopicPartition("fixes", 1);
        fill(5);
        reset = OffsetSpec.latest();
        start();
        saved.putAll(partitions.toBookmarks());
        committed.put(OWN, new OffsetAndMetadata(0));
        layout = new Topics.Layout(layout.ids(), Set.of(OWN, added));

        start();

        assertThat(partitions.done().get(added).offset()).isZero();
    }

    @Test
    void anotherSpacesOffsetGivesWayToABookmarkAndIsElseRefused() {
        fill(5);
        committed.put(OWN, new OffsetAndMetadata(5, "topic-id:1 into:former/default@0 first-partitions:1"));
        assertThatThrownBy(this::start).hasMessageContaining("--group of its own");

        saved.put(OWN, new Bookmark("topic-id:1", 1, 3, Optional.empty()));
        start();

        assertThat(partitions.done().get(OWN).offset()).isEqualTo(3);
    }

    @Test
    void aResetAcceptsTheGapsInWhatWasThereAndNoLaterOnes() {
        fill(5);
        committed.put(OWN, new OffsetAndMetadata(0));
        start();
        committed.putAll(partitions.commits(Widths.of(layout)));
        start();

        partitions.onCompacted(OWN, 1);
        read(2);

        assertThatThrownBy(() -> partitions.onCompacted(OWN, 5)).hasMessageContaining("first at offset 5");
    }

    private void fill(int count) {
        end += count;
    }

    private void deleteBelow(long offset) {
        oldest = offset;
        partitions.onOutOfRange(new OffsetOutOfRangeException(
                Map.of(OWN, partitions.done().get(OWN).offset())));
    }

    private void start() {
        var bookmarks = new Bookmarks(null, null, null) {
            @Override
            Map<TopicPartition, Bookmark> recall(String topic) {
                return saved;
            }
        };
        partitions = new Partitions(
                new Brokers(),
                "group",
                reset,
                new Lag(),
                new StoredOffsets(new Brokers(), bookmarks, new Destination("cluster", "default", 0)),
                new HashMap<>());
        partitions.place(layout.partitions(), layout);
    }

    private void read(long offset) {
        partitions.onDone(Map.of(OWN, new OffsetAndMetadata(offset + 1)));
    }

    private final class Brokers extends Topics {
        Brokers() {
            super(null, List.of("fixes"), "group", IsolationLevel.READ_COMMITTED);
        }

        @Override
        Map<TopicPartition, Long> offsets(Set<TopicPartition> wanted, OffsetSpec which) {
            return new HashMap<>(Maps.toMap(wanted, any -> which instanceof OffsetSpec.EarliestSpec ? oldest : end));
        }

        @Override
        Map<TopicPartition, ListOffsetsResultInfo> ends(Set<TopicPartition> wanted) {
            return Maps.toMap(wanted, any -> new ListOffsetsResultInfo(end, -1, Optional.of(PRESENT_EPOCH)));
        }

        @Override
        Map<TopicPartition, OffsetAndMetadata> committed() {
            return committed;
        }
    }
}
