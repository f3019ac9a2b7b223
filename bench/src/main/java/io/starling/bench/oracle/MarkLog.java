package io.starling.bench.oracle;

import io.starling.bench.record.Marks;
import io.starling.bench.record.Marks.Effect;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The fates of the writes that set and clear the mark. Those of one snapshot may have applied in any order, and one of
 * unknown fate at any time after it was sent. Any thread may put, and the rest is for the one that checks.
 */
final class MarkLog {
    /** A write of unknown fate is forgotten once another that was applied so much later is. */
    private static final long DOUBT_MICROS = 60_000_000;

    private record Change(Effect effect, long fate, long floor) {
        boolean sets() {
            return effect != Effect.CLEAR;
        }

        boolean isApplied() {
            return fate > Fates.UNKNOWN;
        }
    }

    /** Batches stay packed until they are needed, which spares the collector while the load runs. */
    private final Map<Long, Marks> batches = new ConcurrentHashMap<>();

    private final Int2ObjectOpenHashMap<List<Change>> byObject = new Int2ObjectOpenHashMap<>();

    void put(Marks marks) {
        batches.put(marks.getNumber(), marks);
    }

    /** Makes ready for questions about snapshots up to this one. */
    void indexThrough(long snapshot) {
        for (Marks marks : List.copyOf(batches.values())) {
            if (marks.getFloor() < snapshot && batches.remove(marks.getNumber(), marks)) {
                index(marks);
            }
        }
    }

    private void index(Marks marks) {
        for (int i = 0; i < marks.getObjectsCount(); i++) {
            if (marks.getFates(i) != Fates.NEVER) {
                byObject.computeIfAbsent(marks.getObjects(i), unused -> new ArrayList<>(2))
                        .add(new Change(marks.getEffects(i), marks.getFates(i), marks.getFloor()));
            }
        }
    }

    /** If not, the object has no mark at any snapshot that is still to be checked. */
    boolean knows(int object) {
        return byObject.containsKey(object);
    }

    /** Whether the object may be so at some snapshot in the range. */
    boolean mayBe(boolean marked, int object, long from, long to) {
        List<Change> changes = changesOf(object);
        long settled = lastApplied(changes, from);
        boolean may = !marked && settled == 0;
        for (Change change : changes) {
            boolean counts = change.isApplied() ? change.fate >= settled && change.fate <= to : change.floor < to;
            may |= counts && change.sets() == marked;
        }
        return may;
    }

    /** Whether each of the claims that won the object at this snapshot may have found it without the mark. */
    boolean allowsWins(int object, long snapshot) {
        int chances = mayBe(false, object, snapshot - 1, snapshot - 1) ? 1 : 0;
        for (Change change : changesOf(object)) {
            if (change.effect == Effect.CLAIM && change.fate == snapshot) {
                chances--;
            } else if (!change.sets() && (change.isApplied() ? change.fate == snapshot : change.floor < snapshot)) {
                chances++;
            }
        }
        return chances >= 0;
    }

    /** Drops what no snapshot from this one on depends on. */
    void forgetBefore(long snapshot) {
        byObject.values().removeIf(changes -> {
            long settled = lastApplied(changes, snapshot);
            changes.removeIf(
                    change -> change.isApplied() ? change.fate < settled : change.floor < settled - DOUBT_MICROS);
            return changes.stream().allMatch(change -> !change.sets() && change.isApplied() && change.fate == settled);
        });
    }

    String describe(int object) {
        return changesOf(object).stream()
                .map(change -> "\n      mark: %s, %s"
                        .formatted(
                                change.effect,
                                change.isApplied()
                                        ? "applied at " + change.fate
                                        : "unknown, sent after " + change.floor))
                .collect(Collectors.joining());
    }

    private List<Change> changesOf(int object) {
        return byObject.getOrDefault(object, List.of());
    }

    /** Returns the last snapshot up to this one that is known to have applied a change, or 0. */
    private static long lastApplied(List<Change> changes, long snapshot) {
        long last = 0;
        for (Change change : changes) {
            last = change.fate <= snapshot ? Math.max(last, change.fate) : last;
        }
        return last;
    }
}
