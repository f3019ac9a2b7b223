package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.starling.cli.ingest.Bookmarks.Bookmark;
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
    static final String FIRST_WIDTH = " first-partitions:";

    private final Topics topics;
    private final String group;
    private final @Nullable OffsetSpec start;
    private final Lag lag;
    private final StoredOffsets stored;
    private final Map<TopicPartition, OffsetAndMetadata> done = new HashMap<>();

    /** The id that each topic had when it was first seen. */
    private final Map<String, String> firstIds;

    /**
     * By a topic's id, how many partitions it had when the group began with it, or 0 if it was made again. All records of
     * the others came later, so none may be skipped. The commits pass it on.
     */
    private final Map<String, Integer> firstWidths = new HashMap<>();

    private final Map<TopicPartition, Backlog> backlogs = new HashMap<>();

    /**
     * @param start where a partition without a committed offset starts, or null if that is an error
     * @param firstIds is kept up to date, and passes from each reader of a process to the next
     */
    Partitions(
            Topics topics,
            String group,
            @Nullable OffsetSpec start,
            Lag lag,
            StoredOffsets stored,
            Map<String, String> firstIds) {
        this.firstIds = firstIds;
        this.topics = topics;
        this.group = group;
        this.start = start;
        this.lag = lag;
        this.stored = stored;
    }

    Map<TopicPartition, OffsetAndMetadata> done() {
        return Map.copyOf(done);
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
    Map<TopicPartition, OffsetAndMetadata> commits(Widths widths) {
        Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
        done.forEach((partition, each) -> commits.put(
                partition,
                new OffsetAndMetadata(
                        each.offset(),
                        each.metadata()
                                + stored.destination.inWords()
                                + widths.inWords(each.metadata())
                                + FIRST_WIDTH
                                + firstWidths.get(each.metadata())
                                + backlog(partition).inWords(each.offset())
                                + each.leaderEpoch().map(epoch -> EPOCH + epoch).orElse(""))));
        return commits;
    }

    Map<TopicPartition, Bookmark> toBookmarks() {
        return Map.copyOf(Maps.transformValues(
                done,
                each -> new Bookmark(
                        each.metadata(),
                        firstWidths.getOrDefault(each.metadata(), 0),
                        each.offset(),
                        each.leaderEpoch())));
    }

    static Optional<Integer> epochOf(OffsetAndMetadata offset) {
        return offset.leaderEpoch().or(() -> numberAfter(EPOCH, offset).map(Long::intValue));
    }

    static Optional<Long> numberAfter(String label, OffsetAndMetadata offset) {
        Matcher number = Pattern.compile(label + "(\\d{1,18})\\b").matcher(offset.metadata());
        return number.find() ? Optional.of(Long.valueOf(number.group(1))) : Optional.empty();
    }

    void onDone(Map<TopicPartition, OffsetAndMetadata> next) {
        next.keySet().forEach(partition -> backlog(partition).oldest = -1);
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
        return assigned.stream()
                .allMatch(partition -> done.containsKey(partition)
                        && (!layout.ids().containsKey(partition.topic())
                                || !layout.isOfAnotherTopic(partition, done.get(partition))));
    }

    /** Finds where each of these goes on. No record may be under way. */
    void place(Set<TopicPartition> assigned, Layout layout) {
        Set<TopicPartition> existing = Sets.intersection(assigned, layout.partitions());
        Set<TopicPartition> taken = Set.copyOf(Sets.difference(existing, done.keySet()));
        Map<TopicPartition, OffsetAndMetadata> committed = taken.isEmpty() ? Map.of() : stored.of(taken, layout);
        learnFirstWidths(layout, committed);
        learnBacklogs(taken, committed);
        Set<TopicPartition> fresh = new HashSet<>();
        for (TopicPartition partition : existing) {
            String id = layout.ids().get(partition.topic());
            OffsetAndMetadata known = done.getOrDefault(partition, committed.get(partition));
            int firstWidth = Objects.requireNonNull(firstWidths.get(id));
            if (isReadFromStart(partition, known, layout)) {
                String why = firstWidth == 0 ? " is of a topic that was made again" : " was added";
                LOG.warning(partition + why + ", and is read from its start.");
                backlogs.remove(partition);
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
        addEpochs();
        publish();
    }

    /** Only with an epoch does the consumer notice a log that was cut short and has grown past its offset again. */
    private void addEpochs() {
        var bare = Maps.filterValues(
                done, each -> each.offset() > 0 && each.leaderEpoch().isEmpty());
        topics.ends(Set.copyOf(bare.keySet()))
                .forEach((partition, end) -> done.computeIfPresent(
                        partition,
                        (same, each) -> each.offset() > end.offset()
                                ? each
                                : new OffsetAndMetadata(each.offset(), end.leaderEpoch(), each.metadata())));
    }

    private void learnBacklogs(Set<TopicPartition> taken, Map<TopicPartition, OffsetAndMetadata> committed) {
        Set<TopicPartition> begun = new HashSet<>();
        for (TopicPartition partition : taken) {
            OffsetAndMetadata commit = committed.get(partition);
            if (commit == null || !Layout.namesItsTopic(commit)) {
                begun.add(partition);
            } else {
                backlogs.put(partition, Backlog.of(commit));
            }
        }
        topics.offsets(begun, OffsetSpec.latest())
                .forEach((partition, end) ->
                        backlogs.put(partition, new Backlog(end, committed.containsKey(partition))));
        topics.offsets(begun, OffsetSpec.earliest()).forEach((partition, oldest) -> backlog(partition).oldest = oldest);
    }

    private Backlog backlog(TopicPartition partition) {
        return backlogs.computeIfAbsent(partition, none -> new Backlog(0, false));
    }

    /** The first offset from this one on at which {@link #onCompacted} has something to do. */
    long firstToCheck(TopicPartition partition, long offset) {
        Backlog backlog = backlog(partition);
        return backlog.warned ? Math.max(offset, backlog.end) : offset;
    }

    /**
     * Returns the offset from which further gaps in the same poll matter.
     *
     * @throws Gap unless an operator has accepted it
     */
    long onCompacted(TopicPartition partition, long offset) {
        Backlog backlog = backlog(partition);
        if (offset >= backlog.end) {
            throw new Gap(
                    "Kafka's compaction has deleted records of %s unread, first at offset %d"
                            .formatted(partition, offset),
                    reset(
                            partition,
                            "--to-offset "
                                    + Objects.requireNonNull(done.get(partition))
                                            .offset()));
        }
        if (!backlog.accepted) {
            throw new Gap(
                    "Kafka's compaction has deleted records that %s had before the group began".formatted(partition),
                    "--group %s --topic %s --reset-offsets --to-earliest".formatted(group, partition.topic()));
        }
        backlog.warned = true;
        LOG.warning(partition + " is compacted below offset " + backlog.end
                + ", so tags, fields and removals may be missing.");
        return backlog.end;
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
     * @throws Gap if records were deleted unread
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
            Backlog backlog = backlog(partition);
            if (before.offset() < oldest && oldest <= backlog.end && backlog.waitsAt(before.offset())) {
                LOG.warning("Kafka has deleted the oldest records of " + partition
                        + " before the group did any, so it starts at " + oldest + ".");
                backlog.oldest = oldest;
                done.put(partition, new OffsetAndMetadata(oldest, before.metadata()));
                return;
            }
            if (before.offset() < oldest) {
                throw new Gap(
                        "Kafka has deleted the records %d to %d of %s unread"
                                .formatted(before.offset(), oldest - 1, partition),
                        reset(partition, "--to-earliest"));
            }
            long offset =
                    divergent.containsKey(partition) ? divergent.get(partition).offset() : oldest;
            LOG.warning("Kafka has cut " + partition + " short, so it is read again from offset " + offset + ".");
            done.put(partition, new OffsetAndMetadata(offset, before.metadata()));
        });
        addEpochs();
        publish();
    }

    private String reset(TopicPartition partition, String where) {
        return "--group %s --topic %s:%d --reset-offsets %s"
                .formatted(group, partition.topic(), partition.partition(), where);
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
        lag.onOwn(done);
    }
}
