package io.starling.cluster.region;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Chore;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.FeedReader;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the regions that the view gives to one node: it connects their feeds to their indexes and reports on them. */
public final class RegionHost implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(RegionHost.class);

    public static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int HEAP_PARTS_FOR_WAITING_ROWS = 4;

    private final Env env;
    private final FeedReader feeds;
    private final PartServer server;
    private final Chore ticking;
    private final Long2ObjectLinkedOpenHashMap<HostedRegion> regions = new Long2ObjectLinkedOpenHashMap<>();
    private final DoubleConsumer regionGauge;
    private final DoubleConsumer objectGauge;
    private final DoubleConsumer partGauge;
    private final long dataBudgetBytes;
    private long chargedBytes;
    /** Whether the leader waits for news. Other reports wait for its next poll. */
    private boolean reportDue;

    private boolean ticked;
    private boolean reportedWork;
    private long reportedNanos;

    /** Since the last report. */
    private long workedNanos;

    /** The snapshot that the regions are on their way to, or 0. */
    private long nextSnapshot;

    /**
     * @param threads how many may work on its regions at once
     * @param heapBytes the most that the node's heap can hold
     */
    public RegionHost(Env env, int threads, long heapBytes) {
        this.env = env;
        dataBudgetBytes = (long) (NodeMemory.DATA_SHARE * heapBytes);
        ticking = new Chore(env, REPORT_NANOS, this::tick);
        server = new PartServer(env, regions, threads, heapBytes);
        feeds = new FeedReader(env, heapBytes / HEAP_PARTS_FOR_WAITING_ROWS, this::onLost);
        regionGauge = env.meters().gauge("host_regions", "Regions on this node.");
        objectGauge = env.meters().gauge("host_objects", "Objects in this node's regions.");
        partGauge = env.meters().gauge("host_queries", "Queries in this node's regions, once for each region.");
        reportedNanos = env.nanos();
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        switch (message.getBodyCase()) {
            case VIEW -> onView(message.getView());
            case FEED -> {
                feeds.onMessage(from, message.getFeed());
                env.recycle(message);
            }
            case REGION -> server.onMessage(from, message.getRegion());
            default -> {}
        }
    }

    @Override
    public void onIdle() {
        long beganNanos = env.nanos();
        if (hasWork() || reportedWork) {
            ticking.runIfDue();
        }
        boolean served = server.finishSnapshot();
        nextSnapshot = nextSnapshot == 0 ? feeds.next() : nextSnapshot;
        if (nextSnapshot == 0) {
            if (feeds.isPassingOver()) {
                server.passOver();
            } else if (!served) {
                server.serve();
            }
        } else if (!server.approach(nextSnapshot)) {
            reportDue |= server.reach(nextSnapshot);
            nextSnapshot = 0;
        }
        keepWithinHeap();
        feeds.endTurn();
        workedNanos += env.nanos() - beganNanos;
        if (reportDue || ticked) {
            report();
        }
    }

    /** A host without work wakes for nothing, and its last report stands. */
    private boolean hasWork() {
        return !regions.isEmpty() || !server.sessions.all().isEmpty();
    }

    private void tick() {
        server.tick();
        ticked = true;
    }

    private void onView(View view) {
        reportDue |= regions.isEmpty(); // Its first report must wait for a view, since the agent starts last.
        feeds.onView(view);
        server.sessions.onGateways(view.getGatewaysList());
        LongOpenHashSet listed = new LongOpenHashSet();
        for (Region region : view.getRegionsList()) {
            if (isOwn(region) && listed.add(region.getId())) {
                if (!regions.containsKey(region.getId())) {
                    open(region);
                }
                regions.get(region.getId())
                        .setAwaited(view.getAwaitedRegionsList().contains(region.getId()));
                reportDue |= regions.get(region.getId()).meter.wantSample(region.getSample());
            }
        }
        for (HostedRegion region : List.copyOf(regions.values())) {
            if (!listed.contains(region.id)) {
                regions.remove(region.id);
                server.onRegionClosed(region);
                feeds.close(region.id);
                LOG.debug("Closed region {} with {} queries left", region.id, region.index.queries());
            }
        }
    }

    private boolean isOwn(Region region) {
        return region.getOwner().getIncarnation() == env.incarnation()
                && region.getOwner().getNode().equals(env.self().node());
    }

    private void open(Region region) {
        Box box = Boxes.of(region.getBounds());
        regions.put(
                region.getId(),
                new HostedRegion(env, region.getId(), box, feeds.open(region.getId(), box), server.sessions.room));
    }

    /**
     * Reports are never refused for where they are, so a region can outgrow its host. Then its box has no answers, and the
     * node goes on. One that is still loading goes before any that serves.
     */
    private void keepWithinHeap() {
        if (env.room().isShort() && feeds.isBacklogged()) {
            feeds.shedRows();
        }
        while (chargeRegions() - feeds.queuedBytes() > dataBudgetBytes
                && env.room().isShort()) {
            HostedRegion region = Collections.max(
                    regions.values(),
                    Comparator.comparing((HostedRegion each) -> !each.isReady() && each.index.objects() > 0)
                            .thenComparingLong(HostedRegion::bytes));
            LOG.warn(
                    "Region {} will be rebuilt: its {} objects do not fit in this node's heap. Add nodes or memory.",
                    region.id,
                    region.index.objects());
            feeds.lose(region.id);
            empty(region, region.meter.unfit(dataBudgetBytes, env.nanos()));
        }
    }

    /** Returns what they take. Waiting rows count, since a host that is short falls ever further behind with them. */
    private long chargeRegions() {
        long bytes = 0;
        for (HostedRegion region : regions.values()) {
            bytes += region.bytes();
        }
        env.room().charge(bytes - chargedBytes);
        chargedBytes = bytes;
        return bytes;
    }

    private void onLost() {
        List.copyOf(regions.values()).forEach(region -> empty(region, null));
    }

    /** Its feed is lost. It stays, to say so, until a view no longer lists it. */
    private void empty(HostedRegion region, RegionReport.@Nullable Unfit unfit) {
        reportDue = true;
        server.onRegionClosed(region);
        regions.put(region.id, region.emptied(server.sessions.room, unfit));
    }

    private void report() {
        HostReport.Builder report = HostReport.newBuilder().setMadeNanos(env.nanos());
        reportedWork = hasWork();
        if (reportedWork) {
            report.setBusy(env.busy()).setCpu(server.crew.meanCpu());
        }
        long objects = 0;
        long parts = 0;
        double queriesOverRows = 0;
        for (HostedRegion region : regions.values()) {
            RegionReport own = region.report();
            report.addRegions(own);
            queriesOverRows += own.getBusy() - 2 * own.getRowsBusy();
            objects += region.index.objects();
            parts += region.index.queries();
            if (region.isReady()) {
                report.setSnapshot(server.snapshot());
            }
        }
        report.setMostlyIdle(2 * workedNanos < env.nanos() - reportedNanos);
        report.setMostlyQueries(queriesOverRows > 0 && !report.getMostlyIdle());
        reportedNanos = env.nanos();
        workedNanos = 0;
        regionGauge.accept(regions.size());
        objectGauge.accept((double) objects);
        partGauge.accept((double) parts);
        Envelope message = Envelope.newBuilder()
                .setReport(Report.newBuilder().setHost(report))
                .build();
        if (reportDue) {
            env.send(new Address(env.self().node(), Address.AGENT), message);
        } else {
            env.leave(Address.AGENT, message);
        }
        reportDue = false;
        ticked = false;
    }
}
