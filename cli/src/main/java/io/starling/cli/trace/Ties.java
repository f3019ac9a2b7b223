package io.starling.cli.trace;

import io.starling.api.v1.Write;
import io.starling.server.api.json.Line;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Puts one object's reports and removals with one time in the order of their versions, so that none is superseded and
 * loses its events. They only swap places with each other.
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
                        .forEach(own -> swap(steps, own));
            }
        }
    }

    private static Placed placed(List<Step> steps, int place) {
        Step step = steps.get(place);
        return new Placed(place, step, ((Line.Writing) step.operation()).write());
    }

    private static void swap(List<Step> steps, List<Placed> own) {
        List<Placed> sorted = own.stream()
                .sorted(Comparator.comparing(Placed::write, BY_VERSION))
                .toList();
        for (int i = 0; i < own.size(); i++) {
            steps.set(own.get(i).place, sorted.get(i).step);
        }
    }
}
