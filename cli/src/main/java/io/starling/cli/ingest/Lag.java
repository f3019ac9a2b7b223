package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.client.SourceLag;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Knows for each partition the last moment at which it had no record that is not done by now. That takes only its end
 * offsets and this process's clock, and no producer's. Any thread may call.
 */
final class Lag {
    /** Half a round trip only estimates a question's way to the brokers, so no more than this is believed. */
    private static final long LONGEST_WAY_NANOS = MILLISECONDS.toNanos(50);

    private static final long UNKNOWN_NANOS = DAYS.toNanos(365);
    private static final int MOST_ENDS = 100;

    private static final OffsetAndMetadata NOTHING = new OffsetAndMetadata(0);

    record End(long offset, int epoch, long atNanos) {}

    /**
     * @param confirmedNanos when the brokers were asked who last confirmed it, or null if they do not
     * @param disputed whether they know different topics of its name
     */
    record Leader(String topicId, int epoch, @Nullable Long confirmedNanos, boolean disputed) {}

    private static final class Partition {
        /** Those that are not reached yet, by rising offset. */
        final ArrayDeque<End> ends = new ArrayDeque<>();

        long firstEnd = Long.MAX_VALUE;
        String topicId = "";
        OffsetAndMetadata done = NOTHING;
        long caughtUpNanos;
        int caughtUpEpoch;
        boolean own;
        int epoch = -1;
        long wayNanos = LONGEST_WAY_NANOS;

        @Nullable
        Long newestAskedNanos;

        /** Up to then it had no later leader, whose records the ends would lack. */
        long confirmedNanos;

        boolean everConfirmed;
        boolean disputed;

        @Nullable
        End reached;

        /** It was done in a log that Kafka has since cut short, so other records take its offsets. */
        @Nullable
        OffsetAndMetadata truncated;

        void confirm(long nanos) {
            if (!disputed) {
                confirmedNanos = nanos - confirmedNanos > 0 ? nanos : confirmedNanos;
                everConfirmed = true;
            }
        }

        long lagNanos(long nowNanos) {
            return Math.max(nowNanos - caughtUpNanos, nowNanos - confirmedNanos);
        }

        long doneOffset() {
            return Topics.Layout.isOfAnotherTopic(topicId, done) || done.equals(truncated) ? 0 : done.offset();
        }

        /** The ends since the last topic was confirmed may be the next one's, and were compared with the wrong offset. */
        void onTopic(String id) {
            if (!id.equals(topicId)) {
                topicId = id;
                ends.clear();
                reached = null;
                firstEnd = Long.MAX_VALUE;
                caughtUpNanos = caughtUpNanos - confirmedNanos > 0 ? confirmedNanos : caughtUpNanos;
            }
        }

        /** What the last leader said after it was last confirmed may have been outdated. */
        void onEpoch(int next) {
            if (next != epoch) {
                ends.removeIf(end -> end.epoch < next && end.atNanos - confirmedNanos > 0);
                if (caughtUpEpoch < next && caughtUpNanos - confirmedNanos > 0) {
                    caughtUpNanos = confirmedNanos;
                }
                firstEnd = Long.MAX_VALUE;
                epoch = next;
            }
        }

        void onEnd(long end, int endsEpoch, long askedNanos, long answeredNanos) {
            if (endsEpoch < epoch || (newestAskedNanos != null && askedNanos - newestAskedNanos < 0)) {
                return;
            }
            newestAskedNanos = askedNanos;
            wayNanos = Math.min(wayNanos, (answeredNanos - askedNanos) / 2);
            firstEnd = Math.min(firstEnd, end);
            ends.removeIf(earlier -> earlier.offset >= end);
            ends.add(new End(end, endsEpoch, askedNanos + wayNanos));
            advance();
            if (ends.size() > MOST_ENDS) {
                ends.remove();
            }
        }

        /** A later leader that lacks a record that is done has lost it. The consumer may learn that much later. */
        boolean showsTruncation(End end) {
            return end.offset < doneOffset()
                    && Partitions.epochOf(done).orElse(Integer.MAX_VALUE) < Math.min(end.epoch, epoch);
        }

        void advance() {
            if (!ends.isEmpty() && showsTruncation(ends.element())) {
                truncated = done;
            }
            while (!ends.isEmpty() && ends.element().offset <= doneOffset()) {
                End end = ends.remove();
                reached = end;
                caughtUpEpoch = end.epoch;
                caughtUpNanos = end.atNanos;
            }
        }
    }

    private final Map<TopicPartition, Partition> partitions = new HashMap<>();

    /** Those that any broker knows. */
    private Set<TopicPartition> led = Set.of();

    private @Nullable Long listedNanos;
    private boolean assigned;

