package io.starling.bench.oracle;

import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Sieve;
import io.starling.bench.city.Timetable;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.record.Acks;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scan of every report of a few seconds, which shows each to the answers that it may belong in: those near it, and
 * those of far reach that want its tags. The fleet is never indexed.
 */
final class Sweep {
    /** A cell is about 1.5 km high. */
    private static final int CELL_BITS = 17;

    private static final int MOST_CELLS = 400;

    private final Fleet fleet;
    private final Long2ObjectOpenHashMap<List<Trial>> byCell = new Long2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<List<Trial>> byBadge = new Int2ObjectOpenHashMap<>();

    /** The others, and of those the ones that each set of tag bits may pass. */
    private final List<Trial> far = new ArrayList<>();

    private final ConcurrentMap<Integer, List<Trial>> farByTags = new ConcurrentHashMap<>();

    Sweep(Fleet fleet, List<Trial> trials) {
        this.fleet = fleet;
        for (Trial trial : trials) {
            List<Bounds> reach = trial.assertion.reach();
            IntList badges = trial.sieve.neededBadges();
            if (reach.stream().mapToLong(Sweep::cellsIn).sum() <= MOST_CELLS) {
                reach.forEach(bounds -> addToCells(trial, bounds));
            } else if (badges.isEmpty()) {
                far.add(trial);
            } else {
                badges.forEach(badge -> byBadge.computeIfAbsent(badge, unused -> new ArrayList<>())
                        .add(trial));
            }
        }
    }

    /** Uses the threads of the caller's fork-join pool. */
    void run(History history, MarkLog marks) {
        Timetable timetable = fleet.timetable();
        IntStream.range(0, timetable.slices()).parallel().forEach(slice -> {
            Fix[] fixes =
                    Stream.generate(Fix::new).limit(timetable.sizeOf(slice)).toArray(Fix[]::new);
            for (Acks acks : history.bySlice().get(slice)) {
                if (Fates.earliest(acks) < Long.MAX_VALUE) {
                    fleet.reportSlice(slice, acks.getRound(), fixes);
                    for (Fix fix : fixes) {
                        show(fix, marks.knows(fix.object));
                    }
                }
            }
        });
    }

    private void show(Fix fix, boolean marked) {
        show(fix, marked, byCell.get(cellAt(fix.lonE7 >> CELL_BITS, fix.latE7 >> CELL_BITS)));
        if (!byBadge.isEmpty()) {
            show(fix, marked, byBadge.get(Sieve.fleetBadge(fix.fleet)));
            show(fix, marked, byBadge.get(Sieve.objectBadge(fix.object)));
        }
        if (!far.isEmpty()) {
            int tags = fix.tagBits | (marked ? Sieve.MARK_BIT : 0);
            List<Trial> wanting = farByTags.get(tags);
            show(fix, marked, wanting != null ? wanting : farByTags.computeIfAbsent(tags, this::farFor));
        }
    }

    private List<Trial> farFor(int labelBits) {
        return far.stream().filter(trial -> trial.sieve.mayPass(labelBits)).toList();
    }

    private static void show(Fix fix, boolean marked, @Nullable List<Trial> trials) {
        for (int i = 0; trials != null && i < trials.size(); i++) {
            trials.get(i).show(fix, marked);
        }
    }

    private void addToCells(Trial trial, Bounds bounds) {
        for (long row = bounds.south() >> CELL_BITS; row <= bounds.north() >> CELL_BITS; row++) {
            for (long column = bounds.west() >> CELL_BITS; column <= bounds.east() >> CELL_BITS; column++) {
                byCell.computeIfAbsent(cellAt(column, row), unused -> new ArrayList<>(2))
                        .add(trial);
            }
        }
    }

    private static long cellsIn(Bounds bounds) {
        return (2 + ((bounds.east() - bounds.west()) >> CELL_BITS))
                * (2 + ((bounds.north() - bounds.south()) >> CELL_BITS));
    }

    private static long cellAt(long column, long row) {
        return (column << 32) + row;
    }
}
