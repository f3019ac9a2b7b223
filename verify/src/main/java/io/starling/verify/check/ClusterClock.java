package io.starling.verify.check;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Downtime;
import io.starling.api.v1.Write;
import io.starling.verify.history.Event;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** What the cluster's status has said of downtime and of its clocks, and what that makes of the times in a write. */
final class ClusterClock {
    private static final long LEAST_DOWN_MICROS = 250_000;

    /** The leader reads the voters' clocks from messages, which can take this long. */
    private static final long READING_MICROS = 250_000;

    /** A gap closes by one part in so many of the time that passes. */
    private static final int SLEW_PARTS = 20;

    /** A gateway that serves has its cluster's level within this time. */
    private static final long LEARNING_MICROS = 2_000_000;

    private record Told(Downtime downtime, Event event) {}

    private final TreeMap<Long, Told> downtimes = new TreeMap<>();
    private final TreeMap<Long, Long> gaps = new TreeMap<>();
    private final TreeSet<Long> written = new TreeSet<>();

    private OptionalLong lastBelowSix = OptionalLong.empty();

    private long lastBelowSevenMicros = Long.MIN_VALUE;
    private long firstAtSevenMicros = Long.MAX_VALUE;

    void onStatus(Event event) {
        ClusterStatus status = event.reply(ClusterStatus.parser());
        gaps.put(status.getSnapshot(), status.getClockGapMicros());
        if (status.getLevel() < 7) {
            lastBelowSevenMicros = Math.max(lastBelowSevenMicros, event.got());
        } else {
            firstAtSevenMicros = Math.min(firstAtSevenMicros, event.got());
        }
        if (status.getLevel() < 6) {
            lastBelowSix = OptionalLong.of(Math.max(lastBelowSix.orElse(0), status.getSnapshot()));
        }
        for (Downtime downtime : status.getDowntimesList()) {
            downtimes.merge(
                    downtime.getFrom(),
                    new Told(downtime, event),
                    (one, other) -> one.downtime.getTo() >= other.downtime.getTo() ? one : other);
        }
    }

    /** From this snapshot on, the cluster is known to have had level 6. */
    long upgradedBy() {
        return lastBelowSix.isEmpty()
                ? 0
                : Objects.requireNonNullElse(gaps.higherKey(lastBelowSix.getAsLong()), Long.MAX_VALUE);
    }

    /** Whether the cluster may have risen to level 7 between these two moments. */
    boolean mayHaveReachedSeven(long fromMicros, long toMicros) {
        return lastBelowSevenMicros != Long.MIN_VALUE
                && firstAtSevenMicros != Long.MAX_VALUE
                && fromMicros - LEARNING_MICROS < firstAtSevenMicros
                && lastBelowSevenMicros < toMicros + LEARNING_MICROS;
    }

    /** Whether a gateway may have had level 7 at this moment. */
    boolean mayHaveSeven(long micros) {
        return firstAtSevenMicros != Long.MAX_VALUE && lastBelowSevenMicros < micros + LEARNING_MICROS;
    }

    /** The last moment up to this one at which the cluster served. */
    long lastServed(long snapshot) {
        Map.Entry<Long, Told> last = downtimes.floorEntry(snapshot);
        return last != null && last.getValue().downtime.getTo() > snapshot ? last.getKey() : snapshot;
    }

    void onWritten(long snapshot) {
        written.add(snapshot);
    }

    /** A cluster must not excuse a mark that it kept too long with a downtime that never was. */
    void check(Findings findings) {
        for (Told told : downtimes.values()) {
            findings.count("downtimes");
            long from = told.downtime.getFrom();
            long to = told.downtime.getTo();
            if (to - from <= LEAST_DOWN_MICROS
                    || !written.subSet(from, false, to, false).isEmpty()) {
                findings.add(
                        Violation.WRONG_CLAIM,
                        told.event,
                        () -> "the downtime from " + from + " to " + to + " is too short, or a write applied in it");
            }
        }
    }

    /**
     * The same write with its fix time, and a mark's time to live, in snapshot time.
     *
     * @param sighted from when an answer counted the report's age, or 0
     */
    Write inSnapshotTime(Write write, long snapshot, long sighted) {
        if (write.hasFixTime()) {
            return write.toBuilder()
                    .setFixTime(fixTime(write.getFixTime(), snapshot, sighted))
                    .build();
        } else if (!write.hasMark() || !write.hasTtlSeconds()) {
            return write;
        }
        long expiry = putOff(snapshot + Math.round(write.getTtlSeconds() * 1e6), snapshot, snapshot);
        return write.toBuilder().setTtlSeconds((expiry - snapshot) / 1e6).build();
    }

    /** Adds to an expiry each downtime from a snapshot on that began before it, or before the write that set it. */
    long putOff(long expiry, long from, long setAt) {
        long later = expiry;
        for (Told told : downtimes.tailMap(from, true).values()) {
            if (Math.max(later, setAt) > told.downtime.getFrom()) {
                later = LongMath.saturatedAdd(later, length(told.downtime));
            }
        }
        return later;
    }

    /** What a reply at this snapshot says of an expiry, since it cannot know of later downtime. */
    long foreseen(long expiry, long snapshot) {
        return expiry
                - downtimes.tailMap(snapshot, true).values().stream()
                        .filter(told -> told.downtime.getTo() < expiry)
                        .mapToLong(told -> length(told.downtime))
                        .sum();
    }

    /** What a fix time can have been in snapshot time, by the gaps that the statuses around these snapshots allow. */
    LongSummaryStatistics fixTimes(long sent, long from, long to) {
        long first = Objects.requireNonNullElse(gaps.floorKey(from), from);
        long last = Objects.requireNonNullElse(gaps.ceilingKey(to), to);
        LongSummaryStatistics allowed = gaps.subMap(first, true, last, true).entrySet().stream()
                .flatMapToLong(status -> {
                    long snapshot = Longs.constrainToRange(status.getKey(), from, to);
                    return possibleGaps(status, snapshot)
                            .map(gap -> Math.abs(sent * 1000 - (snapshot - gap)) < Math.abs(sent * 1000 - snapshot)
                                    ? sent + gap / 1000
                                    : sent);
                })
                .summaryStatistics();
        return allowed.getCount() == 0 ? LongStream.of(sent).summaryStatistics() : allowed;
    }

    /** Within what the statuses allow, an answer settles it. */
    private long fixTime(long sent, long snapshot, long sighted) {
        LongSummaryStatistics allowed = fixTimes(sent, snapshot, snapshot);
        return Longs.constrainToRange((sighted + 999) / 1000, allowed.getMin(), allowed.getMax());
    }

    private static LongStream possibleGaps(Map.Entry<Long, Long> status, long snapshot) {
        long gap = status.getValue();
        long slack = READING_MICROS + Math.abs(snapshot - status.getKey()) / SLEW_PARTS;
        return gap == 0 ? LongStream.of(0) : LongStream.of(gap - slack, gap + slack);
    }

    private static long length(Downtime downtime) {
        return downtime.getTo() - downtime.getFrom();
    }
}
