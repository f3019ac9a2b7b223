package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.queries.limits.Commons;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens and closes the {@link Scout}s, and gives them their wards. */
final class Scouts implements Audience {
    /** Each is one more host for the streams of its wards to keep track of. */
    private static final int MOST = 64;

    /** A filter gets one when this many plans have spread over most of the map for want of matches. */
    private static final int SPREADS_TO_OPEN = 8;

    /** The scout for all tags opens when this many different filters have. */
    private static final int FILTERS_TO_OPEN = 16;
    /** And later if the tags were many the last time, since a part costs as much as filling this much of a sketch. */
    private static final int SKETCH_BYTES_PER_PART = 512;
    /** It is kept under this, which is no filter. */
    private static final ByteString BY_TAGS = ByteString.copyFrom(new byte[1]);

    private static final int MANY_BOXES = 16;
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
    private long partsForTags;
    private long lastSketchBytes;

    Scouts(Env env, Placer placer, Commons commons) {
        this.env = env;
        this.placer = placer;
        room = commons.room(Commons.Room.SCOUTS, env.room(), HEAP_PARTS);
        pace = new FirstResultPace(env.nanos());
    }

    /** The one for a nearest query's filter, or else for its tags, if that has had a result. */
    @Nullable
    Scout readyFor(Plan plan) {
        if (byFilter.isEmpty() || plan instanceof Scout) {
            return null;
        }
        Scout own = byFilter.get(plan.search.filter);
        Scout scout =
                (own != null && own.isReady()) || plan.search.neededTags.length == 0 ? own : byFilter.get(BY_TAGS);
        return scout != null && scout.isReady() ? scout : null;
    }

    /**
     * Makes a ward of a plan that is being placed, if that spares it enough parts to be worth waiting for all hosts.
     * Returns the boxes that it still needs. If that is null, the caller must {@link #dismiss} it.
     *
     * @param reached how many boxes are within its ideal reach, in which the map has no hole
     */
    @Nullable
    List<Twins> relieve(Plan plan, RegionMap map, int reached) {
        Twins home = isSpread(reached, map) ? map.at(plan.lonE7, plan.latE7) : null;
        if (home == null) {
            return null;
        }
        Scout scout = readyFor(plan);
        if (!Objects.equals(scout, plan.scout)) {
            dismiss(plan);
            plan.scout = scout;
        }
        List<Twins> occupied = scout == null ? null : scout.adopt(plan, map, reached);
        List<Twins> needed = occupied == null ? null : withHome(home, occupied, plan.boxesCleared());
        if ((needed == null || isSpread(needed.size(), map)) && !isSpread(plan.parts, map)) {
            onSpread(plan, map, reached);
        }
        if (scout == null || needed == null || needed.size() >= reached) {
            return null;
        }
        scout.usedNanos = env.nanos();
        plan.floor = Math.max(plan.floor, scout.since());
        return needed;
    }

    /** The plan is not live. */
    void dismiss(Plan plan) {
        if (plan.scout != null) {
            plan.scout.dismiss(plan);
            plan.scout = null;
        }
    }

    /** Lets the wards go on as far as their scouts can vouch for them. */
    void publish(Publisher publisher) {
        publisher.publish(this);
        int checks = CHECKS_PER_TURN;
        for (Scout scout : byFilter.values()) {
            for (Plan ward; checks > 0 && (ward = scout.nextToCheck()) != null; checks--) {
                if (scout.equals(ward.scout) && ward.isPlaced() && scout.missesAnArrival(ward)) {
                    publisher.interrupt(ward, Upset.WIDENED);
                }
            }
            for (; checks > 0 && scout.isReady() && !scout.applicants.isEmpty(); checks--) {
                Plan plan = scout.applicants.removeFirst();
                if (plan.isPlaced() && !scout.equals(plan.scout) && plan.parts > 1 + scout.boxesFor(plan, plan.parts)) {
                    publisher.interrupt(plan, Upset.NARROWED);
                }
            }
            scout.vouchBefore(Long.MAX_VALUE);
            if (scout.hasNews()) {
                publisher.onReported(scout.number, scout.vouched.newest());
            }
        }
    }

    void tidy() {
        long now = env.nanos();
        for (Scout scout : List.copyOf(byFilter.values())) {
            scout.tidy();
            if (!scout.hasWards() && scout.applicants.isEmpty() && now - scout.usedNanos > LINGER_NANOS) {
                close(scout);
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

    private static boolean isSpread(int boxes, RegionMap map) {
        return boxes > MANY_BOXES || 2 * (boxes - 1) >= map.all().size();
    }

    /** Opens a scout once the plans that it would have spared have cost as much. */
    private void onSpread(Plan plan, RegionMap map, int boxes) {
        boolean wanting = plan.idealMeters >= plan.search.limitMeters;
        if (!wanting && plan.blindTries == 0) {
            return;
        }
        ByteString filter = plan.search.filter;
        if (spreadsByHash.size() == MOST_COUNTED_FILTERS) {
            spreadsByHash.clear();
        }
        boolean unseen = !byFilter.containsKey(filter) && !spreadsByHash.containsKey(filter.hashCode());
        if (spreadsByHash.addTo(filter.hashCode(), wanting ? 1 : 0) >= SPREADS_TO_OPEN && mayOpen(filter, plan, map)) {
            open(filter, new FilterScout(this, Integer.MIN_VALUE | ++opened, plan, placer));
        } else if (unseen && plan.search.neededTags.length > 0) {
            partsForTags += boxes;
            long price = (long) FILTERS_TO_OPEN * map.all().size() + lastSketchBytes / SKETCH_BYTES_PER_PART;
            if (partsForTags >= price && mayOpen(BY_TAGS, plan, map)) {
                open(BY_TAGS, new TagScout(this, Integer.MIN_VALUE | ++opened, plan, placer));
            }
        }
        Scout scout = byFilter.getOrDefault(filter, byFilter.get(BY_TAGS));
        if (scout != null && !scout.isReady()) {
            scout.usedNanos = env.nanos();
            if (!plan.once) {
                scout.applicants.add(plan);
            }
        }
    }

    private boolean mayOpen(ByteString filter, Plan plan, RegionMap map) {
        return (byFilter.size() < MOST || filter.equals(BY_TAGS))
                && !byFilter.containsKey(filter)
                && room.fits((long) plan.search.partBytes * map.all().size());
    }

    private void open(ByteString filter, Scout scout) {
        scout.usedNanos = env.nanos();
        byFilter.put(filter, scout);
        placer.enqueue(scout);
    }

    private void close(Scout scout) {
        if (scout instanceof TagScout) {
            lastSketchBytes = scout.keptBytes();
            partsForTags = 0;
        } else {
            spreadsByHash.remove(scout.search.filter.hashCode());
        }
        byFilter.values().remove(scout);
        placer.untie(scout);
        placer.clear(scout, Plan.State.IDLE);
    }
}
