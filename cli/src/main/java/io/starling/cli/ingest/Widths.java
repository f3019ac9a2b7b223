package io.starling.cli.ingest;

import com.google.common.collect.ImmutableMap;
import io.starling.cli.ingest.Topics.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * For each topic's id, the number of partitions for which it is settled: all of a key's records that have not applied
 * are in one partition, and will be. Partitions may be read side by side only while that holds. The commits pass it on.
 *
 * @param unvouched by id, the topics for which the operator has not given their word, so that only the keys say so
 */
record Widths(Map<String, Integer> byTopicId, Map<String, KeyPlaces> unvouched) {
    private static final String LABEL = " settled-partitions:";

    /** As 0.7.0 spells it: a producer may not know of a growth from before the group began. */
    private static final String UNVOUCHED = " young-group";

    /** A topic has grown or was made again, or a key shows it. No record that may have come since has been given out. */
    static final class Outgrown extends IllegalStateException {
        private static final long serialVersionUID = 1;

        Outgrown(String topic) {
            super("The topic " + topic + " has other partitions than before.");
        }
    }

    static Widths of(Layout layout) {
        return new Widths(
                layout.ids().entrySet().stream()
                        .collect(ImmutableMap.toImmutableMap(Map.Entry::getValue, each -> layout.width(each.getKey()))),
                new HashMap<>());
    }

    /** Gives 0 for an offset that another program has set. */
    static int namedIn(OffsetAndMetadata commit) {
        return Partitions.numberAfter(LABEL, commit).orElse(0L).intValue();
    }

    static boolean isVouched(OffsetAndMetadata commit) {
        return !commit.metadata().contains(UNVOUCHED);
    }

    String inWords(String topicId) {
        return LABEL
                + Objects.requireNonNull(byTopicId.get(topicId))
                + (unvouched.containsKey(topicId) ? UNVOUCHED : "");
    }

    /** @throws Outgrown if it has a partition that is not settled */
    void check(Layout layout) {
        layout.partitions().forEach(each -> {
            if (each.partition() >= byTopicId.getOrDefault(layout.ids().get(each.topic()), 0)) {
                throw new Outgrown(each.topic());
            }
        });
    }
}
