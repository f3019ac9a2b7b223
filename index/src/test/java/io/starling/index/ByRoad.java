package io.starling.index;

import io.starling.api.Members;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Place;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import io.starling.roads.Snapper;
import io.starling.roads.Tree;
import io.starling.roads.plain.RoadOracle;
import io.starling.roads.plain.Town;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** A map, and a {@link FullScan} that ranks by its roads. */
record ByRoad(RoadMap map, Costs costs, Map<Nearest, Tree> trees) {
    interface Costs {
        /** Empty if the object has no way to the rider, whose whole tree that is. */
        OptionalLong of(Report report, long rider, Road.By by, Tree tree);
    }

    ByRoad(Town town) {
        this(town.map, new RoadOracle(town.roads));
    }

    ByRoad(RoadMap map, RoadOracle oracle) {
        this(
                map,
                (report, rider, by, tree) -> oracle.cost(
                        Place.of(report.lonE7(), report.latE7()), report.speedMicros(), report.headingE7(), rider, by),
                new HashMap<>());
    }

    List<Member> answer(Query query, double reachMeters, Map<Integer, Report> fleet, long snapshot) {
        var nearest = query.getNearest();
        var metric = new Metric(map, nearest.getRoad());
        long rider = Place.of(Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()));
        Tree tree = trees.computeIfAbsent(nearest, unused -> wholeTree(metric, rider));
        Query all = query.toBuilder()
                .setNearest(nearest.toBuilder().clearMaxMeters().setK(Integer.MAX_VALUE))
                .build();
        return FullScan.answer(all, Double.POSITIVE_INFINITY, fleet.values(), snapshot).stream()
                .flatMap(member -> {
                    Report report = fleet.get(member.getKey());
                    return costs.of(report, rider, nearest.getRoad().getBy(), tree).stream()
                            .filter(cost -> cost <= metric.most)
                            .mapToObj(cost -> member.toBuilder()
                                    .setMeters(tree.span((int) cost))
                                    .build());
                })
                .filter(member -> member.getMeters() <= reachMeters)
                .sorted(Members.RANK)
                .limit(nearest.getK())
                .toList();
    }

    /** It only turns the oracle's costs into spans. */
    private Tree wholeTree(Metric metric, long rider) {
        var tree = new Tree(metric, new Snapper(map), Place.lon(rider), Place.lat(rider));
        while (tree.known() < metric.most) {
            tree.grow(Integer.MAX_VALUE);
        }
        return tree;
    }
}
