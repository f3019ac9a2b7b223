package io.starling.model.geo;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lays out {@link Sectors}. */
final class SectorsBuilder {
    /** Past these, it would be little quicker than the tree, or much larger. */
    private static final int MOST_EDGES_IN_A_SECTOR = 96;

    private static final int MOST_COPIES_OF_AN_EDGE = 4;

    /** Rounding moves a place and a corner by less than this together. */
    private static final double ROUNDING = 3;

    /** A ring thinner than this part of its length is stretched no further. */
    private static final double THINNEST = 1e-3;

    private final List<long[]> rings;
    private final int outerRings;
    private final long[] head = new long[Sectors.INDEX];
    private final long[] edges;

    // By edge: the least and the most turns of the directions that pass near it.
    private final float[] from;
    private final float[] to;

    private SectorsBuilder(List<long[]> rings, int outerRings) {
        this.rings = rings;
        this.outerRings = outerRings;
        edges = new long[rings.stream().mapToInt(ring -> ring.length - 1).sum()];
        from = new float[edges.length];
        to = new float[edges.length];
    }

    /** Returns null if the polygons do not lend themselves to sectors. */
    static long @Nullable [] build(EdgeTree tree) {
        List<List<long[]>> polygons = tree.polygons();
        List<long[]> rings = polygons.stream().flatMap(List::stream).toList();
        if (rings.isEmpty() || rings.size() > Sectors.MOST_RINGS) {
            return null;
        }
        int outerRings = 0;
        int ring = 0;
        for (List<long[]> polygon : polygons) {
            outerRings |= 1 << ring;
            ring += polygon.size();
        }
        return new SectorsBuilder(rings, outerRings | 1 << ring).build(tree.corners);
    }

    private long @Nullable [] build(long[] allCorners) {
        if (edges.length == 0) {
            return null;
        }
        stretch(allCorners);
        int edge = 0;
        for (int ring = 0; ring < rings.size(); ring++) {
            long[] corners = rings.get(ring);
            long start = Sectors.locate(head, 0, corners[0]);
            for (int corner = 1; corner < corners.length; corner++) {
                long end = Sectors.locate(head, 0, corners[corner]);
                describe(edge++, start, end, ring);
                start = end;
            }
        }
        int sectors = Integer.highestOneBit(Math.max(2, 2 * edges.length / 3));
        while (sectors > 2 && copies(sectors) > (long) MOST_COPIES_OF_AN_EDGE * edges.length) {
            sectors /= 2;
        }
        return layOut(sectors);
    }

    /** Maps the main axes of the corners' spread to x and y, each with the same extent. */
    private void stretch(long[] corners) {
        double lon = 0;
        double lat = 0;
        for (long[] ring : rings) {
            for (int corner = 1; corner < ring.length; corner++) {
                lon += (double) Place.lon(ring[corner]) / edges.length;
                lat += (double) Place.lat(ring[corner]) / edges.length;
            }
        }
        long origin = Place.of((int) lon, (int) lat);
        double angleE7 = Edges.mainAxis(corners, origin) / Trig.RADIANS_PER_E7;
        double cos = Trig.cos(angleE7);
        double sin = Trig.sin(angleE7);
        double length = 1 + Edges.extent(corners, origin, cos, sin);
        double width = Math.max(THINNEST * length, 1 + Edges.extent(corners, origin, -sin, cos));
        head[Sectors.ORIGIN] = origin;
        head[Sectors.X_FACTORS] = factors(cos / length, sin / length);
        head[Sectors.Y_FACTORS] = factors(-sin / width, cos / width);
    }

    private void describe(int edge, long start, long end, int ring) {
        long x = Place.lon(start);
        long y = Place.lat(start);
        long toX = Place.lon(end);
        long toY = Place.lat(end);
        long mask = (1L << Sectors.BITS) - 1;
        edges[edge] = (x & mask)
                | (y & mask) << Sectors.BITS
                | (toX & mask) << (2 * Sectors.BITS)
                | (toY & mask) << (3 * Sectors.BITS)
                | (long) ring << (4 * Sectors.BITS);
        double distance = Edges.nearest(start, end);
        boolean leftwards = x * toY - y * toX >= 0;
        float first = leftwards ? Sectors.turns((int) x, (int) y) : Sectors.turns((int) toX, (int) toY);
        float last = leftwards ? Sectors.turns((int) toX, (int) toY) : Sectors.turns((int) x, (int) y);
        // The turns rise by at most a quarter for each radian.
        float margin = distance > 2 * ROUNDING ? (float) (0.3 * ROUNDING / distance + 1e-6) : 1;
        from[edge] = 1 + first - margin;
        to[edge] = 1 + (last < first - 0.25f ? last + 1 : last) + margin;
    }

