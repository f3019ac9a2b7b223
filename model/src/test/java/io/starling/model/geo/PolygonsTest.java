package io.starling.model.geo;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Area;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Ring;
import io.starling.model.geo.Polygons.Overlap;
import java.math.BigInteger;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PolygonsTest {
    private static final int LON = 134_000_000;
    private static final int LAT = 525_000_000;
    private static final long[][] SPOTS = {
        {LON, LAT}, {0, 0}, {1_800_000_000, 0}, {-1_800_000_000, 600_000_000}, {0, 900_000_000}
    };

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 60));
    }

    /** Corners lie on a coarse lattice, so that many places are on edges. Rings may cross themselves and each other. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void wholesAndPiecesAgreeWithEveryEdgeJudgedInTurn(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        long[] spot = SPOTS[(int) (seed % SPOTS.length)];
        long step = new long[] {1, 1_000, 40_000_000}[random.nextInt(3)];
        Area area = randomArea(random, spot, step);
        Polygons whole = Polygons.of(area);
        for (int round = 0; round < 12; round++) {
            long corner = near(random, spot, step, 50);
            Box box = Box.around(new long[] {
                corner, near(random, new long[] {Place.lon(corner), Place.lat(corner)}, step, 1 << random.nextInt(6))
            });
            double aheadSeconds = random.nextInt(3) == 0 ? random.nextInt(3) : 0;
            Polygons piece = Polygons.fromBytes(whole.piece(box, aheadSeconds).toBytes());
            Projection projection = new Projection();
            for (int i = 0; i < 40; i++) {
                int lon = within(random, box.west(), box.east(), step);
                int lat = within(random, box.south(), box.north(), step);
                assertThat(whole.overlap(box)).isNotEqualTo(holds(area, lon, lat) ? Overlap.NONE : Overlap.ALL);

                projection.travel(lon, lat, random.nextInt(-1_800_000_000, 1_800_000_000), 70 * aheadSeconds);
                int x = (int) Math.round(projection.lonE7());
                int y = (int) Math.round(projection.latE7());
                boolean inside = holds(area, x, y);
                assertThat(whole.contains(x, y, new Effort()))
                        .as("%d, %d", x, y)
                        .isEqualTo(inside);
                assertThat(piece.contains(x, y, new Effort()))
                        .as("%d, %d of %s", x, y, box)
                        .isEqualTo(inside);
                assertThat(!inside || whole.touches(box, aheadSeconds)).isTrue();
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void sectorsAreRightUnlessTheyAreInDoubtWhichTheySeldomAre(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        long step = new long[] {3, 1_000, 4_000_000}[random.nextInt(3)];
        double jag = random.nextDouble(0.5);
        Area area = seed % 2 == 0
                ? randomArea(random, SPOTS[1], step)
                : area(circular(1 << random.nextInt(3, 11), corner -> 1_000_000 * (1 - jag * random.nextDouble())));
        long[] sectors = Polygons.of(area).sectors();
        int doubts = 0;
        for (int i = 0; i < 1_000 && (sectors != null || seed % 2 == 1); i++) {
            Polygon polygon = area.getPolygons(random.nextInt(area.getPolygonsCount()));
            Ring ring = polygon.getRings(random.nextInt(polygon.getRingsCount()));
            int corner = 2 * random.nextInt(ring.getLonLatCount() / 2);
            int spread = 1 << random.nextInt(i % 2 == 0 ? 0 : 16, 22);
            int lon = Degrees.toE7(ring.getLonLat(corner)) + random.nextInt(-spread, spread);
            int lat = Degrees.toE7(ring.getLonLat(corner + 1)) + random.nextInt(-spread, spread);
            int verdict = Sectors.judge(sectors, 0, Place.of(lon, lat));
            assertThat(verdict).isIn(Sectors.DOUBTFUL, holds(area, lon, lat) ? Sectors.INSIDE : Sectors.OUTSIDE);
            doubts += verdict == Sectors.DOUBTFUL ? i % 2 : 0;
        }
        assertThat(doubts).isLessThan(seed % 2 == 0 ? 500 : 150);
    }

    @Test
    void thePiecesOfAnOutlineTogetherAreHardlyLargerThanTheWhole() {
        Polygons outline = Polygons.of(area(circular(100_000, corner -> 1_000_000.0)));
        assertThat(bytesOfPieces(outline)).isLessThan(outline.bytes() * 3L / 2);
        assertThat(outline.overlap(new Box(LON, LAT, LON + 700_000, LAT + 700_000), new Effort()))
                .isEqualTo(Overlap.ALL);
        assertThat(outline.touches(new Box(LON + 720_000, LAT + 720_000, LON + 900_000, LAT + 900_000), 0))
                .isFalse();
    }

    @Test
    void aBoxThatReachesAPoleDoesNotTouchEveryPolygonAtItsLatitudes() {
        Polygons block = Polygons.of(area(circular(6, corner -> 1_000.0)));
        Box east = new Box(LON + 100_000, 0, LON + 200_000, Box.GLOBE.north());
        assertThat(block.touches(east, 0)).isFalse();
        assertThat(block.touches(east, 1)).isFalse();
        assertThat(block.touches(east, 120)).isTrue();
    }

    @Test
    void aTestAmongTheSpikesOfAStarReadsFewOfThem() {
        Polygons star = Polygons.of(area(circular(25_000, corner -> corner % 2 == 0 ? 1_000_000.0 : 50_000.0)));
        Effort effort = new Effort();
        for (int i = 0; i < 1_000; i++) {
            long place = onCircle(SPOTS[0], 100_000 + 900 * i, 0.618 * i);
            star.contains(Place.lon(place), Place.lat(place), effort);
        }
        assertThat(effort.nanos() / 1_000).isLessThan(1_000);
    }

    @Test
    void aPieceOfAStarHasOnlyTheSpikesThatCrossItsBox() {
        Polygons star = Polygons.of(area(circular(25_000, corner -> corner % 2 == 0 ? 1_000_000.0 : 50_000.0)));
        Box box = new Box(LON + 600_000, LAT + 600_000, LON + 650_000, LAT + 650_000);
        assertThat(star.piece(box, 0).bytes()).isLessThan(star.bytes() / 40);
    }

    @Test
    void thePiecesOfManyIslandsTogetherAreHardlyLargerThanTheWhole() {
        Area.Builder area = Area.newBuilder();
        for (int island = 0; island < 10_000; island++) {
            long[] middle = {LON - 1_000_000 + island / 100 * 20_000, LAT - 1_000_000 + island % 100 * 20_000};
            area.addPolygons(Polygon.newBuilder().addRings(ring(4, corner -> onCircle(middle, 5_000, corner / 4.0))));
        }
        Polygons islands = Polygons.of(area.build());
        assertThat(bytesOfPieces(islands)).isLessThan(islands.bytes() * 3L / 2);
    }

    private static long bytesOfPieces(Polygons whole) {
        long bytes = 0;
        for (int west = LON - 1_000_000; west < LON + 1_000_000; west += 250_000) {
            for (int south = LAT - 1_000_000; south < LAT + 1_000_000; south += 250_000) {
                bytes += whole.piece(new Box(west, south, west + 249_999, south + 249_999), 0)
                        .bytes();
            }
        }
        return bytes;
    }

    private static Area randomArea(Random random, long[] spot, long step) {
        Area.Builder area = Area.newBuilder();
        int polygons = 1 + random.nextInt(2) * random.nextInt(12);
        for (int i = 0; i < polygons; i++) {
            Polygon.Builder polygon = area.addPolygonsBuilder();
            for (int rings = 1 + random.nextInt(2) * random.nextInt(4); rings > 0; rings--) {
                long middle = near(random, spot, step, 30);
                int corners = random.nextInt(3, random.nextBoolean() ? 9 : 150);
                int radius = random.nextInt(2, 50);
                double spikes = random.nextDouble();
                int turns = random.nextInt(4) == 0 ? random.nextInt(corners) : 1;
                polygon.addRings(ring(corners, corner -> {
                    long offset = onCircle(
                            new long[2], radius * (1 - corner % 2 * spikes), (double) turns * corner / corners);
                    return clamped(
                            Place.lon(middle) + step * Place.lon(offset), Place.lat(middle) + step * Place.lat(offset));
                }));
            }
        }
        return area.build();
    }

    private static long near(Random random, long[] spot, long step, int steps) {
        return clamped(
                spot[0] + step * random.nextInt(-steps, steps + 1), spot[1] + step * random.nextInt(-steps, steps + 1));
    }

    private static int within(Random random, int least, int most, long step) {
        long offset = random.nextLong(1L + most - least);
        return (int) (random.nextInt(8) == 0 ? most : least + (random.nextBoolean() ? offset : offset / step * step));
    }

    private static long clamped(long lonE7, long latE7) {
        long lon = Math.abs(lonE7) > 1_800_000_000 ? lonE7 - Long.signum(lonE7) * 3_600_000_000L : lonE7;
        return Place.of((int) Math.max(-1_800_000_000, Math.min(1_800_000_000, lon)), (int)
                Math.max(-900_000_000, Math.min(900_000_000, latE7)));
    }

    private static long onCircle(long[] middle, double radius, double turns) {
        return Place.of((int) (middle[0] + radius * Math.cos(2 * Math.PI * turns)), (int)
                (middle[1] + radius * Math.sin(2 * Math.PI * turns)));
    }

    private static Ring circular(int corners, IntFunction<Double> radius) {
        return ring(corners, corner -> onCircle(SPOTS[0], radius.apply(corner), (double) corner / corners));
    }

    private static Ring ring(int corners, IntFunction<Long> cornerAt) {
        Ring.Builder ring = Ring.newBuilder();
        for (int i = 0; i < corners; i++) {
            long corner = cornerAt.apply(i);
            ring.addLonLat(Degrees.fromE7(Place.lon(corner))).addLonLat(Degrees.fromE7(Place.lat(corner)));
        }
        return ring.addLonLat(ring.getLonLat(0)).addLonLat(ring.getLonLat(1)).build();
    }

    private static Area area(Ring ring) {
        return Area.newBuilder()
                .addPolygons(Polygon.newBuilder().addRings(ring))
                .build();
    }

    private static boolean holds(Area area, long x, long y) {
        return area.getPolygonsList().stream().anyMatch(polygon -> {
            if (Math.abs(y) == 900_000_000) {
                Ring outer = polygon.getRings(0);
                return LongStream.range(0, outer.getLonLatCount() / 2)
                        .anyMatch(i -> Degrees.toE7(outer.getLonLat(2 * (int) i + 1)) == y);
            }
            return holdsOnPaper(polygon, x, y) || (Math.abs(x) == 1_800_000_000 && holdsOnPaper(polygon, -x, y));
        });
    }

    private static boolean holdsOnPaper(Polygon polygon, long x, long y) {
        return side(polygon.getRings(0), x, y) >= 0
                && polygon.getRingsList().stream().skip(1).allMatch(hole -> side(hole, x, y) <= 0);
    }

    /** Returns 1 inside, 0 on the ring and -1 outside, by a ray to the south. */
    private static int side(Ring ring, long x, long y) {
        int side = -1;
        for (int i = 0; i + 2 < ring.getLonLatCount(); i += 2) {
            int west = ring.getLonLat(i) < ring.getLonLat(i + 2) ? i : i + 2;
            int east = 2 * i + 2 - west;
            long ax = Degrees.toE7(ring.getLonLat(west)) - x;
            long ay = Degrees.toE7(ring.getLonLat(west + 1)) - y;
            long bx = Degrees.toE7(ring.getLonLat(east)) - x;
            long by = Degrees.toE7(ring.getLonLat(east + 1)) - y;
            if (ax <= 0 && bx >= 0) {
                int turn = BigInteger.valueOf(ax)
                        .multiply(BigInteger.valueOf(by))
                        .compareTo(BigInteger.valueOf(bx).multiply(BigInteger.valueOf(ay)));
                if (turn == 0 && Math.min(ay, by) <= 0 && Math.max(ay, by) >= 0) {
                    return 0;
                }
                side *= bx > 0 && turn > 0 ? -1 : 1;
            }
        }
        return side;
    }
}
