package io.starling.verify.check;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Write;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import io.starling.roads.plain.RoadOracle;
import io.starling.verify.history.Towns;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What objects truly cost for one query by road, on one map. */
final class Ways {
    static final long NO_WAY = Long.MAX_VALUE;

    private record Asked(Nearest nearest, String hash) {}

    private record Start(long place, int speedMicros, int headingE7) {}

    /** By a map's name, and then by hash. */
    private static final LoadingCache<String, Map<String, RoadOracle>> ORACLES = CacheBuilder.newBuilder()
            .maximumSize(16)
            .build(CacheLoader.from(name -> Towns.named(name).stream()
                    .collect(Collectors.toMap(town -> town.roads.hash(), town -> new RoadOracle(town.roads)))));

    /** A standing query is judged again and again. */
    private static final LoadingCache<Asked, Optional<Ways>> RECENT =
            CacheBuilder.newBuilder().maximumSize(500).build(CacheLoader.from(Ways::find));

    final boolean offRoad;

    private final RoadOracle.Rider rider;
    private final Map<Start, Long> costs = new ConcurrentHashMap<>();

    private Ways(Nearest nearest, RoadOracle oracle) {
        long place = Place.of((int) Point.e7(nearest.getLon()), (int) Point.e7(nearest.getLat()));
        offRoad = oracle.isOffRoad(place);
        rider = oracle.rider(
                place,
                nearest.getRoad().getBy(),
                Math.round(1000 * nearest.getRoad().getMax()));
    }

    /** Null if the query is not by road, or the run has no map with that hash. */
    static @Nullable Ways of(Nearest nearest, String hash) {
        return nearest.hasRoad() ? RECENT.getUnchecked(new Asked(nearest, hash)).orElse(null) : null;
    }

    /** What a member says that it costs, in thousandths. */
    static long cost(Member member) {
        return Math.round(1000 * (member.getRoadSeconds() + member.getRoadMeters()));
    }

    long cost(State state) {
        Write report = state.report();
        var start = new Start(
                Place.of((int) state.point().lonE7(), (int) state.point().latE7()),
                (int) Math.round(1e6 * report.getSpeed()),
                report.hasHeading()
                        ? (int) Point.e7(Math.IEEEremainder(report.getHeading(), 360))
                        : ObjectState.NO_HEADING);
        return costs.computeIfAbsent(
                start,
                unknown -> rider.cost(start.place, start.speedMicros, start.headingE7)
                        .orElse(NO_WAY));
    }

    private static Optional<Ways> find(Asked asked) {
        return Optional.ofNullable(
                        ORACLES.getUnchecked(asked.nearest.getRoad().getMap()).get(asked.hash))
                .map(oracle -> new Ways(asked.nearest, oracle));
    }
}
