package io.starling.model.geo;

import static io.starling.model.geo.Trig.HALF_TURN_E7;
import static io.starling.model.geo.Trig.QUARTER_TURN_E7;
import static io.starling.model.geo.Trig.RADIANS_PER_E7;

import java.math.BigInteger;
import java.util.List;

/** The straight line in longitude and latitude between two {@link Place}s. It takes the short way round. */
public record Course(long start, long end) {
    private static final int MERIDIAN = Box.GLOBE.east();
    private static final long TURN = 2L * MERIDIAN;

    /** Whether it does without passing the 180th meridian. */
    public boolean isInOnePiece() {
        return Math.abs((long) Place.lon(end) - Place.lon(start)) <= MERIDIAN;
    }

    /** Its parts on either side of that meridian, where their latitude is rounded. */
    public List<Course> pieces() {
        if (isInOnePiece()) {
            return List.of(this);
        }
        int edge = Integer.signum(Place.lon(start)) * MERIDIAN;
        int lat = Place.lat(start) + (int) (east() == 0 ? 0 : ((long) edge - Place.lon(start)) * north() / east());
        return List.of(new Course(start, Place.of(edge, lat)), new Course(Place.of(-edge, lat), end));
    }

    /** Where on the map to look for what it meets. A course along that meridian lies on both of the map's edges. */
    public List<Course> traces() {
        return isAlongMeridian() ? List.of(atLongitude(MERIDIAN), atLongitude(-MERIDIAN)) : pieces();
    }

    /** Whether any of its points is so near this place, to a tenth of a millimetre. Every JVM gives the same. */
    public boolean comesWithin(int lonE7, int latE7, double meters) {
        double angle = meters / Sphere.METERS_PER_E7;
        if (angle >= HALF_TURN_E7) {
            return true;
        }
        // A haversine is coarse near 1, so a circle of over half the globe is measured from the other side.
        var rim = angle <= QUARTER_TURN_E7
                ? new Rim(lonE7, latE7, haversine(angle), 1)
                : new Rim(lonE7 + HALF_TURN_E7, -latE7, haversine(HALF_TURN_E7 - angle), -1);
        return reaches(rim, 0, beyond(rim, 0), 1, beyond(rim, 1));
    }

    /** The places with this haversine from a centre. The sign is negative if the inside lies further away. */
    private record Rim(double lonE7, double latE7, double haversine, int sign) {}

    /** Halves a stretch of the course until it is inside somewhere, or bends too little to get there between its ends. */
    private boolean reaches(Rim rim, double from, double atFrom, double to, double atTo) {
        if (Math.min(atFrom, atTo) <= 0) {
            return true;
        }
        double east = Math.abs((double) east()) * (to - from) * RADIANS_PER_E7;
        double north = Math.abs((double) north()) * (to - from) * RADIANS_PER_E7;
        double mostCosLat = Math.min(1, Trig.cos(latAt(from)) + north);
        // No less than the haversine's second derivative. A curve sags below its chord by an eighth of that at most.
        double bend = (north * north + Trig.cos(rim.latE7) * east * (east * mostCosLat + 2 * north)) / 2;
        if (Math.min(atFrom, atTo) > bend / 8 || (east + north) * Sphere.RADIUS_METERS < 1e-4) {
            return false;
        }
        double middle = (from + to) / 2;
        double atMiddle = beyond(rim, middle);
        return reaches(rim, from, atFrom, middle, atMiddle) || reaches(rim, middle, atMiddle, to, atTo);
    }

    /** It is positive if the point after this share of the course is outside. */
    private double beyond(Rim rim, double share) {
        double lat = latAt(share);
        double apart = Math.IEEEremainder(Place.lon(start) - rim.lonE7 + share * (double) east(), (double) TURN);
        double fromCentre = haversine(lat - rim.latE7) + Trig.cos(rim.latE7) * Trig.cos(lat) * haversine(apart);
        return rim.sign * (fromCentre - rim.haversine);
    }

    private static double haversine(double angleE7) {
        double sine = Trig.sin(angleE7 / 2);
        return sine * sine;
    }

    /** Whether it has a point on the edge between these two corners, exactly. */
    boolean meets(long from, long to) {
        if (isInOnePiece() && !isAlongMeridian()) {
            return Edges.meet(from, to, start, end);
        }
        return meets(from, to, Place.lon(start))
                || meets(from, to, Place.lon(start) - Integer.signum(Place.lon(start)) * TURN);
    }

    /** The same for the course that starts at this longitude, on a map without edges. */
    private boolean meets(long from, long to, long lon) {
        long edgeEast = (long) Place.lon(to) - Place.lon(from);
        long edgeNorth = (long) Place.lat(to) - Place.lat(from);
        long x = lon - Place.lon(from);
        long y = (long) Place.lat(start) - Place.lat(from);
        return side(edgeEast, edgeNorth, x, y) * side(edgeEast, edgeNorth, x + east(), y + north()) <= 0
                && side(east(), north(), -x, -y) * side(east(), north(), edgeEast - x, edgeNorth - y) <= 0
                && overlap(x, x + east(), edgeEast)
                && overlap(y, y + north(), edgeNorth);
    }

    /** On which side of the first direction the second lies. The products can pass 63 bits. */
    private static int side(long east, long north, long otherEast, long otherNorth) {
        return BigInteger.valueOf(east)
                .multiply(BigInteger.valueOf(otherNorth))
                .compareTo(BigInteger.valueOf(north).multiply(BigInteger.valueOf(otherEast)));
    }

    /** Whether the span between the first two meets that between 0 and the third. */
    private static boolean overlap(long one, long other, long third) {
        return Math.min(one, other) <= Math.max(0, third) && Math.max(one, other) >= Math.min(0, third);
    }

    private boolean isAlongMeridian() {
        return Math.abs(Place.lon(start)) == MERIDIAN && east() == 0;
    }

    private Course atLongitude(int lonE7) {
        return new Course(Place.of(lonE7, Place.lat(start)), Place.of(lonE7, Place.lat(end)));
    }

    private double latAt(double share) {
        return Place.lat(start) + share * (double) north();
    }

    private long east() {
        long east = (long) Place.lon(end) - Place.lon(start);
        return isInOnePiece() ? east : east - Long.signum(east) * TURN;
    }

    private long north() {
        return (long) Place.lat(end) - Place.lat(start);
    }
}
