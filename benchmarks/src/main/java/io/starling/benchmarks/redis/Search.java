package io.starling.benchmarks.redis;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Query;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.plan.Traits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One query as a GEOSEARCH. A nearest query starts a little beyond its last k-th distance, and doubles its radius while
 * it finds too few. A polygon is taken for the circle of its area, which spares Redis from sending positions.
 */
final class Search {
    private static final double METERS_PER_DEGREE = 111_195;
    private static final double WIDEST_METERS = 200_000;
    private static final int HASH_BITS_PER_AXIS = 26;
    private static final double HASH_LAT_LIMIT = 85.05112878;

    /** Redis keeps positions to about 0.6 m. */
    private static final double TOLERANCE_METERS = 1;

    @SuppressWarnings("ArrayRecordComponent")
    private record Hit(byte[] id, double meters) {}

    private final double lon;
    private final double lat;
    private final double metersPerLonDegree;

    /** 0 for an area. */
    private final int k;

    private final String lonText;
    private final String latText;
    private final List<Hit> hits = new ArrayList<>();
    private double radiusMeters;

    /** The radius is the first guess for a nearest query. */
    Search(Query query, double radiusMeters) {
        k = query.getNearest().getK();
        List<Double> ring =
                k > 0 ? List.of() : query.getWithin().getPolygons(0).getRings(0).getLonLatList();
        lon = k > 0 ? query.getNearest().getLon() : mean(ring, 0);
        lat = k > 0 ? query.getNearest().getLat() : mean(ring, 1);
        lonText = String.valueOf(lon);
        latText = String.valueOf(lat);
        metersPerLonDegree = METERS_PER_DEGREE * Math.cos(Math.toRadians(lat));
        this.radiusMeters = k > 0 ? radiusMeters : Math.rint(Math.sqrt(squareMeters(ring) / Math.PI));
    }

    double radiusMeters() {
        return radiusMeters;
    }

    double west() {
        return lon - radiusMeters / metersPerLonDegree;
    }

    double east() {
        return lon + radiusMeters / metersPerLonDegree;
    }

    /** Forgets the hits, and returns the arguments of the commands for each partition that the circle touches. */
    List<String[]> begin() {
        hits.clear();
        String radius = String.valueOf((int) radiusMeters);
        if (k > 0) {
            return List.<String[]>of(new String[] {
                Traits.FREE, "FROMLONLAT", lonText, latText, "BYRADIUS", radius, "m", "ASC", "COUNT", "" + k, "WITHHASH"
            });
        }
        return Reporter.KEYS.stream()
                .map(key -> new String[] {key, "FROMLONLAT", lonText, latText, "BYRADIUS", radius, "m"})
                .toList();
    }

    void onReply(List<?> members) {
        for (Object member : members) {
            if (member instanceof List<?> fields) {
                long hash = (Long) fields.get(1);
                double meters = metersTo(degrees(hash >> 1, 180), degrees(hash, HASH_LAT_LIMIT));
                hits.add(new Hit((byte[]) fields.get(0), meters));
            } else {
                hits.add(new Hit((byte[]) member, 0));
            }
        }
    }

    /** Returns whether the hits are the answer, and sets the radius for the next try or poll. */
    boolean finish() {
        if (k == 0) {
            return true;
        }
        if (hits.size() < k) {
            radiusMeters = Math.min(WIDEST_METERS, 2 * radiusMeters);
            return radiusMeters == WIDEST_METERS;
        }
        hits.sort(Comparator.comparingDouble(Hit::meters));
        hits.subList(k, hits.size()).clear();
        radiusMeters = Math.ceil(1.2 * hits.get(k - 1).meters + 1);
        return true;
    }

    /** Compares the answer with a full scan of the fleet. */
    boolean isRight(List<Fix> stored, Fleet fleet) {
        double[] meters = stored.stream()
                .mapToDouble(fix -> k > 0 && !fleet.labels().isFree(fix)
                        ? Double.POSITIVE_INFINITY
                        : metersTo(fix.lonE7 / 1e7, fix.latE7 / 1e7))
                .toArray();
        Set<Integer> members = hits.stream()
                .map(hit -> fleet.ids().objectOf(ByteString.copyFrom(hit.id)))
                .collect(Collectors.toSet());
        double edge = k == 0 ? radiusMeters : hits.get(hits.size() - 1).meters;
        return members.size() == (k == 0 ? hits.size() : k)
                && IntStream.range(0, meters.length)
                        .allMatch(object -> members.contains(object)
                                ? meters[object] <= edge + TOLERANCE_METERS
                                : meters[object] >= edge - TOLERANCE_METERS);
    }

    private double metersTo(double otherLon, double otherLat) {
        double east = (otherLon - lon) * metersPerLonDegree;
        double north = (otherLat - lat) * METERS_PER_DEGREE;
        return Math.sqrt(east * east + north * north);
    }

    private double squareMeters(List<Double> ring) {
        double twice = 0;
        for (int i = 0; i + 2 < ring.size(); i += 2) {
            twice += (ring.get(i) - lon) * (ring.get(i + 3) - lat) - (ring.get(i + 2) - lon) * (ring.get(i + 1) - lat);
        }
        return Math.abs(twice) / 2 * metersPerLonDegree * METERS_PER_DEGREE;
    }

    private static double mean(List<Double> ring, int axis) {
        return IntStream.range(1, ring.size() / 2)
                .mapToDouble(corner -> ring.get(2 * corner + axis))
                .average()
                .orElseThrow();
    }

    /** Decodes the even bits of a geohash. Sending that costs Redis less than printing two coordinates. */
    private static double degrees(long hash, double limit) {
        long cell = 0;
        for (int bit = 0; bit < HASH_BITS_PER_AXIS; bit++) {
            cell |= (hash >> (2 * bit) & 1) << bit;
        }
        return (cell + 0.5) / (1 << HASH_BITS_PER_AXIS) * 2 * limit - limit;
    }
}
