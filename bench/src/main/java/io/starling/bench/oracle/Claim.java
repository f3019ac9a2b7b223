package io.starling.bench.oracle;

import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.record.Sample;
import org.jspecify.annotations.Nullable;

/**
 * What an answer says of each object, taken alone: it is this member, or it lies outside. The answer is right if and
 * only if that holds for every object, so no second search is needed, and a write of unknown fate clouds one object only.
 */
interface Claim {
    static Claim of(Sample sample) {
        return sample.getQuery().hasNearest()
                ? new NearestClaim(sample)
                : new AreaClaim(
                        new Outline(sample.getQuery().getWithin().getPolygons(0).getRings(0)));
    }

    /** Holds the reported place of every object that {@link #mayCover} accepts. */
    City.Bounds reach();

    /** A quick test that never misses a report which belongs in the answer. */
    boolean mayCover(Fix fix);

    /** Whether an object that passes the filter may be left out. */
    boolean allowsOutsider(int object, Fix fix);

    /** Whether an object that passes the filter may be the member at this index. */
    boolean allowsMember(int index, History.State state, Fix fix);

    /** Returns what is wrong with the answer whatever the fleet did. */
    @Nullable
    String flaw();

    /** The claim of an area query, which carries no positions. */
    record AreaClaim(Outline outline) implements Claim {
        @Override
        public City.Bounds reach() {
            return outline.bounds();
        }

        @Override
        public boolean mayCover(Fix fix) {
            return outline.contains(fix.lonE7, fix.latE7);
        }

        @Override
        public boolean allowsOutsider(int object, Fix fix) {
            return !mayCover(fix);
        }

        @Override
        public boolean allowsMember(int index, History.State state, Fix fix) {
            return mayCover(fix);
        }

        @Override
        public @Nullable String flaw() {
            return null;
        }
    }
}
