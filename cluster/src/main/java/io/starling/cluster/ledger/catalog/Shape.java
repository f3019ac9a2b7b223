package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.Fence;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.List;

/** Where a fence is. Its tests are those of a query, and give the same on every JVM. They are part of the format. */
public sealed interface Shape {
    boolean contains(int lonE7, int latE7, Effort effort);

    /** Whether the straight line in longitude and latitude between two {@link Place}s has a point on the boundary. */
    boolean isCrossedBy(long from, long to);

    /** Boxes that hold every place inside, under any of its longitudes. */
    List<Box> boxes();

    static Shape of(Fence fence) {
        if (!fence.hasCircle()) {
            return new Outline(Polygons.of(fence.getWithin()));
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
            return Sphere.meters(lonE7, latE7, cosLat, otherLonE7, otherLatE7) <= meters;
        }

        @Override
        public boolean isCrossedBy(long from, long to) {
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

    /** Polygons. */
    record Outline(Polygons polygons) implements Shape {
        @Override
        public boolean contains(int lonE7, int latE7, Effort effort) {
            return polygons.contains(lonE7, latE7, effort);
        }

        @Override
        public boolean isCrossedBy(long from, long to) {
            return polygons.hasEdgeAcross(from, to);
        }

        @Override
        public List<Box> boxes() {
            return polygons.boxes();
        }
    }
}
