package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.CutNews;
import io.starling.model.ClockGap;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Tells the cutter what time it is. A new leader goes on from the time that running nodes have kept since the last one
 * polled them. Only if there is no such node does it take the word of the voters' wall clocks.
 */
final class ClusterTime {
    /** A voter that stayed up may be the only node that knows, so the wall clocks wait this long for all of them. */
    private static final long WAIT_NANOS = SECONDS.toNanos(2);

    private final Roll roll;
    private final long startNanos;
    private final long lastSnapshot;
    private long offsetMicros;
    private long gapMicros;
    private boolean started;
    /** What the clocks are taken to show. It moves only as far as most of all voters say that it must. */
    private long wallOffsetMicros;

    /** Most voters' clocks are no earlier than the first offset, and most are no later than the second. */
    private record Readings(long earliest, long latest, boolean ofAll) {
        static Optional<Readings> of(long[] sorted, int voters) {
            int most = voters / 2 + 1;
            return sorted.length < most
                    ? Optional.empty()
                    : Optional.of(
                            new Readings(sorted[sorted.length - most], sorted[most - 1], sorted.length == voters));
        }
    }

    ClusterTime(Roll roll, CutNews news, long nowNanos) {
        this.roll = roll;
        startNanos = nowNanos;
        lastSnapshot = news.getSnapshot();
        gapMicros = news.getClockGapMicros();
        offsetMicros = lastSnapshot - NANOSECONDS.toMicros(nowNanos);
    }

    static Optional<String> problem(long gapMicros) {
        return Math.abs(gapMicros) <= ClockGap.AGREEING_MICROS
                ? Optional.empty()
                : Optional.of(
                        ("Snapshot time is %d s %s the voters' clocks. Check those clocks. If they are right, the gap"
                                        + " closes by itself, by 3 s a minute, after a wait of up to an hour.")
                                .formatted(Math.abs(gapMicros) / 1_000_000, gapMicros > 0 ? "ahead of" : "behind"));
    }

    void onNews(CutNews news) {
        gapMicros = news.getClockGapMicros();
        offsetMicros = news.hasTimeOffsetMicros() ? news.getTimeOffsetMicros() : offsetMicros;
    }

    /** The snapshot time, which is too early until the cutter can tell. */
    long micros(long nowNanos) {
        return offsetMicros + NANOSECONDS.toMicros(nowNanos);
    }

    void advise(Advice.Builder advice, List<String> voters, long nowNanos) {
        long[] walls = voters.stream()
                .map(roll::heardFrom)
                .flatMap(Optional::stream)
                .mapToLong(voter -> voter.offsetOf(voter.beat().getWallMicros()))
                .sorted()
                .toArray();
        Optional<Readings> readings = Readings.of(walls, voters.size());
        if (!started && (advice.hasMajorityNanos() || haveKeptTime(voters))) {
            start(advice, readings, nowNanos);
            started = advice.hasStartOffsetMicros();
        }
        if (started && readings.isPresent()) {
            wallOffsetMicros = Math.max(readings.get().earliest, Math.min(readings.get().latest, wallOffsetMicros));
            advice.setWallOffsetMicros(wallOffsetMicros);
        }
    }

    /** Whether the cutter has been told the time, which is all that its first cuts wait for. */
    boolean hasStarted() {
        return started;
    }

    private boolean haveKeptTime(List<String> voters) {
        long keepers = voters.stream()
                .flatMap(voter -> roll.of(voter).stream())
                .filter(voter -> voter.hasAnswered() && voter.beat().getTime() != 0)
                .count();
        return keepers > Math.max(1, voters.size() / 2);
    }

    private void start(Advice.Builder advice, Optional<Readings> readings, long nowNanos) {
        long[] kept = roll.answering(nowNanos).stream()
                .filter(node -> node.beat().getTime() != 0)
                .mapToLong(ClusterTime::keptOffset)
                .sorted()
                .toArray();
        if (kept.length > 0) {
            advice.setStartOffsetMicros(kept[kept.length / 2]);
            wallOffsetMicros = advice.getStartOffsetMicros() - gapMicros;
            return;
        }
        if (readings.isEmpty() || !advice.hasMajorityNanos()) {
            return;
        }
        // Without a majority the absent decide: a start from a clock that is behind would make the next restart jump
        // ahead.
        Readings walls = readings.get();
        if (walls.ofAll
                || (walls.latest - walls.earliest <= ClockGap.AGREEING_MICROS && nowNanos - startNanos > WAIT_NANOS)) {
            // The earlier is taken, since only a clock that is ahead can expire anything.
            wallOffsetMicros = walls.earliest;
            advice.setStartOffsetMicros(wallOffsetMicros);
            long outageMicros = wallOffsetMicros + NANOSECONDS.toMicros(nowNanos) - lastSnapshot;
            if (lastSnapshot != 0 && outageMicros > 0) {
                // Clocks that went ahead during an outage look like a longer one, and only the operator can know
                // better.
                LoggerFactory.getLogger(ClusterTime.class)
                        .info(
                                "By the voters' clocks the cluster was down for {} s, which count towards the expiry of objects",
                                outageMicros / 1_000_000);
            }
        }
    }

    private static long keptOffset(Contact node) {
        return node.offsetOf(node.beat().getTime());
    }
}
