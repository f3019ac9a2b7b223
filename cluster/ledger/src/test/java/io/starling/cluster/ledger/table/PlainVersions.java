package io.starling.cluster.ledger.table;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Every version that one object has had, as a plain set. It lets go of those that 128 bits could not tell. */
final class PlainVersions {
    private final NavigableSet<Version> used =
            new TreeSet<>(Comparator.comparingLong(Version::epoch).thenComparingLong(Version::seq));
    private boolean whole = true;

    boolean has(Version version) {
        return used.contains(version);
    }

    boolean knows(Version version) {
        return whole || !used.first().isAfter(version);
    }

    void add(Version version) {
        if (!knows(version)) {
            return;
        }
        used.add(version);
        int bits = 0;
        Version start = startOfRun(used.last());
        for (Version end = used.lower(start); end != null; end = used.lower(start)) {
            bits += end.epoch() == start.epoch()
                    ? bitsOf(start.seq() - end.seq())
                    : 1 + bitsOf(start.epoch() - end.epoch() + 1) + bitsOf(end.seq() + 1);
            if (bits > 128) {
                break;
            }
            bits += bitsOf(end.seq() - startOfRun(end).seq() + 1);
            start = bits > 128 ? end : startOfRun(end);
        }
        whole &= bits + 2 <= 128;
        used.headSet(start).clear();
    }

    private Version startOfRun(Version end) {
        Version before = new Version(end.epoch(), end.seq() - 1);
        return used.contains(before) ? startOfRun(before) : end;
    }

    private static int bitsOf(long number) {
        int digits = Long.toBinaryString(number).length();
        return digits + 2 * (Integer.toBinaryString(digits).length() - 1);
    }
}
