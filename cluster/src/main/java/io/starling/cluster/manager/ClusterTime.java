package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.CutNews;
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

    private static final long AGREEING_MICROS = 10_000_000;

    private final Roll roll;
    private final long startNanos;
    private final long lastSnapshot;
    private long offsetMicros;
    private boolean started;

    ClusterTime(Roll roll, CutNews news, long nowNanos) {
        this.roll = roll;
        startNanos = nowNanos;
        lastSnapshot = news.getSnapshot();
        offsetMicros = lastSnapshot - NANOSECONDS.toMicros(nowNanos);
    }

    static Optional<String> problem(long gapMicros) {
        return Math.abs(gapMicros) <= AGREEING_MICROS
                ? Optional.empty()
                : Optional.of(
                        ("Snapshot time is %d s %s the voters' clocks. Check those clocks. If they are right, the gap"
                                        + " closes by itself, by 3 s a minute.")
                                .formatted(Math.abs(gapMicros) / 1_000_000, gapMicros > 0 ? "ahead of" : "behind"));
    }

    void onNews(CutNews news) {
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
        if (2 * walls.length > voters.size()) {
            // Of two middle clocks the earlier is taken, since only a clock that is ahead can expire anything.
            advice.setWallOffsetMicros(walls[(walls.length - 1) / 2]);
        }
        if (!started && (advice.hasMajorityNanos() || haveKeptTime(voters))) {
            start(advice, walls, voters.size(), nowNanos);
            started = advice.hasStartOffsetMicros();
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

    private void start(Advice.Builder advice, long[] walls, int voters, long nowNanos) {
        long[] kept = roll.answering(nowNanos).stream()
                .filter(node -> node.beat().getTime() != 0)
                .mapToLong(ClusterTime::keptOffset)
                .sorted()
                .toArray();
        if (kept.length > 0) {
            advice.setStartOffsetMicros(kept[kept.length / 2]);
            return;
        }
        // Two that disagree are not enough: a start from a clock that is behind would make the next restart jump ahead.
        boolean undecided = walls.length == 2 && voters > 2 && walls[1] - walls[0] > AGREEING_MICROS;
        if (advice.hasMajorityNanos()
                && advice.hasWallOffsetMicros()
                && !undecided
                && (walls.length == voters || nowNanos - startNanos > WAIT_NANOS)) {
            advice.setStartOffsetMicros(advice.getWallOffsetMicros());
            long outageMicros = advice.getWallOffsetMicros() + NANOSECONDS.toMicros(nowNanos) - lastSnapshot;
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
