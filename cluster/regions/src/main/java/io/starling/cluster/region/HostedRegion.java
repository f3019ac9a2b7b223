package io.starling.cluster.region;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.RoadMaps;
import io.starling.cluster.feed.RegionFeed;
import io.starling.cluster.feed.RegionSink;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.placement.RegionMeter;
import io.starling.cluster.wire.RegionReport;
import io.starling.index.RegionIndex;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One region's index, with its feed and what it costs. It shares nothing with other regions. */
final class HostedRegion implements RegionSink {
    private static final int BARE_MEMBER_BYTES = 90;

    private static final int KEPT_ORDERS = 1024;

    final long id;
    final RegionIndex index;
    final RegionMeter meter;
    final RoadMaps maps;

    private final Env env;
    private final Box box;
    private final RegionFeed feed;
    private List<Consumer<RegionIndex>> orders = new ArrayList<>();
    private boolean ready;
    private boolean newWork;
    private RegionReport.@Nullable Unfit unfit;

    HostedRegion(Env env, long id, Box box, RegionFeed feed, QueryRoom room) {
        this.env = env;
        this.id = id;
        this.box = box;
        this.feed = feed;
        maps = env.maps();
        index = new RegionIndex(box, room);
        meter = new RegionMeter(index, env.nanos());
    }

    /**
     * What stands for it once its feed is lost, and holds no objects.
     *
     * @param unfit null unless it was given up for lack of memory
     */
    HostedRegion emptied(QueryRoom room, RegionReport.@Nullable Unfit unfit) {
        var empty = new HostedRegion(env, id, box, feed, room);
        empty.unfit = unfit == null ? this.unfit : unfit;
        return empty;
    }

    @Override
    public void put(ObjectState object) {
        index.put(object);
    }

    @Override
    public void remove(int key) {
        index.remove(key);
    }

    @Override
    public void removeIf(IntPredicate key) {
        index.removeIf(key);
    }

    /** About the most that one of its objects can take in a result. */
    int longestMemberBytes() {
        return BARE_MEMBER_BYTES + index.longestLabelsBytes();
    }

    /** What its objects and its waiting rows take. */
    long bytes() {
        return index.bytes() + feed.bytes();
    }

    float busy() {
        return meter.busy();
    }

    boolean isReady() {
        return ready && !feed.isLost();
    }

    void setAwaited(boolean byQueries) {
        feed.setAwaited(byQueries);
    }

    boolean canLoad() {
        return feed.canLoad();
    }

    void load(long enoughBytes) {
        feed.load(enoughBytes, this);
        if (!ready && feed.loadedShare() > 0) {
            meter.onFilled(feed.loadedShare());
        }
    }

    /** Returns whether this is the first snapshot at which it can be exact. It must then reach each from this one on. */
    boolean becomeReadyAt(long snapshot) {
        if (ready || !feed.isFilledBy(snapshot)) {
            return false;
        }
        ready = true;
        meter.onReady(env.nanos());
        return true;
    }

    boolean isFarFrom(long snapshot) {
        return feed.isFarFrom(snapshot) || (feed.isFilledBy(snapshot) && index.mayExpireMany(snapshot));
    }

    void approach(long snapshot) {
        long beganNanos = env.nanos();
        if (feed.isFarFrom(snapshot)) {
            feed.approach(snapshot, this);
        } else {
            feed.reach(snapshot, this);
            index.expireSome(snapshot);
        }
        meter.onRows(env.nanos() - beganNanos);
    }

    /** Settles at once, while the new rows are in the cache. */
    void reach(long snapshot, long searchNanos, Crew.Hand hand) {
        if (isReady()) {
            long beganNanos = env.nanos();
            feed.reach(snapshot, this);
            meter.onRows(env.nanos() - beganNanos);
            settle(snapshot, searchNanos, hand);
        }
    }

    /** It is carried out before the next settle, on the thread that has that. */
    void order(Consumer<RegionIndex> order) {
        orders.add(order);
    }

    /** The same for one that a settle must follow soon. */
    void orderWork(Consumer<RegionIndex> order) {
        order(order);
        newWork = true;
    }

    /** Its index, with just the queries that the host has ordered. */
    RegionIndex withOrdersDone() {
        for (int i = 0; i < orders.size(); i++) {
            orders.get(i).accept(index);
        }
        if (orders.size() > KEPT_ORDERS) {
            orders = new ArrayList<>();
        }
        orders.clear();
        return index;
    }

    boolean hasQueries() {
        return index.queries() > 0 || newWork;
    }

    /** Whether another settle at the same snapshot would answer more. */
    boolean hasWork() {
        return isReady() && (newWork || index.gathering());
    }

    void settle(long snapshot, long searchNanos, Crew.Hand hand) {
        newWork = false;
        long beganNanos = env.nanos() + hand.borrowedNanos();
        withOrdersDone().settle(snapshot, searchNanos, hand.results, hand);
        meter.onQueries(env.nanos() + hand.borrowedNanos() - beganNanos);
    }

    RegionReport report() {
        RegionReport report = meter.report(id, feed.isLost(), env.nanos());
        return unfit == null ? report : report.toBuilder().setUnfit(unfit).build();
    }
}
