package io.starling.index.cells;

import static io.starling.model.geo.Sphere.METERS_PER_E7;
import static io.starling.model.geo.Sphere.RADIUS_METERS;
import static io.starling.model.geo.Trig.HALF_TURN_E7;

import io.starling.model.geo.Polygons;
import io.starling.model.geo.Sphere;
import org.jspecify.annotations.Nullable;

/** The places at which an object can matter to one query: a disc, and perhaps only some polygons in it. It is refilled. */
public final class Zone {
    /** Gives the zones under which queries are listed. */
    public interface Source {
        void describe(int ticket, Zone into);
    }

    /** A larger core could hold a difference of longitudes that has overflowed. */
    private static final double MOST_CORE_E7 = 3e8;

    private static final double ROUNDING_METERS = 0.01;

    public final Centre centre = new Centre();
    public int ticket;
    public double meters;
    public double aheadSeconds;

    /** Whether it is a circle's or an area's. */
    public boolean area;

    public @Nullable Polygons polygons;

    /** Every place within this distance is inside. */
    public double coreMeters;

    /** Whether an object that moves about inside, and keeps its labels, changes nothing. */
    public boolean ignoresMoves;

    /** Writes the cover of the disc, once it is widened by this much. */
    public void writeCover(double marginMeters, int[] into) {
        double outerMeters = meters + marginMeters + ROUNDING_METERS;
        double cosLat = centre.cosLat();
        double radians = outerMeters / RADIUS_METERS;
        double halfHeightE7 = 1.0001 * outerMeters / METERS_PER_E7;
        double lonLength = 0;
        double core = 0;
        if (radians < cosLat / 4 && Math.abs(centre.lonE7()) + 1.2 * halfHeightE7 / cosLat < HALF_TURN_E7) {
            // The haversine formula, with the least cosine in the disc and a sine's shortfall from its angle.
            lonLength = Math.sqrt(cosLat * (cosLat - radians));
            halfHeightE7 /= 1 - radians * radians / (20 * cosLat * cosLat);
            double coreE7 = 0.9999 * coreMeters / Sphere.METERS_PER_E7 * lonLength / (cosLat + radians);
            core = ignoresMoves ? Math.min(coreE7, MOST_CORE_E7 * lonLength) / halfHeightE7 : 0;
        }
        Cover.write(
                into,
                centre.lonE7(),
                centre.latE7(),
                lonLength / halfHeightE7,
                1 / halfHeightE7,
                aheadSeconds > 0 ? aheadSeconds : core * core,
                ticket);
    }

    /** Writes a cover for a cell that is inside, with as much again on every side. */
    void writeInnerCover(long west, long south, long side, int[] into) {
        double scale = 1 / Math.max(1.0, 1.5 * (double) side - 1);
        boolean hasCore = ignoresMoves && 1.5 * (double) side < MOST_CORE_E7;
        Cover.write(into, (int) (west + side / 2), (int) (south + side / 2), scale, scale, hasCore ? 0.999 : 0, ticket);
    }
}
