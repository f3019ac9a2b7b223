package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.starling.api.v1.Write;
import io.starling.cli.ingest.Topics.Layout;
import io.starling.model.BadInput;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Settles each topic for its present {@link Widths width} before this process joins its group, or refuses it. Added
 * partitions move keys, each producer does so when it likes, and only the operator can know that all have. On that word
 * all unread records are applied by their sequence numbers. The group then reads them again, which changes nothing.
 *
 * <p>Any number of processes may do so at once, since each sends every object's unread records in order.
 */
final class Settling {
    private static final Logger LOG = Logger.getLogger(Settling.class.getName());

    /** So many records before a partition's end show how the producers work, also to a group that starts at the end. */
    private static final int RECENT_RECORDS = 10_000;

    /** The group has checked those that it has read, so they only need to show which partitioner it was. */
    private static final int RECENT_AT_A_RESTART = 100;

    private final Topics topics;
    private final StoredOffsets stored;
    private final Supplier<Partitions> places;
    private final Stretches stretches;
    private final IsolationLevel isolation;
    private final Consumer<Iterator<Write>> apply;

    /** @param apply returns once all these writes have their outcomes */
    Settling(
            Topics topics,
            StoredOffsets stored,
            Supplier<Partitions> places,
            Stretches stretches,
            IsolationLevel isolation,
            Consumer<Iterator<Write>> apply) {
        this.topics = topics;
        this.stored = stored;
        this.places = places;
        this.stretches = stretches;
        this.isolation = isolation;
        this.apply = apply;
    }

    /** @param promised by topic, the number of partitions that the operator says every producer uses */
    Widths settle(Map<String, Integer> promised) throws IOException {
        Layout layout = topics.layout();
        Widths widths = Widths.of(layout);
        Map<TopicPartition, OffsetAndMetadata> offsets = stored.of(layout.partitions(), layout);
        for (String topic : layout.ids().keySet()) {
            int width = layout.width(topic);
            Collection<OffsetAndMetadata> known = Maps.filterEntries(
                            offsets,
                            each -> each.getKey().topic().equals(topic)
                                    && !layout.isOfAnotherTopic(each.getKey(), each.getValue()))
                    .values();
            if (promised.getOrDefault(topic, width) != width) {
                throw refusal(layout, topic, "not the " + promised.get(topic) + " that --partitions gives");
            }
            boolean hasBegun = !known.isEmpty() && known.stream().allMatch(each -> Widths.namedIn(each) == width);
            if (width == 1 || (hasBegun && known.stream().allMatch(Widths::isVouched))) {
                continue;
            }
            if (promised.containsKey(topic)) {
                applyInOrder(layout, topic, widths);
            } else if (known.stream().anyMatch(each -> showsFewer(each, width))) {
                throw refusal(layout, topic, "which is more than this group has known");
            } else {
                int recent = hasBegun ? RECENT_AT_A_RESTART : RECENT_RECORDS;
                widths.unvouched().put(layout.ids().get(topic), checkKeys(layout, topic, recent));
            }
        }
        return widths;
    }

    private static boolean showsFewer(OffsetAndMetadata commit, int width) {
        long earlier = Widths.namedIn(commit) > 0
                ? Widths.namedIn(commit)
                : Partitions.numberAfter(Partitions.FIRST_WIDTH, commit).orElse(0L);
        return earlier > 0 && earlier < width;
    }

    /** The {@link KeyScout} goes on from where this ends. */
    private KeyPlaces checkKeys(Layout layout, String topic, int recent) throws IOException {
        Map<TopicPartition, Long> from = startsOf(layout, topic);
        Map<TopicPartition, Long> ends = stretches.logEnds.of(from.keySet());
        ends.forEach((partition, end) -> from.merge(partition, end - recent, Math::min));
        topics.offsets(from.keySet(), OffsetSpec.earliest())
                .forEach((partition, oldest) -> from.merge(partition, oldest, Math::max));
        var keys = new KeyPlaces(ends);
        stretches.visit(from, ends, IsolationLevel.READ_UNCOMMITTED, record -> {
            if (!keys.explain(record)) {
                String why = record.key() == null
                        ? "and the record at offset %d of partition %d has no key. Key all records by their object's id"
                        : "but may have had fewer, since no usual producer would put its keys where they are, as at offset %d of partition %d";
                throw refusal(layout, topic, why.formatted(record.offset(), record.partition()));
            }
        });
        return keys;
    }

    private void applyInOrder(Layout layout, String topic, Widths widths) throws IOException {
        LOG.info("Sorting the unread records of " + topic + ", to apply those of each object in order.");
        Map<TopicPartition, Long> from = startsOf(layout, topic);
        Map<TopicPartition, Long> ends = stretches.logEnds.of(from.keySet());
        try (var sorted = new SortedWrites()) {
            stretches.visit(from, ends, isolation, record -> {
                try {
                    sorted.add(PolledBatch.toWrite(record));
                } catch (BadInput setAsideLater) {
                    // The group reads it again.
                }
            });
            widths.check(topics.layout());
            apply.accept(sorted.inOrder());
        }
    }

    private Map<TopicPartition, Long> startsOf(Layout layout, String topic) {
        Partitions partitions = places.get();
        partitions.place(Sets.filter(layout.partitions(), each -> each.topic().equals(topic)), layout);
        return new HashMap<>(Maps.transformValues(partitions.done(), OffsetAndMetadata::offset));
    }

    private static IllegalStateException refusal(Layout layout, String topic, String why) {
        int width = layout.width(topic);
        return new IllegalStateException(
                ("The topic %s has %d partitions, %s. An object's records may then be in several,"
                                + " and reading on would lose fence events. Make sure that every producer"
                                + " knows of all %d, as after a restart, and that Kafka has confirmed what they sent before."
                                + " Then start this again with `--partitions %s=%d`.")
                        .formatted(topic, width, why, width, topic, width));
    }
}
