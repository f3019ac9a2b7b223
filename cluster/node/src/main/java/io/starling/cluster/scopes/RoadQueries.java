package io.starling.cluster.scopes;

import io.starling.api.v1.Query;
import io.starling.api.v1.WatchList;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.queries.roads.RoadQuery;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.roads.RoadMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One space's way to the regions, on which each query by road is tied to the map that its name stands for. That is certain only
 * once its read barrier has passed, so it is asked again if its answer then turns out to be by another map.
 */
final class RoadQueries implements QueryPort {
    private final QueryPort regions;
    private final MapPort maps;

    RoadQueries(QueryPort regions, MapPort maps) {
        this.regions = regions;
        this.maps = maps;
    }

    @Override
    public void check(Query query) {
        if (isByRoad(query)) {
            maps.find(mapOf(query));
        }
    }

    @Override
    public void query(Query query, Reply<Answers> reply) {
        if (!isByRoad(query)) {
            regions.query(query, reply);
            return;
        }
        check(query);
        ask(query, reply);
    }

    private void ask(Query query, Reply<Answers> reply) {
        find(mapOf(query), reply).ifPresent(map -> {
            var tied = new RoadQuery(query, map);
            regions.query(
                    tied.forRegions,
                    reply.after(tied::forCaller)
                            .unless(() -> !maps.standsFor(mapOf(query), map.hash()), () -> ask(query, reply)));
        });
    }

    @Override
    public void queryAll(List<Query> queries, Reply<List<Answers>> reply) {
        if (queries.stream().noneMatch(RoadQueries::isByRoad)) {
            regions.queryAll(queries, reply);
            return;
        }
        Map<String, Optional<RoadMap>> byName = new HashMap<>();
        Map<Integer, RoadQuery> tied = new HashMap<>();
        List<Query> asked = new ArrayList<>(queries);
        for (int i = 0; i < asked.size(); i++) {
            if (isByRoad(asked.get(i))) {
                Optional<RoadMap> map = byName.computeIfAbsent(mapOf(asked.get(i)), name -> find(name, reply));
                if (map.isEmpty()) {
                    return;
                }
                var query = new RoadQuery(asked.get(i), map.get());
                tied.put(i, query);
                asked.set(i, query.forRegions);
            }
        }
        Reply<List<Answers>> converted = reply.after(answers -> IntStream.range(0, answers.size())
                .mapToObj(i -> Optional.ofNullable(tied.get(i))
                        .map(query -> query.forCaller(answers.get(i)))
                        .orElse(answers.get(i)))
                .toList());
        BooleanSupplier isOutdated = () -> byName.entrySet().stream()
                .anyMatch(used -> !maps.standsFor(
                        used.getKey(), used.getValue().orElseThrow().hash()));
        regions.queryAll(asked, converted.unless(isOutdated, () -> queryAll(queries, reply)));
    }

    @Override
    public Stream open(Subscriber subscriber) {
        return regions.open(subscriber);
    }

    @Override
    public void listWatches(int limit, Reply<WatchList> reply) {
        regions.listWatches(limit, reply);
    }

    @Override
    public void endWatch(String id, Reply<Boolean> reply) {
        regions.endWatch(id, reply);
    }

    @Override
    public Optional<Unready> unready() {
        return regions.unready();
    }

    /** If it is empty, the reply has been told why. A map may have been deleted since its query was checked. */
    private Optional<RoadMap> find(String name, Reply<?> reply) {
        try {
            Optional<RoadMap> map = maps.find(name);
            if (map.isEmpty()) {
                reply.unavailable(regions.unready().map(Unready::reason).orElse(MapRules.notYet(name)));
            }
            return map;
        } catch (BadInput unknown) {
            reply.unavailable(unknown.getMessage());
            return Optional.empty();
        }
    }

    private static boolean isByRoad(Query query) {
        return query.getNearest().hasRoad();
    }

    private static String mapOf(Query query) {
        return query.getNearest().getRoad().getMap();
    }
}
