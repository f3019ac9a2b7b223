package io.starling.cluster.region;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.RecentShare;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.RegionSink;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.SplitLine;
import io.starling.index.PartialSink;
import io.starling.index.RegionIndex;
import io.starling.index.Split;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One region's index, with how far its feed has come and what it costs. */
final class HostedRegion implements RegionSink {
    private static final long BUSY_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Sampling a region for every report took a hundredth of its time. One that grows or shrinks is sampled sooner. */
    private static final long SPLIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Two rounds of this many lines make a thousand regions of one. */
    private static final int MOST_LINES = 40;

    private static final int LEAST_SIZE_PER_LINE = 32;

    /** A smaller region is ready before lines could help it. */
    private static final int LEAST_OBJECTS_TO_SPLIT_EARLY = 1_000;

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
    private final RecentShare busy = new RecentShare(BUSY_MEMORY_NANOS);
    private State state = State.LOADING;
    private boolean newParts;
    private long beganNanos;
    private long workedNanos;
    private long measuredNanos;
    private int expectedObjects = -1;
    private List<Split> splits = List.of();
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

    /** Ids are spread over the shards by a hash, so each shard is a fair sample of the region. */
    @Override
    public void filled(int shards) {
        expectedObjects = (int) Math.min(Integer.MAX_VALUE, (long) index.objects() * Shards.COUNT / shards);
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
            busy.clear();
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
        long spanNanos = now - measuredNanos;
        if (spanNanos > 0) {
            busy.add((double) workedNanos / spanNanos, spanNanos);
            workedNanos = 0;
            measuredNanos = now;
        }
        RegionReport.Builder report = RegionReport.newBuilder()
                .setId(id)
                .setReady(isReady())
                .setLost(isLost())
                .setObjects(index.objects())
                .setBytes(index.bytes())
                .setQueries(index.queries())
                .setGuestQueries(index.guestQueries())
                .setBusy(busy.get());
        if (!isReady() && expectedObjects >= 0) {
            report.setExpectedObjects(expectedObjects);
        }
        if (isReady() || index.objects() >= LEAST_OBJECTS_TO_SPLIT_EARLY) {
            reviewSplits(now);
        }
        addSplits(report);
        return report.build();
    }

    /** A region that has kept its size is near the limit at worst, so one line will do, and keeps its reports short. */
    private void reviewSplits(long nowNanos) {
        int size = index.objects() + index.queries();
        boolean resized = 8L * Math.abs(size - sizeAtSplit) > sizeAtSplit;
        if (resized || nowNanos - splitNanos > SPLIT_NANOS) {
            boolean many = resized || !isReady();
            splits = index.suggestSplits(many ? Math.min(MOST_LINES, 1 + size / LEAST_SIZE_PER_LINE) : 1);
            splitNanos = nowNanos;
            sizeAtSplit = size;
        }
    }

    private void addSplits(RegionReport.Builder report) {
        if (splits.isEmpty()) {
            return;
        }
        if (splits.get(0).byLongitude()) {
            report.setSplitLon(splits.get(0).firstE7());
        } else {
            report.setSplitLat(splits.get(0).firstE7());
        }
        for (Split split : splits) {
            report.addLines(SplitLine.newBuilder()
                    .setPart(split.part())
                    .setByLongitude(split.byLongitude())
                    .setFirst(split.firstE7())
                    .setLowerShare((float) split.lowerShare()));
        }
    }
}
