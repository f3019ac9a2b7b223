package io.starling.cluster.region;

import io.starling.cluster.env.Env;
import io.starling.cluster.feed.RegionSink;
import io.starling.cluster.placement.RegionMeter;
import io.starling.cluster.wire.RegionReport;
import io.starling.index.RegionIndex;
import io.starling.index.results.PartialSink;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.function.Consumer;

/** One region's index, with how far its feed has come and what it costs. */
final class HostedRegion implements RegionSink {
    private enum State {
        LOADING,
        /** Exact at the snapshot that the feed is about to announce. */
        LOADED,
        READY,
        LOST
    }

    final long id;
    final RegionIndex index;
    final RegionMeter meter;

    private final Env env;
    private final PartServer server;
    private final Consumer<HostedRegion> onReadyOrLost;
    private State state = State.LOADING;
    private boolean newWork;
    private long beganNanos;

    HostedRegion(Env env, long id, Box box, PartServer server, Consumer<HostedRegion> onReadyOrLost) {
        this.server = server;
        this.env = env;
        this.id = id;
        this.onReadyOrLost = onReadyOrLost;
        index = new RegionIndex(box);
        meter = new RegionMeter(index, env.nanos());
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
    public void begin() {
        beganNanos = env.nanos();
    }

    @Override
    public void end() {
        long nanos = env.nanos() - beganNanos;
        meter.onRows(nanos);
        if (isReady()) {
            server.onUpkeep(nanos);
        }
    }

    /** Like {@link #end}, for work that only a copy with queries has. */
    void endQueryWork() {
        meter.onQueries(env.nanos() - beganNanos);
    }

    @Override
    public void filled(double share) {
        meter.onFilled(share);
    }

    @Override
    public void ready() {
        state = State.LOADED;
    }

    @Override
    public void reached(long snapshot) {
        server.onReached(this, snapshot);
    }

    @Override
    public void lost() {
        state = State.LOST;
        onReadyOrLost.accept(this);
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean isLost() {
        return state == State.LOST;
    }

    void onNewWork() {
        newWork = true;
    }

    /** Whether another settle at the same snapshot would answer more. */
    boolean hasWork() {
        return isReady() && (newWork || index.gathering());
    }

    void settle(long snapshot, long searchNanos, PartialSink sink) {
        if (state == State.LOADED) {
            state = State.READY;
            meter.onReady(env.nanos());
            onReadyOrLost.accept(this);
        }
        newWork = false;
        if (isReady()) {
            begin();
            index.settle(snapshot, searchNanos, sink);
            endQueryWork();
        }
    }

    RegionReport report() {
        return meter.report(id, isLost(), env.nanos());
    }
}
