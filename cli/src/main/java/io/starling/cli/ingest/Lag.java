package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Knows for each partition the last moment at which it had no record that is not done by now. That takes only its end
 * offsets and this process's clock, and no producer's. Any thread may call.
 */
public final class Lag {
    /** It leaves time, within 500 ms, for the word to reach a subscriber. */
    static final long OWN_NANOS = MILLISECONDS.toNanos(300);

    /** Another process's work shows only in its commits. It speaks for itself unless it is dead or frozen. */
    static final long OTHERS_NANOS = MILLISECONDS.toNanos(1_500);

    /** Half a round trip only estimates a question's way to the brokers, so no more than this is believed. */
    private static final long LONGEST_WAY_NANOS = MILLISECONDS.toNanos(50);

    private static final int MOST_ENDS = 100;

    private record End(long offset, int epoch, long atNanos) {}

    /**
     * @param confirmedNanos when the brokers were asked who last confirmed it, or null if they do not
     * @param disputed whether they know different topics of its name
     */
    record Leader(int epoch, @Nullable Long confirmedNanos, boolean disputed) {}

    private static final class Partition {
        /** Those that are not reached yet, by rising offset. */
        final ArrayDeque<End> ends = new ArrayDeque<>();

        long firstEnd = Long.MAX_VALUE;
        long done;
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

        void confirm(long nanos) {
            if (!disputed) {
                confirmedNanos = nanos - confirmedNanos > 0 ? nanos : confirmedNanos;
                everConfirmed = true;
            }
        }

        long lagNanos(long nowNanos) {
            return Math.max(nowNanos - caughtUpNanos, nowNanos - confirmedNanos);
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

        void advance() {
            while (!ends.isEmpty() && ends.element().offset <= done) {
                End end = ends.remove();
                reached = end;
                caughtUpEpoch = end.epoch;
                caughtUpNanos = end.atNanos;
            }
        }
    }

    private final Map<TopicPartition, Partition> partitions = new HashMap<>();
    private boolean listed;
    private @Nullable Long firstAskedNanos;

    /** Also true while the brokers do not say which partitions there are, who leads them, or where they end. */
    public synchronized boolean isBehind(long nowNanos) {
        if (!listed) {
            return firstAskedNanos != null && nowNanos - firstAskedNanos >= OTHERS_NANOS;
        }
        return partitions.values().stream()
                .anyMatch(each -> each.lagNanos(nowNanos) >= (each.own ? OWN_NANOS : OTHERS_NANOS));
    }

    /** Whether one of these may have a record that is not done and older than {@link #OWN_NANOS}. */
    synchronized boolean isOwnBehind(Set<TopicPartition> own, long nowNanos) {
        return own.stream().map(partitions::get).anyMatch(each -> each == null || each.lagNanos(nowNanos) >= OWN_NANOS);
    }

    /** Whether the group has done all that the partitions held when they were first looked at. */
    synchronized boolean hasReachedFirstEnds() {
        return partitions.values().stream().allMatch(each -> each.everConfirmed && each.done >= each.firstEnd);
    }

    synchronized void onFirstQuestion(long nowNanos) {
        firstAskedNanos = nowNanos;
    }

    /** Takes all partitions of the topics. One that this process reads is behind until it is known not to be. */
    synchronized void track(Set<TopicPartition> all, long nowNanos) {
        listed = true;
        partitions.keySet().retainAll(all);
        for (TopicPartition partition : all) {
            partitions.computeIfAbsent(partition, unknown -> {
                var added = new Partition();
                added.caughtUpNanos = nowNanos - OWN_NANOS;
                added.confirmedNanos = added.caughtUpNanos;
                return added;
            });
        }
    }

    synchronized boolean areAllOwn() {
        return partitions.values().stream().allMatch(each -> each.own);
    }

    /** Takes all partitions that any broker knows. One that is not tracked may hold records, so nothing is confirmed. */
    synchronized void onLeaders(Map<TopicPartition, Leader> leaders) {
        boolean allTracked = partitions.keySet().containsAll(leaders.keySet());
        partitions.forEach((name, partition) -> {
            Leader leader = leaders.get(name);
            if (leader != null) {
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
    synchronized void onOwn(Map<TopicPartition, Long> done) {
        partitions.forEach((name, partition) -> {
            partition.own = done.containsKey(name);
            partition.done = done.getOrDefault(name, partition.done);
            partition.advance();
        });
    }

    synchronized void onCommitted(Map<TopicPartition, Long> committed) {
        partitions.forEach((name, partition) -> {
            if (!partition.own) {
                partition.done = committed.getOrDefault(name, 0L);
                partition.advance();
            }
        });
    }
}
