package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.env.Platform;
import io.starling.cluster.tickets.Voice;
import io.starling.cluster.wire.SpaceWord;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Keeps the spaces with overdue writes that no leader has heard of, since a restart would leave no other trace of those. The file's
 * first line is when they lapse, in seconds of the machine's uptime, or else by the wall clock. That may jump, so without
 * an uptime they count for a whole lapse from the next start. A process that stops cleanly leaves all its tickets there, and says so
 * in a last line.
 */
final class OverdueFile {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long LAPSE_MICROS = NANOSECONDS.toMicros(Freshness.LAPSE_NANOS);

    /** The incarnation follows it. No space has such a name. */
    private static final String STOPPED = "stopped ";

    private final Env env;
    private final NamesFile file;
    private final LongSupplier clockMicros;
    private boolean stopped;

    /** Gives the book what the last process has left. */
    OverdueFile(Env env, Optional<Platform.Uptime> uptime, Voice voice) {
        this.env = env;
        file = new NamesFile(env, "overdue");
        long startNanos = env.nanos();
        clockMicros = uptime.isPresent()
                ? () -> uptime.get().micros() + NANOSECONDS.toMicros(env.nanos() - startNanos)
                : env::wallMicros;
        List<String> lines = file.names();
        long leftMicros = lines.isEmpty() ? 0 : Long.parseLong(lines.get(0)) * SECOND_MICROS - clockMicros.getAsLong();
        if (uptime.isEmpty()) {
            leftMicros = LAPSE_MICROS;
        } else if (leftMicros > LAPSE_MICROS + SECOND_MICROS) {
            leftMicros = LAPSE_MICROS - uptime.get().micros(); // The writes were tried before the machine rebooted.
        }
        long predecessor = 0;
        for (String line : Iterables.skip(lines, 1)) {
            if (line.startsWith(STOPPED)) {
                predecessor = Long.parseLong(line.substring(STOPPED.length()));
            } else if (leftMicros > 0) {
                long lapseNanos = startNanos + MICROSECONDS.toNanos(Math.min(leftMicros, LAPSE_MICROS));
                voice.book.open(line, startNanos - Freshness.PROMISED_NANOS).fail(lapseNanos);
            }
        }
        voice.attach((spaces, then) -> env.execute(() -> saveLast(spaces, then)), predecessor);
    }

    void save(List<SpaceWord> spaces) {
        if (!stopped && (!spaces.isEmpty() || file.names().size() > 1)) {
            file.save(linesOf(spaces));
        }
    }

    private void saveLast(List<SpaceWord> spaces, Runnable then) {
        stopped = true;
        List<String> lines = linesOf(spaces);
        lines.add(STOPPED + env.incarnation());
        file.save(lines, then);
    }

    private List<String> linesOf(List<SpaceWord> spaces) {
        long leftNanos =
                spaces.stream().mapToLong(SpaceWord::getLeftNanos).max().orElse(0);
        long lapseMicros = clockMicros.getAsLong() + NANOSECONDS.toMicros(leftNanos);
        List<String> lines = new ArrayList<>();
        lines.add(Long.toString(LongMath.divide(lapseMicros, SECOND_MICROS, RoundingMode.CEILING)));
        spaces.forEach(space -> lines.add(space.getName()));
        return lines;
    }
}
