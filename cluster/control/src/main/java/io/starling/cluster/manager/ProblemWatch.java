package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.model.SpacePrefix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;

/** Brings the status's problems to the leader's metrics and log, whether or not anybody asks for the status. */
final class ProblemWatch {
    private static final long LEAST_REST_NANOS = SECONDS.toNanos(1);

    /** So looking takes a fiftieth of the planner's time at most. */
    private static final int REST_PER_LOOK = 50;

    private static final long MOST_REST_NANOS = SECONDS.toNanos(10);

    /** A problem is logged once it has lasted so long, and is over once it has been gone so long. */
    private static final long LASTING_NANOS = SECONDS.toNanos(3);

    /** A problem stays the same while its figures change. The digits in a node's name are no figure. */
    private static final Pattern FIGURE = Pattern.compile("(?<!\\S)\\d[\\d,]*(\\.\\d+)?%?(?=[.,]?(\\s|$))");

    private static final class Spell {
        final long firstNanos;
        long lastNanos;
        String logged = "";

        Spell(long firstNanos) {
            this.firstNanos = firstNanos;
        }
    }

    private final Logger log;
    private final DoubleConsumer count;
    private final LongSupplier clock;
    private final Map<String, Spell> spells = new HashMap<>();
    private long dueNanos;

    ProblemWatch(Logger log, DoubleConsumer count, LongSupplier clock) {
        this.log = log;
        this.count = count;
        this.clock = clock;
        dueNanos = clock.getAsLong() + LEAST_REST_NANOS;
    }

    void lookIfDue(Supplier<List<String>> problems) {
        long now = clock.getAsLong();
        if (now - dueNanos < 0) {
            return;
        }
        List<String> found = problems.get();
        dueNanos =
                now + Math.max(LEAST_REST_NANOS, Math.min(MOST_REST_NANOS, REST_PER_LOOK * (clock.getAsLong() - now)));
        count.accept(found.size());
        found.forEach(problem -> onFound(plain(problem), now));
        spells.values().removeIf(spell -> isOver(spell, now));
    }

    private void onFound(String problem, long nowNanos) {
        Spell spell = spells.computeIfAbsent(FIGURE.matcher(problem).replaceAll(""), kind -> new Spell(nowNanos));
        spell.lastNanos = nowNanos;
        if (spell.logged.isEmpty() && nowNanos - spell.firstNanos >= LASTING_NANOS) {
            spell.logged = problem;
            log.warn("{}", problem);
        }
    }

    private boolean isOver(Spell spell, long nowNanos) {
        boolean over = nowNanos - spell.lastNanos >= LASTING_NANOS;
        if (over && !spell.logged.isEmpty()) {
            log.info("This has ended: {}", spell.logged);
        }
        return over;
    }

    private static String plain(String problem) {
        List<String> named = SpacePrefix.nameAndLine(problem);
        return named.isEmpty() ? SpacePrefix.plain(problem) : "In the space " + named.get(0) + ": " + named.get(1);
    }
}
