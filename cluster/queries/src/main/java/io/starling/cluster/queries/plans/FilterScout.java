package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The scout for all queries with one filter. It asks each region for one match. */
final class FilterScout extends Scout {
    /** A match near a border comes and goes, and each coming has all wards placed again. */
    private static final long OCCUPIED_MICROS = TimeUnit.SECONDS.toMicros(5);

    private final Set<Plan> wards = new ObjectLinkedOpenHashSet<>();
    /** Boxes of this map or an earlier one, and when each last had a match. No other place had any since {@link #since()}. */
    private final Map<Box, Long> occupied = new LinkedHashMap<>();

    /** The boxes that have become occupied, for as long as any ward has yet to be checked for a part there. */
    private final List<Box> arrivals = new ArrayList<>();

    private final ArrayDeque<Plan> unchecked = new ArrayDeque<>(0);
    private int checkedArrivals;

    // The occupied boxes in terms of a map.
    private @Nullable RegionMap tiledMap;
    private @Nullable List<Twins> tiles;

    FilterScout(Audience audience, int number, Plan first, Placer placer) {
        super(audience, number, Search.ofAnyMatch(first.search.filter), first, placer);
    }

    @Override
    int boxesFor(Plan plan, int enough) {
        return occupied.size();
    }

    @Override
    boolean expectsMatchesIn(Box box, Plan plan) {
        return false;
    }

    @Override
    @Nullable
    List<Twins> adopt(Plan plan, RegionMap map, int tooMany) {
        wards.add(plan);
        if (!map.equals(tiledMap)) {
            tiledMap = map;
            tiles = inTermsOf(map, occupied.keySet());
        }
        return tiles;
    }

    @Override
    void dismiss(Plan ward) {
        wards.remove(ward);
    }

    @Override
    boolean hasWards() {
        return !wards.isEmpty();
    }

    @Override
    boolean hasArrivals() {
        return !arrivals.isEmpty();
    }

    /** Forgets the boxes that have long had no match. */
    @Override
    void tidy() {
        super.tidy();
        if (isLive()) {
            long newest = Math.max(floor, vouched.newest());
            onSurvey(newest);
            if (occupied.values().removeIf(seen -> newest - seen > OCCUPIED_MICROS)) {
                forgetBefore(floor);
                tiledMap = null;
            }
        }
    }

    /** Null once it has given all that were wards when the last box became occupied. */
    @Override
    @Nullable
    Plan nextToCheck() {
        if (checkedArrivals < arrivals.size()) {
            checkedArrivals = arrivals.size();
            unchecked.clear();
            unchecked.addAll(wards);
        }
        if (unchecked.isEmpty()) {
            arrivals.clear();
            checkedArrivals = 0;
        }
        return unchecked.poll();
    }

    @Override
    boolean missesAnArrival(Plan ward) {
        int found = 0;
        for (int part = ward.firstPart; part != NONE; part = table.next(part)) {
            found += arrivals.contains(table.route(part).box) ? 1 : 0;
        }
        return found < arrivals.size();
    }

    @Override
    void onSurvey(long snapshot) {
        for (int part = firstPart; part != NONE; part = table.next(part)) {
            Box box = table.route(part).box;
            if (table.count(part) == 0) {
                continue;
            }
            if (!occupied.containsKey(box)
                    && occupied.keySet().stream()
                            .noneMatch(old -> old.joinedWith(box).equals(old))) {
                arrivals.add(box);
                tiledMap = null;
            }
            occupied.put(box, snapshot);
        }
    }
}
