package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cli.ingest.Lag.Progress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Keeps the processes that merge one topic in step. Each commit tells the time of its partition's next record. */
final class Pace {
    /** How far one process may be ahead of another. They hear of each other only through commits, which take that long. */
    static final long SLACK_MS = 500;

    private static final String NEXT_TIME = " next-time:";
    private static final long MOVING_MS = NANOSECONDS.toMillis(Growth.PRODUCERS_LEARN_NANOS);

    /** For each own partition, the time of the record at some offsets that may yet be committed. */
    private final Map<Integer, NavigableMap<Long, Long>> nextTimes = new HashMap<>();

    /** The time of each partition's record 0. For all that is known, it was added then. */
    private final Map<Integer, Long> firstTimes = new HashMap<>();

    /** Where this process found the group. One may have been added just before that too. */
    private long earliestTime = Long.MAX_VALUE;

    private final Set<Integer> seen = new HashSet<>();

    void onOwn(HeldRecords held) {
        if (!held.isEmpty()) {
            int partition = held.partition.partition();
            onTime(partition, held.from(), held.firstTime());
            nextTimes.computeIfAbsent(partition, none -> new TreeMap<>()).put(held.from(), held.firstTime());
        }
    }

    void onOther(int partition, Progress progress) {
        nextTime(progress).ifPresent(time -> onTime(partition, progress.done().offset(), time));
    }

    private void onTime(int partition, long offset, long time) {
        earliestTime = seen.add(partition) ? Math.min(earliestTime, time) : earliestTime;
        if (offset == 0) {
            firstTimes.putIfAbsent(partition, time);
        }
    }

    void drop(int partition) {
        nextTimes.remove(partition);
    }

    /** What a commit of this offset tells the other processes. No lower one may follow. */
    String inWords(int partition, long offset) {
        NavigableMap<Long, Long> times = nextTimes.getOrDefault(partition, new TreeMap<>());
        Map.Entry<Long, Long> reached = times.floorEntry(offset);
        if (reached == null) {
            return "";
        }
        times.headMap(reached.getKey()).clear();
        return NEXT_TIME + reached.getValue();
    }

    /**
     * The latest timestamp that other processes' partitions allow a record that was fetched then. Unless the group has
     * seen the topic grow, keys can have moved only around a partition's first time, and between those no process waits.
     */
    long latestTime(List<Progress> others, long fetchedNanos, Growth growth) {
        long reached = others.stream()
                .filter(each -> fetchedNanos - each.caughtUpNanos() > MILLISECONDS.toNanos(SLACK_MS))
                .mapToLong(each -> nextTime(each).orElse(Long.MIN_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
        if (reached == Long.MIN_VALUE || reached == Long.MAX_VALUE) {
            return reached;
        }
        return Math.max(reached + SLACK_MS, growth.isCertain() ? 0 : nextMoves(reached));
    }

    private long nextMoves(long reached) {
        return Stream.concat(Stream.of(earliestTime), firstTimes.values().stream())
                .filter(first -> first + MOVING_MS >= reached)
                .mapToLong(first -> first - MOVING_MS)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static Optional<Long> nextTime(Progress progress) {
        return Partitions.numberAfter(NEXT_TIME, progress.done());
    }
}
