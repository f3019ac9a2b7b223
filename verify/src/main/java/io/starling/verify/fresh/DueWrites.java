package io.starling.verify.fresh;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * No snapshot may be shown as fresh while it lacks a valid live write that was first tried over 500 ms before, whatever
 * came of that try. A write stops counting after 10 s without one. Times are microseconds on the checker's clock.
 */
public final class DueWrites {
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

    private record Spell(long firstMicros, long lastMicros, Lack lack, Supplier<String> write) {}

    /** For each slice of time, the spells that count in it, by {@link Lack#before}. */
    private final Map<Long, TreeMap<Long, List<Spell>>> slices = new HashMap<>();

    public void add(List<Try> tries, Lack lack, Supplier<String> write) {
        List<Try> inOrder =
                tries.stream().sorted(Comparator.comparingLong(Try::sentMicros)).toList();
        long firstMicros = Long.MAX_VALUE;
        for (int i = 0; i < inOrder.size(); i++) {
            Try last = inOrder.get(i);
            firstMicros = Math.min(firstMicros, last.deliveredMicros);
            if (i + 1 == inOrder.size() || inOrder.get(i + 1).deliveredMicros > last.sentMicros + LAPSE_MICROS) {
                add(new Spell(firstMicros, last.sentMicros, lack, write));
                firstMicros = Long.MAX_VALUE;
            }
        }
    }

    private void add(Spell spell) {
        long last = (spell.lastMicros + LAPSE_MICROS) / SLICE_MICROS;
        for (long slice = (spell.firstMicros + FRESH_MICROS) / SLICE_MICROS; slice <= last; slice++) {
            slices.computeIfAbsent(slice, unused -> new TreeMap<>())
                    .computeIfAbsent(spell.lack.before, unused -> new ArrayList<>(1))
                    .add(spell);
        }
    }

    /** Names a write that forbids showing this snapshot as fresh for all the time between these two. */
    public Optional<String> lackedBy(long snapshot, long fromMicros, long toMicros) {
        List<Spell> spells = new ArrayList<>();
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
                .findFirst()
                .map(spell -> "a write that was tried from %d to %d ms: %s"
                        .formatted(
                                spell.firstMicros / 1000,
                                Math.max(spell.firstMicros, spell.lastMicros) / 1000,
                                spell.write.get()));
    }
}
