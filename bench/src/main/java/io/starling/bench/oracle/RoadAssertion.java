package io.starling.bench.oracle;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Nearest;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Ids;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Globe;
import io.starling.bench.record.Sample;
import io.starling.model.geo.Place;
import io.starling.roads.plain.RoadOracle;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a result by road says: these members at these costs on this map, and nobody else before the last. */
final class RoadAssertion implements Assertion {
    private final Sample sample;
    private final Ids ids;
    private final int last;
    private final boolean full;
    private final RoadOracle.Rider rider;
    private final Disc disc;
    private final @Nullable String wrongHeading;

    private RoadAssertion(Sample sample, Ids ids, RoadOracle oracle, boolean knownMap) {
        this.sample = sample;
        this.ids = ids;
        Nearest nearest = sample.getQuery().getNearest();
        last = sample.getObjectsCount() - 1;
        full = sample.getObjectsCount() >= nearest.getK();
        long place = Place.of(Globe.toE7(nearest.getLon()), Globe.toE7(nearest.getLat()));
        long most = Math.round(1000 * nearest.getRoad().getMax());
        rider = oracle.rider(place, nearest.getRoad().getBy(), full ? Math.min(most, sample.getCosts(last)) : most);
        disc = new Disc(nearest.getLon(), nearest.getLat(), rider.reachMeters(), 0);
        wrongHeading = !knownMap
                ? "It names the map '" + sample.getMap() + "', which this run never put."
                : sample.getOffRoad() != oracle.isOffRoad(place) ? "It is wrong about being off the roads." : null;
    }

    static Assertion of(Sample sample, City city) {
        Optional<RoadOracle> named = city.maps().oracleOf(sample.getMap());
        return new RoadAssertion(
                sample, city.fleet().ids(), named.orElse(city.maps().edition(0).oracle()), named.isPresent());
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
        OptionalLong cost = costOf(fix);
        return cost.isEmpty() || (full && ranksBefore(last, cost.getAsLong(), fix.object));
    }

    @Override
    public boolean allowsMember(int index, Fix fix) {
        return costOf(fix).equals(OptionalLong.of(sample.getCosts(index)))
                && Math.abs(disc.metersTo(fix) - sample.getMeters(index)) <= Disc.TOLERANCE_METERS;
    }

    @Override
    public @Nullable String flaw() {
        if (sample.getObjectsCount() > sample.getQuery().getNearest().getK()) {
            return "It has more than k members.";
        }
        for (int index = 1; index <= last; index++) {
            if (!ranksBefore(index - 1, sample.getCosts(index), sample.getObjects(index))) {
                return "Members " + (index - 1) + " and " + index + " are out of order.";
            }
        }
        return wrongHeading;
    }

    private OptionalLong costOf(Fix fix) {
        int degrees = fix.heading < 180 ? fix.heading : fix.heading - 360;
        return rider.cost(Place.of(fix.lonE7, fix.latE7), (int) Math.round(fix.speed * 1e6), degrees * 10_000_000);
    }

    private boolean ranksBefore(int index, long cost, int object) {
        return sample.getCosts(index) != cost
                ? sample.getCosts(index) < cost
                : ByteString.unsignedLexicographicalComparator()
                                .compare(ids.of(sample.getObjects(index)), ids.of(object))
                        < 0;
    }
}
