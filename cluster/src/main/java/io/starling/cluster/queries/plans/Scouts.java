package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Scout} for each filter that many queries seek over most of the map, and gives it its wards. */
final class Scouts implements Audience {
    /** Each is one more host for the streams of its wards to keep track of. */
    private static final int MOST = 64;

    /** A filter gets one when this many plans have spread over most of the map for want of matches. */
    private static final int SPREADS_TO_OPEN = 8;

    private static final int MOST_COUNTED_FILTERS = 1 << 12;

    /** One-shot queries that come less often are no reason to keep it. */
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A few milliseconds' work. */
    private static final int CHECKS_PER_TURN = 4000;

    private static final int HEAP_PARTS = 64;

    private final Env env;
    private final Placer placer;
    private final QueryRoom room;
    private final FirstResultPace pace;
    private final Touched touched = new Touched();
    private final Map<ByteString, Scout> byFilter = new LinkedHashMap<>();
    private final Int2IntOpenHashMap spreadsByHash = new Int2IntOpenHashMap(0);
    private int opened;

    Scouts(Env env, Placer placer, long heapBytes) {
        this.env = env;
        this.placer = placer;
        room = new QueryRoom(env.room(), heapBytes / HEAP_PARTS);
        pace = new FirstResultPace(env.nanos());
    }

    /** The one for a nearest query's filter, if it has had a result. */
    @Nullable
    Scout readyFor(Plan plan) {
        Scout scout = byFilter.isEmpty() || plan instanceof Scout ? null : byFilter.get(plan.search.filter);
        return scout == null || scout.since() == 0 ? null : scout;
    }

    /**
     * Makes a ward of a plan that is being placed, if that spares it most of the map. So it waits for few hosts that it
     * would not have had anyway. Returns the boxes that it still needs, or else null.
     *
     * @param reached how many boxes are within its ideal reach, in which the map has no hole
     */
    @Nullable
    List<Twins> relieve(Plan plan, RegionMap map, Twins home, int reached) {
        if (2 * (reached - 1) < map.all().size() || plan instanceof Scout) {
            return null;
        }
        Scout scout = readyFor(plan);
        if (scout == null) {
            consider(plan, map);
            return null;
        }
        List<Twins> occupied = scout.occupiedIn(map);
        if (occupied == null) {
            return null;
        }
        List<Twins> needed = withHome(home, occupied, map.isCoveredBy(reached) ? box -> true : plan.boxesNeeded());
        if (needed.size() >= reached) {
            return null;
        }
        if (!scout.equals(plan.scout)) {
            dismiss(plan);
            plan.scout = scout;
            scout.wards.add(plan);
        }
        scout.usedNanos = env.nanos();
        plan.floor = Math.max(plan.floor, scout.since());
        return needed;
    }

    /** The plan is not live. */
    void dismiss(Plan plan) {
        if (plan.scout != null) {
            plan.scout.wards.remove(plan);
            plan.scout = null;
        }
    }

    /** Lets the wards go on as far as their scouts can vouch for them. */
    void publish(Publisher publisher) {
        publisher.publish(this);
        int checks = CHECKS_PER_TURN;
        for (Scout scout : byFilter.values()) {
            for (Plan ward; checks > 0 && (ward = scout.nextToCheck()) != null; checks--) {
                if (scout.missesAnArrival(ward)) {
                    publisher.interrupt(ward, Upset.WIDENED);
                }
            }
            for (; checks > 0 && scout.since() != 0 && !scout.applicants.isEmpty(); checks--) {
                Plan plan = scout.applicants.removeFirst();
                if (plan.isPlaced() && plan.scout == null && plan.parts > 1 + scout.occupiedBoxes()) {
                    publisher.interrupt(plan, Upset.NARROWED);
                }
            }
            scout.vouchBefore(Long.MAX_VALUE);
            if (scout.hasNews()) {
                publisher.onReported(scout.number);
            }
        }
    }

    void tidy() {
        long now = env.nanos();
        for (Scout scout : List.copyOf(byFilter.values())) {
            scout.tidy();
            if (scout.wards.isEmpty() && scout.applicants.isEmpty() && now - scout.usedNanos > LINGER_NANOS) {
                byFilter.values().remove(scout);
                placer.untie(scout);
                placer.clear(scout, Plan.State.IDLE);
            }
        }
    }

    @Override
    public boolean isReading() {
        return true;
    }

    @Override
    public void onChange(int number, long snapshot, byte[] change, int offset, int length) {}

    @Override
    public Touched touched() {
        return touched;
    }

    @Override
    public FirstResultPace pace() {
        return pace;
    }

    @Override
    public QueryRoom room() {
        return room;
    }

    @Override
    public long firstBytesPerSecond() {
        return 0;
    }

    private static List<Twins> withHome(Twins home, List<Twins> occupied, Predicate<Box> reached) {
        List<Twins> boxes = new ArrayList<>(1 + occupied.size());
        boxes.add(home);
        for (Twins twins : occupied) {
            if (!twins.box().equals(home.box()) && reached.test(twins.box())) {
                boxes.add(twins);
            }
        }
        return boxes;
    }

    private void consider(Plan plan, RegionMap map) {
        if (plan.idealMeters < plan.search.limitMeters
                || 2 * plan.parts > map.all().size()) {
            return;
        }
        ByteString filter = plan.search.filter;
        if (spreadsByHash.size() == MOST_COUNTED_FILTERS) {
            spreadsByHash.clear();
        }
        if (byFilter.size() < MOST
                && !byFilter.containsKey(filter)
                && spreadsByHash.addTo(filter.hashCode(), 1) >= SPREADS_TO_OPEN
                && room.fits((long) plan.search.partBytes * map.all().size())) {
            spreadsByHash.remove(filter.hashCode());
            open(plan);
        }
        Scout scout = byFilter.get(filter);
        if (scout != null && !plan.once) {
            scout.applicants.add(plan);
        }
    }

    private void open(Plan plan) {
        var request = new Request(Search.ofAnyMatch(plan.search.filter), plan.lonE7, plan.latE7);
        var scout = new Scout(this, Integer.MIN_VALUE | ++opened, request, placer);
        scout.floor = plan.floor;
        scout.usedNanos = env.nanos();
        byFilter.put(plan.search.filter, scout);
        placer.enqueue(scout);
    }
}
