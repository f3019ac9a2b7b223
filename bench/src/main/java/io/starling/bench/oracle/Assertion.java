package io.starling.bench.oracle;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Ids;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Outline;
import io.starling.bench.record.Sample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an answer says of each object, taken alone: it is this member, or it lies outside. The answer is right if and
 * only if that holds for every object, so no second search is needed, and a write of unknown fate clouds one object only.
 */
interface Assertion {
    static Assertion of(Sample sample, Ids ids) {
        Query query = sample.getQuery();
        if (query.hasNearest()) {
            var nearest = new NearestAssertion(sample, ids);
            return query.getNearest().hasWithin()
                    ? new Confined(nearest, new Outline(query.getNearest().getWithin()))
                    : nearest;
        }
        Circle circle = query.getCircle();
        return query.hasCircle()
                ? new InCircle(new Disc(circle.getLon(), circle.getLat(), circle.getMeters(), 0))
                : new InPolygons(new Outline(query.getWithin()));
    }

    /** These hold the reported place of every object that belongs in the answer. */
    List<Bounds> reach();

    /** A quick test that never misses a report which belongs in the answer. */
    boolean mayCover(Fix fix);

    /** Whether an object that passes the filter may be left out. */
    boolean allowsOutsider(Fix fix);

    /** Whether an object that passes the filter may be the member at this index. */
    boolean allowsMember(int index, Fix fix);

    /** Returns what is wrong with the answer whatever the fleet did. */
    default @Nullable String flaw() {
        return null;
    }

    /** For a query that does not look ahead. */
    record Confined(Assertion nearest, Outline outline) implements Assertion {
        @Override
        public List<Bounds> reach() {
            return outline.bounds();
        }

        @Override
        public boolean mayCover(Fix fix) {
            return nearest.mayCover(fix) && outline.contains(fix.lonE7, fix.latE7);
        }

        @Override
        public boolean allowsOutsider(Fix fix) {
            return !outline.contains(fix.lonE7, fix.latE7) || nearest.allowsOutsider(fix);
        }

        @Override
        public boolean allowsMember(int index, Fix fix) {
            return outline.contains(fix.lonE7, fix.latE7) && nearest.allowsMember(index, fix);
        }

        @Override
        public @Nullable String flaw() {
            return nearest.flaw();
        }
    }

    record InPolygons(Outline outline) implements Assertion {
        @Override
        public List<Bounds> reach() {
            return outline.bounds();
        }

        @Override
        public boolean mayCover(Fix fix) {
            return outline.contains(fix.lonE7, fix.latE7);
        }

        @Override
        public boolean allowsOutsider(Fix fix) {
            return !mayCover(fix);
        }

        @Override
        public boolean allowsMember(int index, Fix fix) {
            return mayCover(fix);
        }
    }

    record InCircle(Disc disc) implements Assertion {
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
            return disc.metersTo(fix) >= disc.meters - Disc.TOLERANCE_METERS;
        }

        @Override
        public boolean allowsMember(int index, Fix fix) {
            return disc.metersTo(fix) <= disc.meters + Disc.TOLERANCE_METERS;
        }
    }
}
