package io.starling.bench.oracle;

import io.starling.bench.city.Fleet;
import io.starling.bench.record.Acks;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The fates of all reports that can still matter. Safe for any thread. */
final class AckLog {
    /** Long after expiry, even for a write that was applied late without an acknowledgement. */
    static final long MEMORY_MICROS = 150_000_000;

    private final Fleet fleet;
    private final List<TreeMap<Integer, Acks>> roundsBySlice;

    AckLog(Fleet fleet) {
        this.fleet = fleet;
        roundsBySlice = Stream.generate(TreeMap<Integer, Acks>::new)
                .limit(fleet.slices())
                .toList();
    }

    void put(Acks acks) {
        TreeMap<Integer, Acks> rounds = roundsBySlice.get(acks.getSlice());
        synchronized (rounds) {
            rounds.put(acks.getRound(), acks);
        }
    }

    /** Returns the reports that may be an object's newest at some snapshot in the range. */
    History between(long from, long to) {
        List<List<Acks>> bySlice = new ArrayList<>();
        for (TreeMap<Integer, Acks> rounds : roundsBySlice) {
            List<Acks> current = new ArrayList<>();
            synchronized (rounds) {
                for (Acks acks : rounds.values()) {
                    if (replacesAllBy(acks, from)) {
                        current.clear();
                    }
                    if (Fates.earliest(acks) <= to) {
                        current.add(acks);
                    } else if (Fates.allApplied(acks)) {
                        break; // A later round that came before these would have superseded them.
                    }
                }
            }
            bySlice.add(current);
        }
        return new History(fleet, bySlice);
    }

    /** Drops what no snapshot from this one on depends on. */
    void forgetBefore(long snapshot) {
        for (TreeMap<Integer, Acks> rounds : roundsBySlice) {
            synchronized (rounds) {
                int keepFrom = 0;
                for (Acks acks : rounds.values()) {
                    if (Fates.latest(acks) > snapshot) {
                        break;
                    }
                    if (replacesAllBy(acks, snapshot) || Fates.latest(acks) < snapshot - MEMORY_MICROS) {
                        keepFrom = acks.getRound();
                    }
                }
                rounds.headMap(keepFrom).clear();
            }
        }
    }

    private static boolean replacesAllBy(Acks acks, long snapshot) {
        return Fates.allApplied(acks) && Fates.latest(acks) <= snapshot;
    }
}
