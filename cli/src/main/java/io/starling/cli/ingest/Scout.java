package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads ahead in all partitions of some topics, whoever has them, and applies one kind of record. It commits nothing. */
final class Scout implements AutoCloseable {
    /** Returns once the records have their outcomes. */
    interface Sink {
        void apply(ConsumerRecords<byte[], byte[]> records);
    }

    /** Where the partitions' logs end now. */
    interface Ends {
        Map<TopicPartition, Long> of(Set<TopicPartition> partitions);
    }

    /** A consumer of no group, with the budgets that must be renewed for each of its polls. */
    record Source(Consumer<byte[], byte[]> consumer, List<PollBudget> budgets) {}

    private static final Duration POLL = Duration.ofMillis(10);

    private final Source source;
    private final Ends ends;
    private final Predicate<ConsumerRecord<byte[], byte[]>> wanted;
    private final @Nullable Scout before;
    private final Sink sink;
    private final Runnable meanwhile;

    /** Below these, all wanted records are applied. */
    private final Map<TopicPartition, Long> reached;

    /** No record below these can overtake a wanted one. */
    private final Map<TopicPartition, Long> cleared = new HashMap<>();

    /** What was in the partitions before the {@link #target} was asked for, and is cleared once that is reached. */
    private final Map<TopicPartition, Long> seen = new HashMap<>();

    private @Nullable Map<TopicPartition, Long> target;
    private ConsumerRecords<byte[], byte[]> held = ConsumerRecords.empty();

    /** @param before has the records that this one's must not overtake */
    Scout(
            Source source,
            Ends ends,
            Map<TopicPartition, Long> starts,
            Predicate<ConsumerRecord<byte[], byte[]>> wanted,
            @Nullable Scout before,
            Sink sink,
            Runnable meanwhile) {
        this.source = source;
        this.ends = ends;
        this.wanted = wanted;
        this.before = before;
        this.sink = sink;
        this.meanwhile = meanwhile;
        reached = new HashMap<>(starts);
        source.consumer.assign(starts.keySet());
        starts.forEach(source.consumer::seek);
    }

    static boolean covers(Map<TopicPartition, Long> offsets, Map<TopicPartition, Long> others) {
        return others.entrySet().stream().allMatch(each -> offsets.getOrDefault(each.getKey(), 0L) >= each.getValue());
    }

    /** Leaves out what the group has done. */
    void skipTo(Map<TopicPartition, Long> done) {
        done.forEach((partition, offset) -> {
            if (held.nextOffsets().isEmpty() && offset > reached.getOrDefault(partition, offset)) {
                reached.put(partition, offset);
                source.consumer.seek(partition, offset);
            }
        });
    }

    /** Applies all wanted records that were written before these. Returns false if it must go on after the deadline. */
    boolean clear(ConsumerRecords<?, ?> records, long deadlineNanos) {
        Map<TopicPartition, OffsetAndMetadata> next = Maps.filterKeys(records.nextOffsets(), reached::containsKey);
        return clear(Maps.transformValues(next, OffsetAndMetadata::offset), deadlineNanos);
    }

    private boolean clear(Map<TopicPartition, Long> next, long deadlineNanos) {
        if (target != null) { // A new leader may have cut a log short.
            Map<TopicPartition, Long> lowered = new HashMap<>(target);
            ends.of(target.keySet()).forEach((partition, end) -> lowered.merge(partition, end, Math::min));
            target = lowered;
        }
        while (!covers(cleared, next)) {
            if (target == null) {
                if (seen.isEmpty()) { // One round clears the whole backlog, so that the reader does not stop at its
                    // start.
                    seen.putAll(ends.of(Set.copyOf(reached.keySet())));
                }
                next.forEach((partition, offset) -> seen.merge(partition, offset, Math::max));
                target = ends.of(Set.copyOf(reached.keySet()));
                source.consumer.resume(target.keySet());
            }
            if (before != null) { // Both wait at once, for their fetches and for the same open transactions.
                if (!covers(reached, target)) {
                    fetch(target);
                }
                if (!before.clear(target, deadlineNanos)) {
                    return false;
                }
            }
            while (!covers(reached, target)) {
                if (System.nanoTime() - deadlineNanos >= 0 || !step(target, deadlineNanos)) {
                    return false;
                }
            }
            cleared.putAll(seen);
            target.forEach((partition, offset) -> seen.merge(partition, offset, Math::max));
            target = null;
        }
        return true;
    }

    @Override
    public void close() {
        source.consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    /** It holds nothing beyond these ends, for which the scout before it would have to go further. */
    private void fetch(Map<TopicPartition, Long> upTo) {
        if (!held.nextOffsets().isEmpty()) {
            return;
        }
        meanwhile.run();
        source.budgets.forEach(PollBudget::renew);
        ConsumerRecords<byte[], byte[]> all = source.consumer.poll(POLL);
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> chosen = new HashMap<>();
        Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>(all.nextOffsets());
        all.nextOffsets().forEach((partition, after) -> {
            long limit = before == null
                    ? Long.MAX_VALUE
                    : Math.max(upTo.getOrDefault(partition, 0L), reached.getOrDefault(partition, 0L));
            chosen.put(
                    partition,
                    all.records(partition).stream()
                            .filter(each -> each.offset() < limit && wanted.test(each))
                            .toList());
            if (after.offset() > limit) {
                next.put(partition, new OffsetAndMetadata(limit));
                source.consumer.seek(partition, limit);
                source.consumer.pause(Set.of(partition));
            }
        });
        held = new ConsumerRecords<>(chosen, next);
    }

    private boolean step(Map<TopicPartition, Long> upTo, long deadlineNanos) {
        fetch(upTo);
        if (held.count() > 0) {
            if (before != null && !before.clear(held, deadlineNanos)) {
                return false;
            }
            sink.apply(held);
        }
        held.nextOffsets().forEach((partition, next) -> reached.put(partition, next.offset()));
        held = ConsumerRecords.empty();
        return true;
    }
}
