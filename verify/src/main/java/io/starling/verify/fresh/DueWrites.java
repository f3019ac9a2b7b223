package io.starling.verify.fresh;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * A valid live write is due from 500 ms after its first try, whatever came of that, until 10 s have passed without one. It is late
 * in each snapshot that lacks it. Times are microseconds on the checker's clock.
 *
 * @param <W> a write, as the checker knows it
 */
public final class DueWrites<W> {
    public static final long FRESH_MICROS = 500_000;

    private static final long LAPSE_MICROS = 10_000_000;
    private static final long SLICE_MICROS = 500_000;

    /** A call of a client library, or a request that is known to have got to a node that can be heard. */
    public record Try(long sentMicros, long deliveredMicros) {}

    /**
     * Which snapshots lack a write for certain, by the checker's own model.
     *
     * @param before none from this one on does
     */
    public record Lack(long before, LongPredicate at) {}

    /** The time from one try of a write to another, with no lapse between them. */
    public record Spell<W>(long firstMicros, long lastMicros, Lack lack, W write) {
        @Override
        public String toString() {
            return "a write that was tried from %d to %d ms: %s"
                    .formatted(firstMicros / 1000, Math.max(firstMicros, lastMicros) / 1000, write);
        }
    }

    /** For each slice of time, the spells that count in it, by {@link Lack#before}. */
    private final Map<Long, TreeMap<Long, List<Spell<W>>>> slices = new HashMap<>();

    public void add(List<Try> tries, Lack lack, W write) {
        List<Try> inOrder =
                tries.stream().sorted(Comparator.comparingLong(Try::sentMicros)).toList();
        long firstMicros = Long.MAX_VALUE;
        for (int i = 0; i < inOrder.size(); i++) {
            Try last = inOrder.get(i);
            firstMicros = Math.min(firstMicros, last.deliveredMicros);
            if (i + 1 == inOrder.size() || inOrder.get(i + 1).deliveredMicros > last.sentMicros + LAPSE_MICROS) {
                add(new Spell<>(firstMicros, last.sentMicros, lack, write));
                firstMicros = Long.MAX_VALUE;
            }
        }
    }

    private void add(Spell<W> spell) {
        long last = (spell.lastMicros + LAPSE_MICROS) / SLICE_MICROS;
        for (long slice = (spell.firstMicros + FRESH_MICROS) / SLICE_MICROS; slice <= last; slice++) {
            slices.computeIfAbsent(slice, unused -> new TreeMap<>())
                    .computeIfAbsent(spell.lack.before, unused -> new ArrayList<>(1))
                    .add(spell);
        }
    }

    /** The writes that this snapshot lacks, and that are due at some time between these two. */
    public List<Spell<W>> lackedBy(long snapshot, long fromMicros, long toMicros) {
        Set<Spell<W>> spells = new LinkedHashSet<>();
        for (long slice = fromMicros / SLICE_MICROS; slice <= toMicros / SLICE_MICROS; slice++) {
            slices.getOrDefault(slice, new TreeMap<>())
                    .tailMap(snapshot, false)
                    .values()
                    .forEach(spells::addAll);
        }
        return spells.stream()
                .filter(spell -> Math.max(fromMicros, spell.firstMicros + FRESH_MICROS + 1)
                        <= Math.min(toMicros, spell.lastMicros + LAPSE_MICROS))
                .filter(spell -> spell.lack.at.test(snapshot))
                .toList();
    }
}
