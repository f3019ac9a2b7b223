package io.starling.verify.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Turns probes of something into the spells in which it was bad: from the first bad probe to the next good one. */
final class Spells {
    record Spell(long from, long to) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%.2f-%.2f", from / 1e6, to / 1e6);
        }
    }

    private final TreeMap<Long, Boolean> probes = new TreeMap<>();

    void probe(long timeMicros, boolean good) {
        probes.put(timeMicros, good);
    }

    List<Spell> list() {
        List<Spell> spells = new ArrayList<>();
        long badSince = -1;
        for (Map.Entry<Long, Boolean> probe : probes.entrySet()) {
            if (probe.getValue() && badSince >= 0) {
                spells.add(new Spell(badSince, probe.getKey()));
                badSince = -1;
            } else if (!probe.getValue() && badSince < 0) {
                badSince = probe.getKey();
            }
        }
        if (badSince >= 0) {
            spells.add(new Spell(badSince, probes.lastKey()));
        }
        return spells;
    }

    /** The longest of the spells that end in a period, in milliseconds. */
    static long longestMillis(List<Spell> spells, long from, long to) {
        return spells.stream()
                        .filter(spell -> from < spell.to && spell.to <= to)
                        .mapToLong(spell -> spell.to - spell.from)
                        .max()
                        .orElse(0)
                / 1000;
    }
}
