package io.starling.index.cells;

import static io.starling.model.geo.Sphere.METERS_PER_E7;
import static io.starling.model.geo.Sphere.RADIUS_METERS;

import io.starling.index.labels.Thresholds;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import org.jspecify.annotations.Nullable;

/** The places at which an object can matter to one query: a disc, and perhaps only some polygons in it. It is refilled. */
public final class Zone {
    /** Gives the zones under which queries are listed. */
    public interface Source {
        void describe(int ticket, Zone into);
    }

    public static final int NO_STRIP = Strip.NONE;

    private static final double ROUNDING_METERS = 0.01;

    public final Centre centre = new Centre();
    public int ticket;
    public double meters;
    public double aheadSeconds;

    /** Whether it is a circle's or an area's. */
    public boolean area;

    public @Nullable Polygons polygons;
    public int strip = NO_STRIP;

    /** Every place within this distance is inside. */
    public double coreMeters;

    /** Whether an object that moves about inside, and keeps its labels, changes nothing. */
    public boolean ignoresMoves;

    /** For an area: the {@link Thresholds} of its filter. */
    public int thresholds;

    /** Returns the shape of the disc's cover, once it is widened by this much. */
    public long shape(double marginMeters) {
        double outerMeters =
                meters + marginMeters + (aheadSeconds > 0 ? Cover.TRACK_ROUNDING_METERS : 0) + ROUNDING_METERS;
        double cosLat = centre.cosLat();
        double radians = outerMeters / RADIUS_METERS;
        double rimE7 = 1.0001 * outerMeters / METERS_PER_E7;
        double lonLength = 0;
        double coreE7 = 0;
        if (radians < cosLat / 4) {
            // The haversine formula, with the least cosine in the disc and a sine's shortfall from its angle.
            lonLength = Cover.rounded(Math.sqrt(cosLat * (cosLat - radians)));
            rimE7 /= 1 - radians * radians / (20 * cosLat * cosLat);
            coreE7 = area && !ignoresMoves ? 0 : lonLength * 0.9999 * coreMeters / METERS_PER_E7 / (cosLat + radians);
        }
        long shape = Cover.shape(lonLength, rimE7, coreE7, aheadSeconds, ticket);
        return area && aheadSeconds == 0 ? shape | Cover.ofThresholds(thresholds) : shape;
    }

    /** The same with its strip, if it has one. */
    public long narrowedShape(double marginMeters) {
        return strip == NO_STRIP ? shape(marginMeters) : Cover.narrowed(shape(marginMeters), strip);
    }

    /** Returns a {@link Strip} for polygons about the present. */
    public static int stripOf(Polygons polygons, Polygons.Circles circles) {
        return 2 * circles.innerMeters() > circles.outerMeters()
                ? NO_STRIP
                : Strip.of(polygons, Place.of(circles.lonE7(), circles.latE7()), circles.outerMeters() / METERS_PER_E7);
    }

    /** Returns the shape of a cover for a cell that is inside, with as much again on every side. */
    long innerShape(long side) {
        double radiusE7 = 1.5 * (double) side - 1;
        double coreE7 = ignoresMoves ? Cover.rounded(1) * radiusE7 : 0;
        return Cover.shape(Cover.rounded(1), radiusE7, coreE7, 0, ticket) | Cover.ofThresholds(thresholds);
    }
}
