package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.math.LongMath;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.tickets.TicketBook;
import io.starling.cluster.wire.SpaceWord;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the spaces with overdue writes that no leader has heard of, since a restart of all nodes would leave no other trace of
 * those. The file's first line is when they lapse, in seconds by the wall clock.
 */
final class OverdueFile {
    private static final long SECOND_MICROS = 1_000_000;

    private final Env env;
    private final NamesFile file;

    /** Gives the book what the last process has left. */
    OverdueFile(Env env, TicketBook book) {
        this.env = env;
        file = new NamesFile(env, "overdue");
        List<String> lines = file.names();
        long leftMicros = lines.isEmpty() ? 0 : Long.parseLong(lines.get(0)) * SECOND_MICROS - env.wallMicros();
        if (leftMicros > 0) {
            long lapseNanos = env.nanos() + Math.min(MICROSECONDS.toNanos(leftMicros), TicketBook.LAPSE_NANOS);
            for (String space : lines.subList(1, lines.size())) {
                book.open(space, env.nanos() - Stamp.LATE_NANOS).fail(lapseNanos);
            }
        }
    }

    void save(List<SpaceWord> spaces) {
        if (spaces.isEmpty() && file.names().size() <= 1) {
            return;
        }
        long leftNanos =
                spaces.stream().mapToLong(SpaceWord::getLeftNanos).max().orElse(0);
        long lapseMicros = env.wallMicros() + NANOSECONDS.toMicros(leftNanos);
        List<String> lines = new ArrayList<>();
        lines.add(Long.toString(LongMath.divide(lapseMicros, SECOND_MICROS, RoundingMode.CEILING)));
        spaces.forEach(space -> lines.add(space.getName()));
        file.save(lines);
    }
}
