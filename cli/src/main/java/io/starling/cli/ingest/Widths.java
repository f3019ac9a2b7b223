package io.starling.cli.ingest;

import io.starling.cli.ingest.Topics.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** What the group knows of the order of each topic's records that are not done. The commits pass it on. */
final class Widths {
    private static final String WIDTH = " partitions:";
    private static final String UNSEEN = " unseen-history";

    /** By a topic's id, how many partitions it had when each key's records were last known to be in one. */
    private final Map<String, Integer> widths = new HashMap<>();

    /** The ids of those with records from before the group's first offsets, when they may have had fewer. */
    private final Set<String> unseen = new HashSet<>();

    boolean knows(Layout layout) {
        return widths.keySet().containsAll(layout.ids().values());
    }

    /** Only the first word on a topic counts, since other processes' commits may be behind this one's. */
    void learn(Layout layout, Map<TopicPartition, OffsetAndMetadata> committed) {
        layout.ids().forEach((topic, id) -> {
            if (!widths.containsKey(id)) {
                List<OffsetAndMetadata> commits = committed.entrySet().stream()
                        .filter(each -> each.getKey().topic().equals(topic) && each.getValue() != null)
                        .map(Map.Entry::getValue)
                        .toList();
                widths.put(id, layout.width(topic));
                boolean seen = !commits.isEmpty();
                for (OffsetAndMetadata commit : commits) {
                    var width = Partitions.numberAfter(WIDTH, commit)
                            .filter(any -> commit.metadata().startsWith(id));
                    width.ifPresent(number -> widths.merge(id, number.intValue(), Math::min));
                    seen &= width.isPresent() && !commit.metadata().contains(UNSEEN);
                }
                if (!seen && layout.width(topic) > 1) {
                    unseen.add(id);
                }
            }
        });
    }

    boolean hasGrown(String topic, Layout layout) {
        return widths.getOrDefault(layout.ids().get(topic), 0) < layout.width(topic);
    }

    boolean isInDoubt(String topic, Layout layout) {
        return hasGrown(topic, layout) || unseen.contains(layout.ids().get(topic));
    }

    /** The group has done all records that were placed by another layout. */
    void settle(Layout layout) {
        layout.ids().forEach((topic, id) -> widths.put(id, layout.width(topic)));
        unseen.removeAll(layout.ids().values());
    }

    /** Its part of a commit's metadata. */
    String inWords(String id) {
        return WIDTH + widths.get(id) + (unseen.contains(id) ? UNSEEN : "");
    }
}
