package io.starling.bench.roads;

import com.google.common.base.Suppliers;
import io.starling.model.geo.Place;
import io.starling.roads.Profile;
import io.starling.roads.plain.RoadOracle;
import io.starling.roads.plain.Streets;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A town's roads as maps for queries. The second edition has slower streets and other banned turns. Each is made when needed. */
public final class CityMaps {
    public static final String NAME = "bench";

    private static final int TURNS_PER_BAN = 20;

    /** A map, and its judge. */
    public record Edition(Streets streets, RoadOracle oracle) {}

    private final List<Supplier<Edition>> editions;

    public CityMaps(Roads roads) {
        editions = IntStream.range(0, 2)
                .<Supplier<Edition>>mapToObj(number -> Suppliers.memoize(() -> make(roads, number))::get)
                .toList();
    }

    /** Takes 0 or 1. */
    public Edition edition(int number) {
        return editions.get(number).get();
    }

    public Optional<RoadOracle> oracleOf(String hash) {
        for (Supplier<Edition> edition : editions) {
            if (edition.get().streets.hash().equals(hash)) {
                return Optional.of(edition.get().oracle);
            }
        }
        return Optional.empty();
    }

    private static Edition make(Roads roads, int number) {
        List<Streets.Street> all = roads.links.stream()
                .map(link -> {
                    int pace = 3_600_000 / (link.kind().kmh - (link.kind() == Roads.Kind.STREET ? 5 * number : 0));
                    long[] places = {placeOf(roads, link.from()), placeOf(roads, link.to())};
                    return new Streets.Street(
                            link.from(),
                            link.to(),
                            places,
                            pace,
                            link.oneWay() ? 0 : pace,
                            link.kind() != Roads.Kind.MOTORWAY);
                })
                .toList();
        var streets = new Streets(
                Profile.CAR,
                all,
                (from, into) -> HashCommon.murmurHash3(31 * from + into + number) % TURNS_PER_BAN != 0);
        return new Edition(streets, new RoadOracle(streets));
    }

    private static long placeOf(Roads roads, int junction) {
        return Place.of(roads.projection.lonE7(roads.x[junction]), roads.projection.latE7(roads.y[junction]));
    }
}
