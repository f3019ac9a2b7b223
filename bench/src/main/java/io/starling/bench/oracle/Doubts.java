package io.starling.bench.oracle;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Holds all answers to one story about each write of unknown fate: an object's sequence number never goes back. */
final class Doubts {
    /** For each object and snapshot, the rounds that fit the answers, highest first. */
    private final Map<Integer, TreeMap<Long, IntList>> roundsByObject = new HashMap<>();

    /** Notes that the object's newest report at the snapshot is one of these, and returns whether that can be. */
    synchronized boolean narrow(int object, long snapshot, IntList rounds) {
        TreeMap<Long, IntList> bySnapshot = roundsByObject.computeIfAbsent(object, unused -> new TreeMap<>());
        IntList earlier = bySnapshot.putIfAbsent(snapshot, rounds);
        if (earlier != null) {
            earlier.retainAll(rounds);
        }
        int reached = -1;
        for (IntList choices : bySnapshot.values()) {
            int least = reached;
            var next = choices.intStream().filter(round -> round >= least).min();
            if (next.isEmpty()) {
                return false;
            }
            reached = next.getAsInt();
        }
        return true;
    }

    /** Returns what was noted, so that one contradiction is reported once. */
    synchronized String forget(int object) {
        return String.valueOf(roundsByObject.remove(object));
    }

    synchronized void forgetBefore(long snapshot) {
        roundsByObject.values().removeIf(bySnapshot -> {
            bySnapshot.headMap(snapshot).clear();
            return bySnapshot.isEmpty();
        });
    }
}
