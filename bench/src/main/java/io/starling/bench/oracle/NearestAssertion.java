package io.starling.bench.oracle;

import static io.starling.bench.oracle.Disc.TOLERANCE_METERS;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Nearest;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Ids;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.record.Sample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a nearest result says: these members at these distances, and nobody else nearer than the last. */
final class NearestAssertion implements Assertion {
    private final Sample sample;
    private final Ids ids;
    private final int last;
    private final boolean full;
    private final double maxMeters;

    /** Out to the last member, or as far as the query reaches if there are fewer than k. */
    private final Disc disc;

    NearestAssertion(Sample sample, Ids ids) {
        this.sample = sample;
        this.ids = ids;
        Nearest nearest = sample.getQuery().getNearest();
        last = sample.getObjectsCount() - 1;
        full = sample.getObjectsCount() >= nearest.getK();
        maxMeters = nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
        disc = new Disc(
                nearest.getLon(),
                nearest.getLat(),
                full ? sample.getMeters(last) : maxMeters,
                sample.getQuery().getAheadSeconds());
    }

    @Override
    public List<Bounds> reach() {
        return disc.reach();
    }

    @Override
    public boolean mayCover(Fix fix) {
        return disc.mayCover(fix);
    }

    @Override
    public boolean allowsOutsider(Fix fix) {
        double meters = disc.metersTo(fix);
        if (Math.abs(meters - disc.meters) > TOLERANCE_METERS) {
            return meters > disc.meters;
        }
        return !full || !isAt(last, fix.lonE7, fix.latE7) || ranksBefore(sample.getObjects(last), fix.object);
    }

    @Override
    public boolean allowsMember(int index, Fix fix) {
        double meters = disc.metersTo(fix);
        return Math.abs(meters - sample.getMeters(index)) <= TOLERANCE_METERS && meters <= maxMeters + TOLERANCE_METERS;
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

    private boolean ranksBefore(int object, int other) {
        return ByteString.unsignedLexicographicalComparator().compare(ids.of(object), ids.of(other)) < 0;
    }
}
