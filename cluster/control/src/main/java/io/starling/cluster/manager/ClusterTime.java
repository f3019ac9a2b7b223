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
 * polled them. If there is no such node, it goes by the uptime of most voters' machines. Only if those have rebooted does it
 * take the word of their wall clocks.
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
            start(advice, voters, readings, nowNanos);
            started = advice.hasStartOffsetMicros();
        }
        if (started && readings.isPresent()) {
            wallOffsetMicros = Math.max(readings.get().earliest, Math.min(readings.get().latest, wallOffsetMicros));
            if (!areContradicted(nowNanos)) {
                advice.setWallOffsetMicros(wallOffsetMicros);
            }
        }
    }

    /**
     * Whether the cuts name the gap to the clocks already, and the senders go by snapshot time. To steer would then falsify
     * the age of each of their reports, so the cutter is not told of the clocks.
     */
    private boolean areContradicted(long nowNanos) {
        return Math.abs(gapMicros) > ClockGap.AGREEING_MICROS
                && Math.abs(offsetMicros - wallOffsetMicros - gapMicros) < ClockGap.LEAST_MICROS
                && roll.answering(nowNanos).stream()
                                .mapToDouble(node -> node.beat().getLedger().getFixVotes())
                                .sum()
                        > 0;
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

    private void start(Advice.Builder advice, List<String> voters, Optional<Readings> readings, long nowNanos) {
        long[] kept = roll.answering(nowNanos).stream()
                .filter(node -> node.beat().getTime() != 0)
                .mapToLong(ClusterTime::keptOffset)
                .sorted()
                .toArray();
        if (kept.length > 0) {
            goOnFrom(advice, kept[kept.length / 2]);
            return;
        }
        if (readings.isEmpty() || !advice.hasMajorityNanos()) {
            return;
        }
        Optional<Readings> noted = notedTime(voters, nowNanos);
        if (noted.isPresent()) {
            goOnFrom(advice, noted.get().earliest);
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

    private void goOnFrom(Advice.Builder advice, long startOffsetMicros) {
        advice.setStartOffsetMicros(startOffsetMicros);
        wallOffsetMicros = startOffsetMicros - gapMicros;
    }

    /** Most voters must agree, since one that has long been down has missed the steering, and a container's uptime may restart. */
    private Optional<Readings> notedTime(List<String> voters, long nowNanos) {
        long least = lastSnapshot - ClockGap.LEAST_MICROS - NANOSECONDS.toMicros(nowNanos);
        long[] noted = voters.stream()
                .flatMap(voter -> roll.heardFrom(voter).stream())
                .filter(voter -> voter.beat().getNotedTime() != 0)
                .mapToLong(voter -> voter.offsetOf(voter.beat().getNotedTime()))
                .filter(offset -> offset >= least)
                .sorted()
                .toArray();
        return Readings.of(noted, voters.size()).filter(most -> most.latest - most.earliest <= ClockGap.LEAST_MICROS);
    }

    private static long keptOffset(Contact node) {
        return node.offsetOf(node.beat().getTime());
    }
}
