package io.starling.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Bookmarks.Bookmark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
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
    private static final Topics.Layout LAYOUT = new Topics.Layout(Map.of("fixes", "topic-id:1"), Set.of(OWN));
    private static final String PLAIN = "{\"op\":\"update\",\"id\":\"a\",\"seq\":9,\"lon\":1,\"lat\":1}";
    private static final String TAGGED = PLAIN.replace("}", ",\"t\\u0061gs\":[]}");
    private static final String REMOVAL = "{\"op\":\"remove\",\"id\":\"b\",\"seq\":1}";

    private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
    private final Map<TopicPartition, Bookmark> saved = new HashMap<>();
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
        saved.put(OWN, new Bookmark("topic-id:2", 1, 5));
        reset = OffsetSpec.latest();

        start();

        assertThat(partitions.done().get(OWN).offset()).isZero();
    }

    @Test
    void afterAGapANewGroupNeedsTagsInAllThatWasThereByThenAlsoAtItsNextStart() {
        fill(5);
        start();
        read(0, PLAIN);
        fill(2);
        partitions.onCompacted(OWN, 1);
        read(2, TAGGED);
        read(5, REMOVAL);
        committed.putAll(partitions.commits());
        start();

        assertThatThrownBy(() -> read(6, PLAIN)).hasMessageContaining("at offset 6 has no tags");
        read(7, PLAIN);
    }

    @Test
    void aResetAcceptsTheGapsInWhatWasThereAndNoLaterOnes() {
        fill(5);
        committed.put(OWN, new OffsetAndMetadata(0));
        start();
        committed.putAll(partitions.commits());
        start();

        partitions.onCompacted(OWN, 1);
        read(2, PLAIN);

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
        partitions = new Partitions(new Brokers(), "group", reset, new Lag(), bookmarks);
        partitions.place(Set.of(OWN), LAYOUT);
    }

    private void read(long offset, String value) {
        var record = new ConsumerRecord<>("fixes", 0, offset, new byte[0], value.getBytes(UTF_8));
        var next = Map.of(OWN, new OffsetAndMetadata(offset + 1));
        partitions.checkTags(new ConsumerRecords<>(Map.of(OWN, List.of(record)), next));
        partitions.onDone(next);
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
        Map<TopicPartition, OffsetAndMetadata> committed() {
            return committed;
        }
    }
}
