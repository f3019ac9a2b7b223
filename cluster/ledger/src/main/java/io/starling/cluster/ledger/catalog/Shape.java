package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.Fence;
import io.starling.model.geo.Box;
import io.starling.model.geo.Course;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Edges;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where a fence is. Its tests are those of a query, and give the same on every JVM. They are part of the format. */
public sealed interface Shape {
    boolean contains(int lonE7, int latE7, Effort effort);

    /** Whether a course between two places outside has a point on the boundary. */
    boolean isCrossedBy(Course course);

    /** The same below level 6, for one of a course's pieces. */
    default boolean isRoughlyCrossedBy(Course piece) {
        return isCrossedBy(piece);
    }

    /** Boxes that hold every place inside, under any of its longitudes. */
    List<Box> boxes();

    /** All that a test needs in one short array, if it is simple: a circle in three words, or the corners of a ring. */
    long[] outline();

    static long[] noOutline() {
        return new long[1];
    }

    static boolean contains(long[] outline, int lonE7, int latE7) {
        if (outline.length > 3) {
            return Edges.holdsEach(outline, Place.of(lonE7, latE7), Place.of(lonE7, latE7)) != 0;
        }
        double cosLat = Double.longBitsToDouble(outline[1]);
        return Sphere.meters(Place.lon(outline[0]), Place.lat(outline[0]), cosLat, lonE7, latE7)
                <= Double.longBitsToDouble(outline[2]);
    }

    static Shape of(Fence fence) {
        if (!fence.hasCircle()) {
            Polygons polygons = Polygons.of(fence.getWithin());
            return new Rings(polygons, polygons.shortRing() == null ? new Tiles(polygons) : null);
        }
        int latE7 = Degrees.toE7(fence.getCircle().getLat());
        return new Disc(
                Degrees.toE7(fence.getCircle().getLon()),
                latE7,
                Trig.cos(latE7),
                fence.getCircle().getMeters());
    }

    /** A circle. */
    record Disc(int lonE7, int latE7, double cosLat, double meters) implements Shape {
        @Override
        public boolean contains(int otherLonE7, int otherLatE7, Effort effort) {
            return Shape.contains(outline(), otherLonE7, otherLatE7);
        }

        @Override
        public long[] outline() {
            return new long[] {Place.of(lonE7, latE7), Double.doubleToLongBits(cosLat), Double.doubleToLongBits(meters)
            };
        }

        @Override
        public boolean isCrossedBy(Course course) {
            return course.comesWithin(lonE7, latE7, meters);
        }

        @Override
        public boolean isRoughlyCrossedBy(Course piece) {
            long from = piece.start();
            long to = piece.end();
            double east = (double) Place.lon(to) - Place.lon(from);
            double north = (double) Place.lat(to) - Place.lat(from);
            double toCentre = Math.IEEEremainder((double) lonE7 - Place.lon(from), 2 * Trig.HALF_TURN_E7);
            double along = toCentre * east * cosLat * cosLat + ((double) latE7 - Place.lat(from)) * north;
            double share = along <= 0 ? 0 : Math.min(1, along / (east * east * cosLat * cosLat + north * north));
            return Sphere.meters(lonE7, latE7, cosLat, Place.lon(from) + share * east, Place.lat(from) + share * north)
                    <= meters;
        }

        @Override
        public List<Box> boxes() {
            return new Box(lonE7, latE7, lonE7, latE7).widenedBy(meters);
        }
    }

    /** Polygons. One short ring needs no tiles. */
    record Rings(Polygons polygons, @Nullable Tiles tiles) implements Shape {
        @Override
        public boolean contains(int lonE7, int latE7, Effort effort) {
            return tiles == null ? polygons.contains(lonE7, latE7, effort) : tiles.contains(lonE7, latE7, effort);
        }

        @Override
        public boolean isCrossedBy(Course course) {
            return polygons.hasEdgeAcross(course);
        }

        @Override
        public List<Box> boxes() {
            return polygons.boxes();
        }

        @Override
        public long[] outline() {
            return Objects.requireNonNullElse(polygons.shortRing(), noOutline());
        }
    }
}
