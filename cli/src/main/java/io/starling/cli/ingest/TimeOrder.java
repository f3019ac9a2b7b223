package io.starling.cli.ingest;

import com.google.common.collect.Maps;
import io.starling.cli.ingest.Lag.Progress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Merges a topic's partitions while keys may have moved between them, as {@link Growth} tells. A record waits until each
 * partition has been fetched as far as it reached then, or the room runs short. Among those that wait, {@link IdOrder} keeps each
 * id's order. The timestamps only choose the partition that goes on. One thread uses it.
 */
final class TimeOrder {
    static final long MOST_BYTES = 32 << 20;

    private record Topic(IdOrder ids, Pace pace) {}

    private record Turn(long time, HeldRecords records) {
        Turn(HeldRecords records) {
            this(records.turnTime(), records);
        }
    }

    private static final Comparator<Turn> EARLIEST =
            Comparator.comparingLong(Turn::time).thenComparingInt(each -> each.records.partition.partition());

    private final Lag lag;
    private final Map<TopicPartition, HeldRecords> held = new HashMap<>();
    private final Map<String, Topic> topics = new HashMap<>();

    TimeOrder(Lag lag) {
        this.lag = lag;
    }

    /**
     * Returns where each partition of the poll must be fetched from next, which is earlier if there was no room for all.
     *
     * @param from where the poll began, in each partition that this process reads
     */
    Map<TopicPartition, OffsetAndMetadata> add(
            ConsumerRecords<byte[], byte[]> records, Map<TopicPartition, Long> from, long nowNanos) {
        boolean full = heldBytes() >= MOST_BYTES;
        Map<TopicPartition, OffsetAndMetadata> ends = new HashMap<>(records.nextOffsets());
        ends.replaceAll((partition, next) -> held.computeIfAbsent(
                        partition,
                        none -> new HeldRecords(
                                partition, from.getOrDefault(partition, 0L), topic(partition.topic()).ids))
                .add(records.records(partition), next, full ? MOST_BYTES / from.size() : Long.MAX_VALUE, nowNanos));
        return ends;
    }

    /** Once the room is full, those that have their share of it, among so many. */
    Set<TopicPartition> sated(int partitions) {
        boolean full = heldBytes() >= MOST_BYTES;
        return Set.copyOf(Maps.filterValues(held, each -> full && each.bytes() >= MOST_BYTES / partitions)
                .keySet());
    }

    void drop(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            Topic topic = topic(partition.topic());
            topic.pace.drop(partition.partition());
            if (held.remove(partition) != null) {
                topic.ids.drop(partition.partition());
            }
        }
    }

    /** What a commit of this offset tells the other processes. */
    String inWords(TopicPartition partition, long offset) {
        return topic(partition.topic()).pace.inWords(partition.partition(), offset);
    }

    /** Gives up the records whose turn has come. It must follow each {@link #add}. */
    Polled take(Set<TopicPartition> own, Map<String, Growth> growthByTopic) {
        var out = new Polled();
        Set<String> merged = new HashSet<>();
        growthByTopic.forEach((topic, growth) -> {
            if (growth.isPossible() || growth.isYoung()) {
                Map<TopicPartition, Progress> progress =
                        Maps.filterKeys(lag.progressOf(topic), growth.isPossible() ? all -> true : own::contains);
                merge(progress, own, topic(topic).pace, growth, out);
                merged.add(topic);
                progress.values().stream()
                        .mapToLong(Progress::caughtUpNanos)
                        .min()
                        .ifPresent(growth::onCaughtUp);
            }
        });
        for (HeldRecords each : List.copyOf(held.values())) {
            if (each.isEmpty() || !merged.contains(each.partition.topic())) {
                each.passRest(out);
                held.remove(each.partition);
            }
        }
        return out;
    }

    private long heldBytes() {
        return held.values().stream().mapToLong(HeldRecords::bytes).sum();
    }

    private Topic topic(String name) {
        return topics.computeIfAbsent(name, none -> new Topic(new IdOrder(), new Pace()));
    }

    private void merge(
            Map<TopicPartition, Progress> all, Set<TopicPartition> own, Pace pace, Growth growth, Polled out) {
        var ready = new PriorityQueue<>(EARLIEST);
        List<HeldRecords> waiting = new ArrayList<>();
        List<Progress> others = new ArrayList<>();
        long enoughBytes = MOST_BYTES / Math.max(1, own.size()) / 2;
        ToLongFunction<HeldRecords> wholeNanos =
                each -> Objects.requireNonNull(all.get(each.partition)).endedBelowNanos(each.end());
        long clearNanos = Long.MAX_VALUE; // The own partitions that show too little had no more by then.
        for (Map.Entry<TopicPartition, Progress> each : all.entrySet()) {
            HeldRecords records = held.get(each.getKey());
            if (records != null && !records.isEmpty()) {
                records.merge();
                pace.onOwn(records);
                waiting.add(records);
                if (records.bytes() < enoughBytes) {
                    clearNanos = Math.min(clearNanos, wholeNanos.applyAsLong(records));
                }
            } else if (own.contains(each.getKey())) {
                clearNanos = Math.min(clearNanos, each.getValue().caughtUpNanos());
            } else {
                pace.onOther(each.getKey().partition(), each.getValue());
                others.add(each.getValue());
            }
        }
        waiting.forEach(each -> ready.add(new Turn(each)));
        long allWholeNanos = waiting.stream().mapToLong(wholeNanos).min().orElse(Long.MAX_VALUE);
        long bytes = heldBytes();
        Map<Long, Long> latestByFetch = new HashMap<>();
        long skippedNanos = Long.MAX_VALUE; // Likewise for those whose turn has been skipped.
        long skippedTime = Long.MAX_VALUE;
        while (!ready.isEmpty()) {
            if (bytes < MOST_BYTES / 2) {
                clearNanos = Math.min(clearNanos, allWholeNanos);
            }
            HeldRecords earliest = ready.remove().records;
            long fetchedNanos = earliest.first().fetchedNanos();
            long time = earliest.firstTime();
            if (fetchedNanos > clearNanos
                    || (fetchedNanos > skippedNanos && time > skippedTime)
                    || time
                            > latestByFetch.computeIfAbsent(
                                    fetchedNanos, nanos -> pace.latestTime(others, nanos, growth))) {
                skippedNanos = Math.min(skippedNanos, wholeNanos.applyAsLong(earliest));
                skippedTime = Math.min(skippedTime, time);
                continue;
            }
            long bytesBefore = earliest.bytes();
            earliest.passFirst(out);
            bytes -= bytesBefore - earliest.bytes();
            if (!earliest.isEmpty()) {
                ready.add(new Turn(earliest));
            }
            if (bytesBefore >= enoughBytes && earliest.bytes() < enoughBytes) {
                clearNanos = Math.min(clearNanos, wholeNanos.applyAsLong(earliest));
            }
        }
        waiting.forEach(pace::onOwn);
    }
}
