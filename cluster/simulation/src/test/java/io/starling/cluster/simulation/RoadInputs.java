package io.starling.cluster.simulation;

import com.google.protobuf.ByteString;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.api.v1.Write;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.simulation.Cluster.Gateway;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import io.starling.roads.plain.RoadOracle;
import io.starling.roads.plain.Town;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Puts the maps of two towns in turn, has nearest queries rank by them, and knows what their ways cost. It has dice of its own. */
final class RoadInputs {
    /** The middle of both towns. */
    static final long LON_E7 = 134_000_000;

    static final long LAT_E7 = 525_000_000;

    private static final String MAP = "town";
    private static final List<Town> TOWNS = List.of(Town.ofCars(1), Town.ofCars(2));
    private static final Map<String, RoadOracle> ORACLES =
            TOWNS.stream().collect(Collectors.toMap(town -> town.roads.hash(), town -> new RoadOracle(town.roads)));

    private final SplittableRandom random;
    private boolean hasMap;

    RoadInputs(long seed) {
        random = new SplittableRandom(~seed);
    }

    boolean hasMap() {
        return hasMap;
    }

    /** It may fail. */
    void putMap(Gateway gateway) {
        ByteString file =
                ByteString.copyFrom(TOWNS.get(random.nextInt(TOWNS.size())).map.file());
        gateway.call(() -> {
            List<MapPort.Upload> uploads = new ArrayList<>();
            Runnable close = () -> uploads.forEach(MapPort.Upload::close);
            Reply<MapInfo> reply = Reply.of(
                    map -> {
                        hasMap = true;
                        close.run();
                    },
                    reason -> close.run());
            uploads.add(gateway.ports.maps().put(MAP, 0, reply, invalid -> close.run()));
            uploads.get(0).add(file, uploads.get(0)::end);
        });
    }

    Query addTo(Query query) {
        if (!hasMap || !query.hasNearest() || query.getNearest().hasOf() || random.nextInt(4) == 0) {
            return query;
        }
        Query.Builder with = query.toBuilder().clearAheadSeconds();
        boolean timed = random.nextBoolean();
        with.getNearestBuilder()
                .clearMaxMeters()
                .getRoadBuilder()
                .setMap(MAP)
                .setBy(timed ? Road.By.SECONDS : Road.By.METERS)
                .setMax(random.nextInt(timed ? 600 : 3_000));
        return with.build();
    }

    /** The query with the hash that its result names, in place of the map's name. */
    static Query on(Query query, String hash) {
        if (!query.getNearest().hasRoad()) {
            return query;
        } else if (!ORACLES.containsKey(hash)) {
            throw new Violation(Promise.EXACT, "a result names the map '" + hash + "', which nobody has put");
        }
        Query.Builder tied = query.toBuilder();
        tied.getNearestBuilder().getRoadBuilder().setMap(hash);
        return tied.build();
    }

    /** In thousandths, for a query from {@link #on}. It is empty if there is no way within the query's limit. */
    static OptionalLong cost(Nearest nearest, Spot rider, Spot object, Write report) {
        int heading = report.hasHeading()
                ? (int) Math.round(1e7 * Math.IEEEremainder(report.getHeading(), 360))
                : ObjectState.NO_HEADING;
        return ORACLES
                .get(nearest.getRoad().getMap())
                .cost(
                        placeOf(object),
                        (int) (1e6 * report.getSpeed()),
                        heading,
                        placeOf(rider),
                        nearest.getRoad().getBy())
                .stream()
                .filter(cost -> cost <= 1000 * nearest.getRoad().getMax())
                .findAny();
    }

    private static long placeOf(Spot spot) {
        return Place.of((int) spot.lonE7(), (int) spot.latE7());
    }
}
