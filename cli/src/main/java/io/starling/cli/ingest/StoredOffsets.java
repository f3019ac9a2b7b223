package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.starling.cli.ingest.Bookmarks.Bookmark;
import io.starling.cli.ingest.Topics.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** How far the group has read into this space: by its commits in Kafka, and else by the space's own bookmarks. */
final class StoredOffsets {
    private static final Logger LOG = Logger.getLogger(StoredOffsets.class.getName());

    final Destination destination;
    private final Topics topics;
    private final Bookmarks bookmarks;

    StoredOffsets(Topics topics, Bookmarks bookmarks, Destination destination) {
        this.topics = topics;
        this.bookmarks = bookmarks;
        this.destination = destination;
    }

    /**
     * Has all that is known of these partitions, and some of others.
     *
     * @throws IllegalStateException if records went to another space, and this one has no bookmark to go on from
     */
    Map<TopicPartition, OffsetAndMetadata> of(Set<TopicPartition> taken, Layout layout) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(topics.committed());
        offsets.values().removeIf(Objects::isNull);
        Set<TopicPartition> lacking = Set.copyOf(Sets.difference(taken, offsets.keySet()));
        Map<TopicPartition, OffsetAndMetadata> foreign = Map.copyOf(Maps.filterEntries(
                offsets,
                each -> destination.isForeign(each.getValue())
                        && !layout.isOfAnotherTopic(each.getKey(), each.getValue())));
        offsets.keySet().removeAll(foreign.keySet());
        Set<TopicPartition> known =
                Maps.filterValues(offsets, Layout::namesItsTopic).keySet();
        List<String> doubted = Sets.difference(Sets.union(taken, foreign.keySet()), known).stream()
                .map(TopicPartition::topic)
                .distinct()
                .toList();
        for (String topic : doubted) {
            bookmarks
                    .recall(topic)
                    .forEach((partition, saved) -> offsets.merge(
                            partition,
                            toOffset(saved),
                            (commit, same) ->
                                    completed(commit, saved, layout.ids().get(topic))));
        }
        foreign.forEach((partition, commit) -> {
            if (!offsets.containsKey(partition)) {
                throw destination.refusal(partition, commit);
            }
        });
        Set<TopicPartition> lost = Sets.intersection(lacking, offsets.keySet());
        if (!lost.isEmpty()) {
            LOG.warning(
                    "Kafka has lost the group's offsets in " + lost + ". Going on from the cluster's copy of them.");
        }
        return offsets;
    }

    private static OffsetAndMetadata toOffset(Bookmark saved) {
        return new OffsetAndMetadata(
                saved.offset(), saved.epoch(), saved.topicId() + Partitions.FIRST_WIDTH + saved.firstWidth());
    }

    /** A reset drops all but the offset. The bookmark's epoch shows a cut in the log below any earlier offset too. */
    private static OffsetAndMetadata completed(OffsetAndMetadata commit, Bookmark saved, @Nullable String topicId) {
        if (Layout.namesItsTopic(commit)) {
            return commit;
        }
        boolean sameTopic = saved.topicId().equals(topicId);
        Optional<Integer> epoch = saved.epoch().filter(any -> sameTopic && commit.offset() <= saved.offset());
        return new OffsetAndMetadata(
                commit.offset(),
                epoch.or(commit::leaderEpoch),
                Partitions.FIRST_WIDTH + (sameTopic ? saved.firstWidth() : 0));
    }
}
