package io.starling.cli.trace;

import io.starling.api.v1.Write;
import io.starling.server.api.json.Line;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Puts one object's reports and removals with one time in the order of their versions, so that none is superseded and
 * loses its events. A late one moves ahead of the first with a higher version, so marks and queries follow all that they did.
 */
final class Ties {
    private record Placed(int place, Step step, Write write) {}

    private static final Comparator<Write> BY_VERSION = Comparator.comparing(Write::getEpoch, Long::compareUnsigned)
            .thenComparing(Write::getSeq, Long::compareUnsigned);

    private Ties() {}

    /** @param steps in order of time */
    static void order(List<Step> steps) {
        for (int start = 0, end = 0; start < steps.size(); start = end) {
            while (end < steps.size()
                    && steps.get(end).atMs() == steps.get(start).atMs()) {
                end++;
            }
            if (end - start > 1) {
                orderMoment(steps.subList(start, end));
            }
        }
    }

    /** A whole file may have one time, so only a hash of each id is kept, above the step's place. */
    private static void orderMoment(List<Step> steps) {
        LongStream.Builder versioned = LongStream.builder();
        for (int place = 0; place < steps.size(); place++) {
            if (steps.get(place).operation() instanceof Line.Writing line
                    && line.write().hasSeq()) {
                versioned.add(((long) line.write().getId().hashCode() << 32) | place);
            }
        }
        Map<Integer, List<Step>> instead = new HashMap<>();
        long[] keys = versioned.build().sorted().toArray();
        for (int start = 0, end = 0; start < keys.length; start = end) {
            while (end < keys.length && keys[end] >> 32 == keys[start] >> 32) {
                end++;
            }
            if (end - start > 1) {
                Arrays.stream(keys, start, end)
                        .mapToObj(key -> placed(steps, (int) key))
                        .collect(Collectors.groupingBy(each -> each.write.getId()))
                        .values()
                        .forEach(own -> moveAhead(own, instead));
            }
        }
        Collections.copy(
                steps,
                IntStream.range(0, steps.size())
                        .mapToObj(place -> instead.getOrDefault(place, List.of(steps.get(place))))
                        .flatMap(List::stream)
                        .toList());
    }

    private static Placed placed(List<Step> steps, int place) {
        Step step = steps.get(place);
        return new Placed(place, step, ((Line.Writing) step.operation()).write());
    }

    /** Notes what is played instead of the step at each place that changes. */
    private static void moveAhead(List<Placed> own, Map<Integer, List<Step>> instead) {
        Queue<Placed> due = new ArrayDeque<>(own.stream()
                .sorted(Comparator.comparing(Placed::write, BY_VERSION))
                .toList());
        for (Placed line : own) {
            if (instead.containsKey(line.place)) {
                continue;
            }
            List<Step> played = new ArrayList<>();
            for (Placed late = due.remove(); late.place != line.place; late = due.remove()) {
                played.add(late.step);
                instead.put(late.place, List.of());
            }
            if (!played.isEmpty()) {
                played.add(line.step);
                instead.put(line.place, played);
            }
        }
    }
}