    private long copies(int sectors) {
        long copies = 0;
        for (int edge = 0; edge < edges.length; edge++) {
            copies += span(edge, sectors);
        }
        return copies;
    }

    private int span(int edge, int sectors) {
        return Math.min(sectors, 1 + (int) (to[edge] * (float) sectors) - (int) (from[edge] * (float) sectors));
    }

    private long @Nullable [] layOut(int sectors) {
        int[] counts = new int[sectors];
        for (int edge = 0; edge < edges.length; edge++) {
            for (int i = span(edge, sectors), first = Sectors.sector(from[edge], sectors); --i >= 0; ) {
                if (++counts[(first + i) & (sectors - 1)] > MOST_EDGES_IN_A_SECTOR) {
                    return null;
                }
            }
        }
        int next = Sectors.INDEX + sectors / 2;
        long[] words = new long[next + (int) copies(sectors)];
        System.arraycopy(head, 0, words, 0, head.length);
        words[Sectors.SECTORS_AND_OUTER_RINGS] = Place.of(sectors, outerRings);
        for (int sector = 0; sector < sectors; sector++) {
            words[Sectors.indexWord(0, sector)] |=
                    (long) (next << Sectors.COUNT_BITS | counts[sector]) << (Integer.SIZE * sector);
            next += counts[sector];
            counts[sector] = next;
        }
        for (int edge = 0; edge < edges.length; edge++) {
            for (int i = span(edge, sectors), first = Sectors.sector(from[edge], sectors); --i >= 0; ) {
                words[--counts[(first + i) & (sectors - 1)]] = edges[edge];
            }
        }
        for (long edge : edges) {
            markCellsNear(edge, words);
        }
        fillCells(words);
        return words;
    }

    /** It goes in steps of under a cell, and marks all that the box of each step comes near. */
    private static void markCellsNear(long edge, long[] words) {
        int x = (int) Sectors.part(edge, 0);
        int y = (int) Sectors.part(edge, 1);
        int dx = (int) Sectors.part(edge, 2) - x;
        int dy = (int) Sectors.part(edge, 3) - y;
        int steps = 1 + (Math.max(Math.abs(dx), Math.abs(dy)) >> (Sectors.CELL_BITS - 1));
        int margin = (int) ROUNDING + 1;
        for (int step = 0; step < steps; step++) {
            int west = x + Math.min(dx * step, dx * (step + 1)) / steps - margin;
            int east = x + Math.max(dx * step, dx * (step + 1)) / steps + margin;
            int south = y + Math.min(dy * step, dy * (step + 1)) / steps - margin;
            int north = y + Math.max(dy * step, dy * (step + 1)) / steps + margin;
            long cells = (long) Sectors.DOUBTFUL << (2 * Sectors.cell(west))
                    | (long) Sectors.DOUBTFUL << (2 * Sectors.cell(east));
            words[Sectors.RASTER + Sectors.cell(south)] |= cells;
            words[Sectors.RASTER + Sectors.cell(north)] |= cells;
        }
    }

    /** A cell that no edge comes near is like such a one to its west or south, or else like its own middle. */
    private static void fillCells(long[] words) {
        for (int row = 1; row < Sectors.CELLS - 1; row++) {
            long cells = words[Sectors.RASTER + row];
            for (int column = 1; column < Sectors.CELLS - 1; column++) {
                if ((cells >>> (2 * column) & 3) != Sectors.DOUBTFUL) {
                    long verdict = cells >>> (2 * column - 2) & 3;
                    verdict = verdict == Sectors.DOUBTFUL
                            ? words[Sectors.RASTER + row - 1] >>> (2 * column) & 3
                            : verdict;
                    verdict = verdict == Sectors.DOUBTFUL
                            ? Sectors.judgeLocated(words, 0, Place.of(middle(column), middle(row)))
                            : verdict;
                    cells |= verdict << (2 * column);
                }
            }
            words[Sectors.RASTER + row] = cells;
        }
    }

    private static int middle(int cell) {
        return (2 * cell + 1 - Sectors.CELLS) << (Sectors.CELL_BITS - 1);
    }

    private static long factors(double byEast, double byNorth) {
        return Place.of(Float.floatToRawIntBits((float) (Sectors.EXTENT * byEast)), Float.floatToRawIntBits((float)
                (Sectors.EXTENT * byNorth)));
    }
}