    /**
     * What this process can vouch for in a topic. Another's partitions are judged by its commits, which come late. So they
     * have a lag of their own, which matters only while they are quiet and have no reader.
     */
    synchronized List<SourceLag> of(String topic, String source, long nowNanos) {
        int width = Stream.concat(partitions.keySet().stream(), led.stream())
                .filter(each -> each.topic().equals(topic))
                .mapToInt(each -> each.partition() + 1)
                .max()
                .orElse(0);
        if (width == 0 && listedNanos != null) {
            // A topic that was deleted holds nothing.
            return List.of(new SourceLag(source, toLag(nowNanos - listedNanos), 1, List.of(0), true));
        }
        List<SourceLag> lags = new ArrayList<>();
        for (boolean own : new boolean[] {true, false}) {
            List<Integer> known = new ArrayList<>();
            long lagNanos = 0;
            for (Map.Entry<TopicPartition, Partition> each : partitions.entrySet()) {
                Partition partition = each.getValue();
                if (partition.own == own
                        && each.getKey().topic().equals(topic)
                        && partition.lagNanos(nowNanos) < UNKNOWN_NANOS / 2) {
                    known.add(each.getKey().partition());
                    lagNanos = Math.max(lagNanos, partition.lagNanos(nowNanos));
                }
            }
            if (!known.isEmpty()) {
                lags.add(new SourceLag(source, toLag(lagNanos), width, known, true));
            }
        }
        return lags.isEmpty()
                ? List.of(SourceLag.of(source, Duration.ZERO, Math.max(1, width), List.of()))
                : List.copyOf(lags);
    }

    /** Where its leader's log has lately ended, or 0 if that is all done or not known. */
    synchronized long newestEnd(TopicPartition name) {
        Partition partition = partitions.get(name);
        return partition == null || partition.ends.isEmpty() ? 0 : partition.ends.getLast().offset;
    }

    private static Duration toLag(long nanos) {
        return Duration.ofNanos(Math.max(0, nanos));
    }

    /** Whether the group has done all that the partitions held when they were first looked at. */
    synchronized boolean hasReachedFirstEnds() {
        return partitions.values().stream().allMatch(each -> each.everConfirmed && each.doneOffset() >= each.firstEnd);
    }

    /** Takes all partitions of the topics. Each is behind until it is known not to be. */
    synchronized void track(Set<TopicPartition> all, long askedNanos) {
        listedNanos = askedNanos;
        partitions.keySet().retainAll(all);
        for (TopicPartition partition : all) {
            partitions.computeIfAbsent(partition, unknown -> {
                var added = new Partition();
                added.caughtUpNanos = askedNanos - UNKNOWN_NANOS;
                added.confirmedNanos = added.caughtUpNanos;
                return added;
            });
        }
    }

    /** Whether this process is a member of its group, and the group has a place in some partition. */
    synchronized boolean hasJoined() {
        return assigned && partitions.values().stream().anyMatch(each -> !each.done.equals(NOTHING));
    }

    synchronized boolean areAllOwn() {
        return partitions.values().stream().allMatch(each -> each.own);
    }

    /** Takes all partitions that any broker knows. One that is not tracked may hold records, so nothing is confirmed. */
    synchronized void onLeaders(Map<TopicPartition, Leader> leaders) {
        led = Set.copyOf(leaders.keySet());
        boolean allTracked = partitions.keySet().containsAll(leaders.keySet());
        partitions.forEach((name, partition) -> {
            Leader leader = leaders.get(name);
            if (leader != null) {
                partition.onTopic(leader.topicId);
                partition.onEpoch(leader.epoch);
                partition.disputed = !allTracked || leader.disputed;
                if (leader.confirmedNanos != null) {
                    partition.confirm(leader.confirmedNanos + partition.wayNanos);
                }
            }
        });
    }

    /** Answers may come out of order, and from a leader that has been replaced. */
    synchronized void onEnds(Map<TopicPartition, ListOffsetsResultInfo> ends, long askedNanos, long answeredNanos) {
        ends.forEach((name, answer) -> {
            Partition partition = partitions.get(name);
            if (partition != null) {
                partition.onEnd(
                        answer.offset(), answer.leaderEpoch().orElse(Integer.MAX_VALUE), askedNanos, answeredNanos);
            }
        });
    }

    /**
     * A consumer has got the record before this offset, which the leader of this epoch wrote. So the in-sync replicas
     * still followed that one when its log was shorter, whether or not they answer this process.
     */
    synchronized void onReplicated(TopicPartition name, long offset, int epoch) {
        Partition partition = partitions.get(name);
        if (partition != null && partition.epoch == epoch) {
            Stream.concat(Stream.ofNullable(partition.reached), partition.ends.stream())
                    .filter(end -> end.epoch == epoch && end.offset < offset)
                    .forEach(end -> partition.confirm(end.atNanos));
        }
    }

    /** Takes every partition that this process reads, with the offset below which its records are done. */
    synchronized void onOwn(Map<TopicPartition, OffsetAndMetadata> done) {
        assigned = true;
        partitions.forEach((name, partition) -> {
            partition.own = done.containsKey(name);
            partition.done = done.getOrDefault(name, partition.done);
            partition.advance();
        });
    }

    synchronized void onCommitted(Map<TopicPartition, OffsetAndMetadata> committed) {
        partitions.forEach((name, partition) -> {
            if (!partition.own) {
                partition.done = committed.getOrDefault(name, NOTHING);
                partition.advance();
            }
        });
    }
}
