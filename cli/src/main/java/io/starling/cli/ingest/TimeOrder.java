package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Merges a topic's partitions by the records' timestamps while keys may have moved between them, as {@link Growth} tells.
 * A record waits for each other partition until that shows a later one, or has done all that it had when the record was
 * fetched. One thread uses it.
 */
final class TimeOrder {
    static final long MOST_BYTES = 32 << 20;

    /** How far one process may be ahead of another. They hear of each other only through commits, which take that long. */
    static final long SLACK_MS = 500;

    private static final String NEXT_TIME = " next-time:";
    private static final Comparator<HeldRecords> EARLIEST =
            Comparator.comparingLong(HeldRecords::firstTime).thenComparingInt(each -> each.partition.partition());

    private final Lag lag;
    private final Map<TopicPartition, HeldRecords> held = new HashMap<>();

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
        boolean full = held.values().stream().mapToLong(HeldRecords::bytes).sum() >= MOST_BYTES;
        Map<TopicPartition, OffsetAndMetadata> ends = new HashMap<>(records.nextOffsets());
        ends.replaceAll((partition, next) -> held.computeIfAbsent(
                        partition, none -> new HeldRecords(partition, from.getOrDefault(partition, 0L)))
                .add(records.records(partition), next, full ? MOST_BYTES / from.size() : Long.MAX_VALUE, nowNanos));
        return ends;
    }

    /** Those that have their share of the room, among so many. */
    Set<TopicPartition> sated(int partitions) {
        return Set.copyOf(Maps.filterValues(held, each -> each.bytes() >= MOST_BYTES / partitions)
                .keySet());
    }

    void drop(Collection<TopicPartition> partitions) {
        partitions.forEach(held::remove);
    }

    /** What a commit of this offset tells the other processes. */
    String inWords(TopicPartition partition, long offset) {
        HeldRecords waiting = held.get(partition);
        return waiting != null && waiting.from() == offset ? NEXT_TIME + waiting.firstTime() : "";
    }

    /** Gives up the records whose turn has come. It must follow each {@link #add}. */
    Polled take(Set<TopicPartition> own, Map<String, Growth> growthByTopic) {
        var out = new Polled();
        Set<String> merged = new HashSet<>();
        growthByTopic.forEach((topic, growth) -> {
            if (growth.isPossible()) {
                Map<TopicPartition, Progress> progress = lag.progressOf(topic);
                merge(Maps.filterKeys(progress, each -> own.contains(each) || growth.isCertain()), own, out);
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

    private void merge(Map<TopicPartition, Progress> awaited, Set<TopicPartition> own, Polled out) {
        var ready = new PriorityQueue<>(EARLIEST);
        List<Progress> others = new ArrayList<>();
        long clearNanos = Long.MAX_VALUE; // The own partitions that are not ready have done all that they had by then.
        for (Map.Entry<TopicPartition, Progress> each : awaited.entrySet()) {
            HeldRecords waiting = held.get(each.getKey());
            if (waiting != null && !waiting.isEmpty()) {
                ready.add(waiting);
            } else if (own.contains(each.getKey())) {
                clearNanos = Math.min(clearNanos, each.getValue().caughtUpNanos());
            } else {
                others.add(each.getValue());
            }
        }
        Map<Long, Long> latestByFetch = new HashMap<>();
        while (!ready.isEmpty()) {
            HeldRecords earliest = ready.remove();
            long fetchedNanos = earliest.first().fetchedNanos();
            boolean due = fetchedNanos <= clearNanos
                    && earliest.firstTime()
                            <= latestByFetch.computeIfAbsent(fetchedNanos, nanos -> latestTime(others, nanos));
            if (due) {
                earliest.passFirst(out);
            }
            if (due && !earliest.isEmpty()) {
                ready.add(earliest);
            } else {
                clearNanos = Math.min(
                        clearNanos,
                        Objects.requireNonNull(awaited.get(earliest.partition)).endedBelowNanos(earliest.from()));
            }
        }
    }

    /** The latest timestamp that other processes' partitions allow a record that was fetched then. */
    private static long latestTime(List<Progress> others, long fetchedNanos) {
        return others.stream()
                .filter(each -> fetchedNanos - each.caughtUpNanos() > MILLISECONDS.toNanos(SLACK_MS))
                .mapToLong(each -> Partitions.numberAfter(NEXT_TIME, each.done())
                        .map(time -> time + SLACK_MS)
                        .orElse(Long.MIN_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
