package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.starling.cli.ingest.Topics.Layout;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * For each partition that this process reads, the offset below which every record is done. An offset carries its topic's
 * id, so that it never counts for a later topic of that name. The consumer resets no offset by itself.
 */
final class Partitions {
    private static final Logger LOG = Logger.getLogger(Partitions.class.getName());

    private static final String EPOCH = " leader-epoch:";
    private static final String FIRST_WIDTH = " first-partitions:";
    private static final String FIRST_END = " first-end:";
    private static final String AT_OLDEST = " at-oldest";

    private final Topics topics;
    private final String group;
    private final @Nullable OffsetSpec start;
    private final Lag lag;
    private final Map<TopicPartition, OffsetAndMetadata> done = new HashMap<>();

    /** The id that each topic had when it was first seen. */
    private final Map<String, String> firstIds = new HashMap<>();

    /**
     * By a topic's id, how many partitions it had when the group began with it, or 0 if it was made again. All records of
     * the others came later, so none may be skipped. The commits pass it on.
     */
    private final Map<String, Integer> firstWidths = new HashMap<>();

    /**
     * Where each partition ended when the group began with it, or when another program had set its offset. What
     * compaction deletes below that is taken to have been missing then. The commits pass it on.
     */
    private final Map<TopicPartition, Long> firstEnds = new HashMap<>();

    /**
     * The oldest offset of each partition that the group has begun, until a record of it is done. A group that waits
     * there for its {@link Growth} has yet to start, so it follows what retention leaves. The commits pass it on.
     */
    private final Map<TopicPartition, Long> firstOldest = new HashMap<>();

    private final Set<TopicPartition> knownToBeCompacted = new HashSet<>();

    private final Widths widths = new Widths();

    /** @param start where a partition without a committed offset starts, or null if that is an error */
    Partitions(Topics topics, String group, @Nullable OffsetSpec start, Lag lag) {
        this.topics = topics;
        this.group = group;
        this.start = start;
        this.lag = lag;
    }

    Map<TopicPartition, OffsetAndMetadata> done() {
        return Map.copyOf(done);
    }

    Widths widths() {
        return widths;
    }

    /** For each of these, whoever reads it, an offset below which no record is still to be sent. */
    Map<TopicPartition, Long> doneByGroup(Set<TopicPartition> wanted, Layout layout) {
        Map<TopicPartition, OffsetAndMetadata> committed =
                done.keySet().containsAll(wanted) ? Map.of() : topics.committed();
        Map<TopicPartition, Long> offsets = new HashMap<>();
        Set<TopicPartition> fresh = new HashSet<>();
        for (TopicPartition partition : wanted) {
            OffsetAndMetadata known = done.getOrDefault(partition, committed.get(partition));
            if (isReadFromStart(partition, known, layout)) {
                offsets.put(partition, 0L);
            } else if (known == null) {
                fresh.add(partition);
            } else {
                offsets.put(partition, known.offset());
            }
        }
        if (!fresh.isEmpty()) {
            offsets.putAll(startsOf(fresh));
        }
        return offsets;
    }

    private boolean isReadFromStart(TopicPartition partition, @Nullable OffsetAndMetadata known, Layout layout) {
        return known == null
                ? partition.partition() >= firstWidths.getOrDefault(layout.ids().get(partition.topic()), 0)
                : layout.isOfAnotherTopic(partition, known);
    }

    /**
     * The leader's epoch goes into the metadata. A consumer that reads one of a deleted topic in its proper field takes
     * the new topic's leaders for outdated, and never fetches from them.
     */
    Map<TopicPartition, OffsetAndMetadata> commits() {
        Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
        done.forEach((partition, each) -> commits.put(
                partition,
                new OffsetAndMetadata(
                        each.offset(),
                        each.metadata()
                                + FIRST_WIDTH
                                + firstWidths.get(each.metadata())
                                + widths.inWords(each.metadata())
                                + (firstEnd(partition) > each.offset() ? FIRST_END + firstEnd(partition) : "")
                                + (waitsAtOldest(partition, each) ? AT_OLDEST : "")
                                + each.leaderEpoch().map(epoch -> EPOCH + epoch).orElse(""))));
        return commits;
    }

    static Optional<Integer> epochOf(OffsetAndMetadata offset) {
        return numberAfter(EPOCH, offset).map(Long::intValue).or(offset::leaderEpoch);
    }

