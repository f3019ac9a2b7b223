package io.starling.bench.oracle;

import com.google.protobuf.ByteString;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Ids;
import io.starling.bench.record.Sample;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The claim of a nearest query: these members at these distances, and nobody else nearer than the last. */
final class NearestClaim implements Claim {
    private static final double TOLERANCE_METERS = 0.001;
    private static final double[] SINES = IntStream.range(0, 450)
            .mapToDouble(degrees -> Math.sin(Math.toRadians(degrees)))
            .toArray();

    private final Sample sample;
    private final int lonE7;
    private final int latE7;
    private final double aheadSeconds;
    private final double metersPerLonE7;
    private final int last;

    /** The last member's distance, or infinity if there are fewer than k. */
    private final double edgeMeters;

    /** The edge, widened by more than a flat map of a city can be off. */
    private final double roughMeters;

    NearestClaim(Sample sample) {
        this.sample = sample;
        var nearest = sample.getQuery().getNearest();
        lonE7 = (int) Math.round(nearest.getLon() * 1e7);
        latE7 = (int) Math.round(nearest.getLat() * 1e7);
        aheadSeconds = sample.getQuery().getAheadSeconds();
        metersPerLonE7 = Globe.METERS_PER_E7 * Math.cos(Math.toRadians(nearest.getLat()));
        last = sample.getObjectsCount() - 1;
        edgeMeters = last + 1 < nearest.getK() ? Double.POSITIVE_INFINITY : sample.getMeters(last);
        roughMeters = 1.05 * edgeMeters + 0.01 * Fleet.TOP_SPEED * aheadSeconds + 1;
    }

    @Override
    public City.Bounds reach() {
        double meters = roughMeters + Fleet.TOP_SPEED * aheadSeconds;
        double east = meters / metersPerLonE7;
        double north = meters / Globe.METERS_PER_E7;
        return new City.Bounds(
                (int) (lonE7 - east), (int) (latE7 - north), (int) (lonE7 + east), (int) (latE7 + north));
    }

    @Override
    public boolean mayCover(Fix fix) {
        double ahead = fix.speed * aheadSeconds;
        double east = ((double) fix.lonE7 - lonE7) * metersPerLonE7 + ahead * SINES[fix.heading];
        double north = ((double) fix.latE7 - latE7) * Globe.METERS_PER_E7 + ahead * SINES[fix.heading + 90];
        return east * east + north * north <= roughMeters * roughMeters;
    }

    @Override
    public boolean allowsOutsider(int object, Fix fix) {
        double meters = Globe.meters(lonE7, latE7, fix, aheadSeconds);
        if (Math.abs(meters - edgeMeters) > TOLERANCE_METERS) {
            return meters > edgeMeters;
        }
        return !isAt(last, fix.lonE7, fix.latE7) || ranksBefore(sample.getObjects(last), object);
    }

    @Override
    public boolean allowsMember(int index, History.State state, Fix fix) {
        if (!isAt(index, fix.lonE7, fix.latE7)
                || !(Math.abs(Globe.meters(lonE7, latE7, fix, aheadSeconds) - sample.getMeters(index))
                        <= TOLERANCE_METERS)) {
            return false;
        }
        if (sample.getRounds(index) == state.round()) {
            return state.applied() == Fates.UNKNOWN || state.applied() == sample.getReported(index);
        }
        // A standing query need not hear of a new report from the same place.
        return sample.getKind() != Sample.Kind.ONE_SHOT && sample.getRounds(index) < state.round();
    }

    @Override
    public @Nullable String flaw() {
        if (sample.getObjectsCount() > sample.getQuery().getNearest().getK()) {
            return "It has more than k members.";
        }
        for (int index = 1; index <= last; index++) {
            double step = sample.getMeters(index) - sample.getMeters(index - 1);
            boolean tied = step <= TOLERANCE_METERS && isAt(index - 1, sample.getLonE7(index), sample.getLatE7(index));
            if (step < -TOLERANCE_METERS
                    || (tied && !ranksBefore(sample.getObjects(index - 1), sample.getObjects(index)))) {
                return "Members " + (index - 1) + " and " + index + " are out of order.";
            }
        }
        return null;
    }

    private boolean isAt(int index, int otherLonE7, int otherLatE7) {
        return sample.getLonE7(index) == otherLonE7 && sample.getLatE7(index) == otherLatE7;
    }

    private static boolean ranksBefore(int object, int other) {
        return ByteString.unsignedLexicographicalComparator().compare(Ids.of(object), Ids.of(other)) < 0;
    }
}
