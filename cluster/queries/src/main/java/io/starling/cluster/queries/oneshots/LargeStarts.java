package io.starling.cluster.queries.oneshots;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets each space have only so many members of large one-shot queries under way. The rest wait here. Otherwise their answers
 * would come in one long turn, and every other query would wait behind them at the hosts.
 */
final class LargeStarts {
    /** About 65,000 members, which take a host or a gateway some 20 ms. */
    private static final int MOST_WEIGHT = 4096;

    /** One that takes longer may be waiting for a region that is down, and must not hold up those of other regions. */
    private static final long COUNTED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Started(OneShot shot, long nanos) {}

    private static final class Line {
        final ArrayDeque<OneShot> waiting = new ArrayDeque<>();
        final ArrayDeque<Started> started = new ArrayDeque<>();
    }

    private final Map<Integer, Line> lines = new LinkedHashMap<>();
    private final Predicate<OneShot> isOver;

    LargeStarts(Predicate<OneShot> isOver) {
        this.isOver = isOver;
    }

    static boolean isLarge(OneShot shot) {
        return weightOf(shot) > 0;
    }

    void add(OneShot shot) {
        shot.awaitsTurn = true;
        lines.computeIfAbsent(shot.request.search().space, unused -> new Line())
                .waiting
                .add(shot);
    }

    /** Hands over those whose turn has come. */
    void take(long nowNanos, Consumer<OneShot> start) {
        for (Line line : lines.values()) {
            line.started.removeIf(each -> isOver.test(each.shot) || nowNanos - each.nanos > COUNTED_NANOS);
            int weight =
                    line.started.stream().mapToInt(each -> weightOf(each.shot)).sum();
            while (weight < MOST_WEIGHT && !line.waiting.isEmpty()) {
                OneShot next = line.waiting.remove();
                if (!isOver.test(next)) {
                    weight += weightOf(next);
                    next.awaitsTurn = false;
                    next.advancedNanos = nowNanos;
                    line.started.add(new Started(next, nowNanos));
                    start.accept(next);
                }
            }
        }
    }

    /** Lets go of those that are over. */
    void tidy() {
        lines.values().removeIf(line -> {
            line.waiting.removeIf(isOver);
            line.started.removeIf(each -> isOver.test(each.shot));
            return line.waiting.isEmpty() && line.started.isEmpty();
        });
    }

    /** What it takes beyond an ordinary query. */
    private static int weightOf(OneShot shot) {
        return shot.request.search().weight() - 1;
    }
}