    static Optional<Long> numberAfter(String label, OffsetAndMetadata offset) {
        Matcher number = Pattern.compile(label + "(\\d{1,18})\\b").matcher(offset.metadata());
        return number.find() ? Optional.of(Long.valueOf(number.group(1))) : Optional.empty();
    }

    void onDone(Map<TopicPartition, OffsetAndMetadata> next) {
        firstOldest.keySet().removeAll(next.keySet());
        next.forEach((partition, offset) -> done.computeIfPresent(
                partition,
                (same, before) -> new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), before.metadata())));
        next.forEach((partition, offset) ->
                offset.leaderEpoch().ifPresent(epoch -> lag.onReplicated(partition, offset.offset(), epoch)));
        publish();
    }

    void forget(Collection<TopicPartition> partitions) {
        done.keySet().removeAll(partitions);
        publish();
    }

    /** Whether each of these has an offset in the topic that has its name now. */
    boolean arePlaced(Set<TopicPartition> assigned, Layout layout) {
        return widths.knows(layout)
                && assigned.stream()
                        .allMatch(partition -> done.containsKey(partition)
                                && (!layout.ids().containsKey(partition.topic())
                                        || !layout.isOfAnotherTopic(partition, done.get(partition))));
    }

    /** Finds where each of these goes on. No record may be under way. */
    void place(Set<TopicPartition> assigned, Layout layout) {
        Set<TopicPartition> existing = Sets.intersection(assigned, layout.partitions());
        Map<TopicPartition, OffsetAndMetadata> committed =
                done.keySet().containsAll(existing) && widths.knows(layout) ? Map.of() : topics.committed();
        learnFirstWidths(layout, committed);
        widths.learn(layout, committed);
        learnFirstEnds(Sets.difference(existing, done.keySet()), committed, layout);
        Set<TopicPartition> fresh = new HashSet<>();
        for (TopicPartition partition : existing) {
            String id = layout.ids().get(partition.topic());
            OffsetAndMetadata known = done.getOrDefault(partition, committed.get(partition));
            int firstWidth = Objects.requireNonNull(firstWidths.get(id));
            if (isReadFromStart(partition, known, layout)) {
                String why = firstWidth == 0 ? " is of a topic that was made again" : " was added";
                LOG.warning(partition + why + ", and is read from its start.");
                firstEnds.remove(partition);
                done.put(partition, new OffsetAndMetadata(0, id));
            } else if (known == null) {
                fresh.add(partition);
            } else {
                done.put(partition, new OffsetAndMetadata(known.offset(), epochOf(known), id));
            }
        }
        if (!fresh.isEmpty()) {
            startsOf(fresh).forEach((partition, offset) -> {
                if (offset > 0) {
                    LOG.warning("The group has no offset in " + partition + ", and starts at " + offset + ".");
                }
                done.put(partition, new OffsetAndMetadata(offset, layout.ids().get(partition.topic())));
            });
        }
        publish();
    }

    private void learnFirstEnds(
            Set<TopicPartition> taken, Map<TopicPartition, OffsetAndMetadata> committed, Layout layout) {
        firstOldest.keySet().removeAll(taken);
        Set<TopicPartition> begun = new HashSet<>();
        for (TopicPartition partition : taken) {
            OffsetAndMetadata commit = committed.get(partition);
            if (commit == null || !Layout.namesItsTopic(commit)) {
                begun.add(partition);
            } else {
                firstEnds.put(partition, numberAfter(FIRST_END, commit).orElse(0L));
                if (commit.metadata().contains(AT_OLDEST)) {
                    firstOldest.put(partition, commit.offset());
                }
            }
        }
        firstEnds.putAll(topics.offsets(begun, OffsetSpec.latest()));
        begun.removeIf(partition -> !widths.isInDoubt(partition.topic(), layout));
        firstOldest.putAll(topics.offsets(begun, OffsetSpec.earliest()));
    }

    private boolean waitsAtOldest(TopicPartition partition, OffsetAndMetadata at) {
        return firstOldest.getOrDefault(partition, -1L) == at.offset() && at.offset() < firstEnd(partition);
    }

    private long firstEnd(TopicPartition partition) {
        return firstEnds.getOrDefault(partition, 0L);
    }

    /** The first offset from this one on at which {@link #onCompacted} has something to do. */
    long firstToCheck(TopicPartition partition, long offset) {
        return knownToBeCompacted.contains(partition) ? Math.max(offset, firstEnd(partition)) : offset;
    }

    /** @throws IllegalStateException if that record came after the group had begun */
    void onCompacted(TopicPartition partition, long offset) {
        if (offset >= firstEnd(partition)) {
            throw gap(
                    partition,
                    "Kafka's compaction has deleted records of %s unread, first at offset %d"
                            .formatted(partition, offset),
                    "--to-offset " + Objects.requireNonNull(done.get(partition)).offset());
        }
        knownToBeCompacted.add(partition);
        LOG.warning(partition + " is compacted below offset " + firstEnd(partition)
                + ", so tags and removals may be missing.");
    }

    private void learnFirstWidths(Layout layout, Map<TopicPartition, OffsetAndMetadata> committed) {
        layout.ids().forEach((topic, id) -> {
            boolean remade = !firstIds.computeIfAbsent(topic, first -> id).equals(id);
            firstWidths.merge(id, remade ? 0 : layout.width(topic), Math::min);
        });
        committed.forEach((partition, offset) -> {
            String id = layout.ids().get(partition.topic());
            if (id != null && offset != null) {
                (layout.isOfAnotherTopic(partition, offset)
                                ? Optional.of(0)
                                : numberAfter(FIRST_WIDTH, offset).map(Long::intValue))
                        .ifPresent(width -> firstWidths.merge(id, width, Math::min));
            }
        });
    }

    /**
     * Goes back in a log that was cut short, since its offsets are given to other records.
     *
     * @throws IllegalStateException if records were deleted unread
     */
    void onOutOfRange(OffsetOutOfRangeException failure) {
        Map<TopicPartition, Long> refused = Maps.filterEntries(
                failure.offsetOutOfRangePartitions(),
                entry -> done.containsKey(entry.getKey())
                        && done.get(entry.getKey()).offset() == entry.getValue());
        Map<TopicPartition, OffsetAndMetadata> divergent =
                failure instanceof LogTruncationException cut ? cut.divergentOffsets() : Map.of();
        topics.offsets(Set.copyOf(refused.keySet()), OffsetSpec.earliest()).forEach((partition, oldest) -> {
            OffsetAndMetadata before = Objects.requireNonNull(done.get(partition));
            if (before.offset() < oldest && oldest <= firstEnd(partition) && waitsAtOldest(partition, before)) {
                LOG.warning("Kafka has deleted the oldest records of " + partition
                        + " before the group did any, so it starts at " + oldest + ".");
                firstOldest.put(partition, oldest);
                done.put(partition, new OffsetAndMetadata(oldest, before.metadata()));
                return;
            }
            if (before.offset() < oldest) {
                throw gap(
                        partition,
                        "Kafka has deleted the records %d to %d of %s unread"
                                .formatted(before.offset(), oldest - 1, partition),
                        "--to-earliest");
            }
            long offset =
                    divergent.containsKey(partition) ? divergent.get(partition).offset() : oldest;
            LOG.warning("Kafka has cut " + partition + " short, so it is read again from offset " + offset + ".");
            done.put(partition, new OffsetAndMetadata(offset, before.metadata()));
        });
        publish();
    }

    private IllegalStateException gap(TopicPartition partition, String what, String reset) {
        return new IllegalStateException(("%s, so tags and removals may be"
                        + " missing. To go on without them, stop the group's processes and run `kafka-consumer-groups.sh"
                        + " --bootstrap-server BROKER --group %s --topic %s:%d --reset-offsets %s --execute`."
                        + " Then have the producers send their objects' tags and removals again.")
                .formatted(what, group, partition.topic(), partition.partition(), reset));
    }

    private Map<TopicPartition, Long> startsOf(Set<TopicPartition> fresh) {
        if (start == null) {
            throw new IllegalStateException("The group has no offsets in " + fresh + ", and auto.offset.reset is none");
        }
        // The ends come first, so that no record falls between the two. A time after the last record gives -1.
        Map<TopicPartition, Long> starts = topics.offsets(fresh, OffsetSpec.latest());
        starts.putAll(Maps.filterValues(topics.offsets(fresh, start), offset -> offset >= 0));
        return starts;
    }

    private void publish() {
        lag.onOwn(Maps.transformValues(done, OffsetAndMetadata::offset));
    }
}
