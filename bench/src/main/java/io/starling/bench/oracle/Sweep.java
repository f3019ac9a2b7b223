package io.starling.bench.oracle;

import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.record.Acks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A scan of every report of a few seconds, which shows each to the answers near it. The fleet is never indexed. */
final class Sweep {
    private static final int SIDE = 128;

    private final City city;

    /** For each set of tags and each cell, the answers that may cover such a report. */
    private final @Nullable Cell[] cells = new Cell[Fleet.TAG_SETS.size() * SIDE * SIDE];

    private record Cell(List<Trial> trials) {}

    Sweep(City city, List<Trial> trials) {
        this.city = city;
        for (Trial trial : trials) {
            for (int tagSet = 0; tagSet < Fleet.TAG_SETS.size(); tagSet++) {
                if (trial.passesFilter(tagSet)) {
                    add(trial, tagSet);
                }
            }
        }
    }

    /** Uses the threads of the caller's fork-join pool. */
    void run(History history) {
        IntStream.range(0, city.fleet().slices())
                .parallel()
                .forEach(slice -> history.bySlice().get(slice).stream()
                        .filter(acks -> Fates.earliest(acks) < Long.MAX_VALUE)
                        .forEach(this::scan));
    }

    private void scan(Acks acks) {
        Fleet fleet = city.fleet();
        double time = fleet.dueTime(acks.getSlice(), acks.getRound());
        Fix fix = new Fix();
        int end = fleet.firstOf(acks.getSlice() + 1);
        for (int object = fleet.firstOf(acks.getSlice()); object < end; object++) {
            fleet.report(object, time, fix);
            Cell cell = cells[indexOf(fix.tagSet, row(fix.latE7), column(fix.lonE7))];
            if (cell != null) {
                for (Trial trial : cell.trials) {
                    trial.show(object, fix);
                }
            }
        }
    }

    private void add(Trial trial, int tagSet) {
        City.Bounds reach = trial.claim.reach();
        for (int row = row(reach.south()); row <= row(reach.north()); row++) {
            for (int column = column(reach.west()); column <= column(reach.east()); column++) {
                Cell cell = cells[indexOf(tagSet, row, column)];
                if (cell == null) {
                    cell = new Cell(new ArrayList<>(2));
                    cells[indexOf(tagSet, row, column)] = cell;
                }
                cell.trials.add(trial);
            }
        }
    }

    private static int indexOf(int tagSet, int row, int column) {
        return (tagSet * SIDE + row) * SIDE + column;
    }

    private int row(int latE7) {
        return step(latE7, city.bounds().south(), city.bounds().north());
    }

    private int column(int lonE7) {
        return step(lonE7, city.bounds().west(), city.bounds().east());
    }

    private static int step(double value, double least, double most) {
        return Math.max(0, Math.min(SIDE - 1, (int) ((value - least) * SIDE / (most - least))));
    }
}
