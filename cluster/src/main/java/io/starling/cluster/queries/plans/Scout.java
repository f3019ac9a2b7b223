package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Reported;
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

/**
 * Guards every box for all the far-reaching queries with one filter, its <em>wards</em>. It asks each region for one
 * match. The wards need parts only in the boxes that have any, and wait for the scout as for one more host.
 */
final class Scout extends Plan {
    /** A match near a border comes and goes, and each coming has all wards placed again. */
    private static final long OCCUPIED_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** At each of these snapshots, no placed ward lacks a part in a box that it reaches and that has a match. */
    final Reported vouched = new Reported();

    final Set<Plan> wards = new ObjectLinkedOpenHashSet<>();

    /** The plans that have spread over the map while it had no result yet. */
    final ObjectLinkedOpenHashSet<Plan> applicants = new ObjectLinkedOpenHashSet<>();

    /** When it last spared a plan any parts, or was opened. */
    long usedNanos;

    private final PartTable table;
    private final PartSnapshots snapshots;

    /** Boxes of this map or an earlier one, and when each last had a match. No other place had any since {@link #since}. */
    private final Map<Box, Long> occupied = new LinkedHashMap<>();

    /** The boxes that have become occupied, for as long as any ward has yet to be checked for a part there. */
    private final List<Box> arrivals = new ArrayList<>();

    private final ArrayDeque<Plan> unchecked = new ArrayDeque<>(0);
    private int checkedArrivals;
    private long since;
    private long told;

    // The occupied boxes in terms of a map.
    private @Nullable RegionMap tiledMap;
    private List<Twins> tiles = List.of();

    /** @param number below 0, so that it is no host's */
    Scout(Audience audience, int number, Request request, Placer placer) {
        super(audience, number, request, false);
        table = placer.table;
        snapshots = placer.snapshots;
        lonE7 = request.lonE7();
        latE7 = request.latE7();
        idealMeters = Double.POSITIVE_INFINITY;
        urgent = true;
        salt = number & Integer.MAX_VALUE;
    }

    /** A ward that is placed now may publish from this snapshot on. It is 0 until the scout has had a result. */
    long since() {
        return since;
    }

    int occupiedBoxes() {
        return occupied.size();
    }

    /** Null if one of them lies in a hole of the map. */
    @Nullable
    List<Twins> occupiedIn(RegionMap map) {
        if (occupied.isEmpty()) {
            return List.of();
        }
        if (!map.equals(tiledMap)) {
            tiledMap = map;
            tiles = map.tile(cell -> occupied.keySet().stream().anyMatch(cell::overlaps));
        }
        return tiles.isEmpty() ? null : tiles;
    }

    /** Its parts are whole, and stand at the snapshot. */
    void survey(long snapshot) {
        vouchBefore(snapshot);
        noteOccupied(snapshot);
        since = since == 0 ? snapshot : since;
        exactAt = snapshot;
        enter(State.LIVE);
    }

    /** Forgets the boxes that have long had no match. */
    void tidy() {
        applicants.removeIf(plan -> plan.state() == State.IDLE);
        if (isLive()) {
            long newest = Math.max(floor, vouched.newest());
            noteOccupied(newest);
            if (occupied.values().removeIf(seen -> newest - seen > OCCUPIED_MICROS)) {
                since = floor;
                tiledMap = null;
            }
        }
    }

    /** Null once it has given all that were wards when the last box became occupied. */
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

    /** Such a plan must be interrupted before the scout vouches for any more snapshots. */
    boolean missesAnArrival(Plan plan) {
        if (!equals(plan.scout) || !plan.isPlaced()) {
            return false;
        }
        int found = 0;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            found += arrivals.contains(table.route(part).box) ? 1 : 0;
        }
        return found < arrivals.size();
    }

    /** It has been told of all changes before the snapshot that its hosts have reported. */
    void vouchBefore(long limit) {
        while (isLive() && arrivals.isEmpty()) {
            long next = snapshots.commonFrom(this, Math.max(exactAt, vouched.newest() + 1));
            if (next == 0 || next >= limit) {
                return;
            }
            vouched.add(next);
        }
    }

    /** Whether it has vouched for more since the last call. */
    boolean hasNews() {
        boolean news = told != vouched.newest();
        told = vouched.newest();
        return news;
    }

    @Override
    protected String name() {
        return "(the gateway's scout for a rare filter)";
    }

    @Override
    protected void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more) {}

    @Override
    protected void onLive(long snapshot) {}

    @Override
    protected void onResting(String reason) {}

    private void noteOccupied(long snapshot) {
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
