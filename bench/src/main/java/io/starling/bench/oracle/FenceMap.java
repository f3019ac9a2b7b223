package io.starling.bench.oracle;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Labels;
import io.starling.bench.city.Sieve;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Outline;
import io.starling.verify.fences.Edition;
import io.starling.verify.fences.Edition.Side;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Finds the fences around a report, by their numbers. */
final class FenceMap {
    /** A cell is about 180 m high. */
    private static final int CELL_BITS = 14;

    private record Piece(int fence, Bounds bounds) {}

    private final List<Edition<Fix>> editions = new ArrayList<>();
    private final Long2ObjectOpenHashMap<List<Piece>> byCell = new Long2ObjectOpenHashMap<>();

    FenceMap(List<Fence> fences, Labels labels) {
        for (Fence fence : fences) {
            Sieve sieve = labels.sieve(fence.getFilter());
            if (fence.hasCircle()) {
                Circle circle = fence.getCircle();
                var disc = new Disc(circle.getLon(), circle.getLat(), circle.getMeters(), 0);
                add(
                        disc.reach(),
                        sieve,
                        fix -> disc.mayCover(fix) ? Side.ofCircle(disc.meters, disc.metersTo(fix)) : Side.OUTSIDE);
            } else {
                var outline = new Outline(fence.getWithin());
                add(outline.bounds(), sieve, fix -> Side.of(outline.contains(fix.lonE7, fix.latE7)));
            }
        }
    }

    /** Each fence was put before the first report. */
    List<Edition<Fix>> editionsOf(int fence) {
        return List.of(editions.get(fence));
    }

    /** Adds at least those that hold it. */
    void addAround(Fix fix, IntSet fences) {
        for (Piece piece : byCell.getOrDefault(cellAt(fix.lonE7 >> CELL_BITS, fix.latE7 >> CELL_BITS), List.of())) {
            if (piece.bounds.holds(fix.lonE7, fix.latE7)) {
                fences.add(piece.fence);
            }
        }
    }

    private void add(List<Bounds> reach, Sieve sieve, Function<Fix, Side> side) {
        for (Bounds bounds : reach) {
            var piece = new Piece(editions.size(), bounds);
            for (long row = bounds.south() >> CELL_BITS; row <= bounds.north() >> CELL_BITS; row++) {
                for (long column = bounds.west() >> CELL_BITS; column <= bounds.east() >> CELL_BITS; column++) {
                    byCell.computeIfAbsent(cellAt(column, row), unused -> new ArrayList<>(2))
                            .add(piece);
                }
            }
        }
        editions.add(new Edition<>(0, side, fix -> sieve.passes(fix, false)));
    }

    private static long cellAt(long column, long row) {
        return (column << 32) + row;
    }
}
