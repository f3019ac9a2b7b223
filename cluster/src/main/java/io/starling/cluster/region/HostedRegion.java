package io.starling.cluster.region;

import io.starling.cluster.env.Env;
import io.starling.cluster.feed.RegionSink;
import io.starling.cluster.wire.RegionReport;
import io.starling.index.PartialSink;
import io.starling.index.RegionIndex;
import io.starling.index.Split;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One region's index, with how far its feed has come and what it costs. */
final class HostedRegion implements RegionSink {
    private static final double SMOOTHING_NANOS = 1e9;

    /** Sampling a region for every report took a hundredth of its time. One that grows or shrinks is sampled sooner. */
    private static final long SPLIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum State {
        LOADING,
        /** Exact at the snapshot that the feed is about to announce. */
        LOADED,
        READY,
        LOST
    }

    final long id;
    final RegionIndex index;

    private final Env env;
    private final PartServer server;
    private final Consumer<HostedRegion> onReadyOrLost;
    private State state = State.LOADING;
    private boolean newParts;
    private long beganNanos;
    private long workedNanos;
    private long measuredNanos;
    private double busy;
    private @Nullable Split split;
    private long splitNanos;
    private int sizeAtSplit;

    HostedRegion(Env env, long id, Box box, PartServer server, Consumer<HostedRegion> onReadyOrLost) {
        this.server = server;
        this.env = env;
        this.id = id;
        this.onReadyOrLost = onReadyOrLost;
        index = new RegionIndex(box);
        measuredNanos = env.nanos();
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
        workedNanos += env.nanos() - beganNanos;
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

    void onNewPart() {
        newParts = true;
    }

    boolean hasNewParts() {
        return newParts;
    }

    boolean gathering() {
        return isReady() && index.gathering();
    }

    void settle(long snapshot, PartialSink sink) {
        if (state == State.LOADED) {
            state = State.READY;
            // Loading says nothing of what the region costs to run, and would get it split again at once.
            workedNanos = 0;
            busy = 0;
            onReadyOrLost.accept(this);
        }
        newParts = false;
        if (isReady()) {
            begin();
            index.settle(snapshot, sink);
            end();
        }
    }

    RegionReport report() {
        long now = env.nanos();
        double spanNanos = (double) (now - measuredNanos);
        if (spanNanos > 0) {
            busy += (workedNanos / spanNanos - busy) * (1 - Math.exp(-spanNanos / SMOOTHING_NANOS));
            workedNanos = 0;
            measuredNanos = now;
        }
        RegionReport.Builder report = RegionReport.newBuilder()
                .setId(id)
                .setReady(isReady())
                .setLost(isLost())
                .setObjects(index.objects())
                .setQueries(index.queries())
                .setBusy((float) busy);
        int size = index.objects() + index.queries();
        if (isReady() && (now - splitNanos > SPLIT_NANOS || 8L * Math.abs(size - sizeAtSplit) >= sizeAtSplit)) {
            split = index.suggestSplit();
            splitNanos = now;
            sizeAtSplit = size;
        }
        if (split != null && split.byLongitude()) {
            report.setSplitLon(split.firstE7());
        } else if (split != null) {
            report.setSplitLat(split.firstE7());
        }
        return report.build();
    }
}
