package io.starling.bench.oracle;

import io.starling.bench.city.Fleet;
import io.starling.bench.record.Acks;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The fates of all reports that can still matter. Safe for any thread. */
final class AckLog {
    /** Reaches far beyond expiry, even in a burst of a hundred times the usual rate. */
    private static final int MOST_ROUNDS_IN_DOUBT = 2000;

    private final Fleet fleet;
    private final List<TreeMap<Integer, Acks>> roundsBySlice;

    AckLog(Fleet fleet) {
        this.fleet = fleet;
        roundsBySlice = Stream.generate(TreeMap<Integer, Acks>::new)
                .limit(fleet.timetable().slices())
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
                    // Refused reports are kept for the story that a wrong answer comes with.
                    if (Fates.earliest(acks) <= to
                            || (Fates.earliest(acks) == Long.MAX_VALUE && acks.getFloor() <= to)) {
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
                    if (Fates.allApplied(acks)) {
                        keepFrom = acks.getRound();
                    } else if (Fates.latest(acks) > acks.getFloor()) {
                        // Only an ack dates a round. A floor may be far older than its reports.
                        keepFrom = Math.max(keepFrom, acks.getRound() - MOST_ROUNDS_IN_DOUBT);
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
