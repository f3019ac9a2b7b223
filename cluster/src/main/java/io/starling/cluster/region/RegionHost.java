package io.starling.cluster.region;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Boxes;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.FeedReader;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the regions that the view gives to one thread: it connects their feeds to their indexes and reports on them. */
public final class RegionHost implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(RegionHost.class);

    public static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Env env;
    private final FeedReader feeds;
    private final PartServer server;
    private final Long2ObjectLinkedOpenHashMap<HostedRegion> regions = new Long2ObjectLinkedOpenHashMap<>();
    private final DoubleConsumer regionGauge;
    private final DoubleConsumer objectGauge;
    private final DoubleConsumer partGauge;
    private boolean reportDue;

    /** @param heapBytes this thread's share of the most that the node's heap can hold */
    public RegionHost(Env env, long heapBytes) {
        this.env = env;
        server = new PartServer(env, regions, heapBytes);
        feeds = new FeedReader(env, server::onSnapshot);
        regionGauge = env.meters().gauge("host_regions", "Regions on this thread.");
        objectGauge = env.meters().gauge("host_objects", "Objects in this thread's regions.");
        partGauge = env.meters().gauge("host_queries", "Queries in this thread's regions, once for each region.");
        env.schedule(REPORT_NANOS, this::tick);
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
        feeds.advance();
        server.serve();
        if (reportDue) {
            report();
        }
    }

    private void tick() {
        env.schedule(REPORT_NANOS, this::tick);
        server.tick();
        reportDue = true;
    }

    private void onView(View view) {
        feeds.onView(view);
        server.sessions.onGateways(view.getGatewaysList());
        LongOpenHashSet listed = new LongOpenHashSet();
        for (Region region : view.getRegionsList()) {
            if (isOwn(region) && listed.add(region.getId())) {
                if (!regions.containsKey(region.getId())) {
                    open(region);
                }
                reportDue |= regions.get(region.getId()).meter.wantSample(region.getSample());
            }
        }
        for (HostedRegion region : List.copyOf(regions.values())) {
            if (!listed.contains(region.id)) {
                regions.remove(region.id);
                server.onRegionClosed(region);
                if (!region.isLost()) {
                    feeds.close(region.id);
                }
                LOG.debug("Closed region {} with {} queries left", region.id, region.index.queries());
            }
        }
    }

    private boolean isOwn(Region region) {
        return region.getHost() == env.self().slot() - Address.FIRST_HOST
                && region.getOwner().getIncarnation() == env.incarnation()
                && region.getOwner().getNode().equals(env.self().node());
    }

    private void open(Region region) {
        Box box = Boxes.of(region.getBounds());
        HostedRegion hosted = new HostedRegion(env, region.getId(), box, server, this::onReadyOrLost);
        regions.put(hosted.id, hosted);
        feeds.open(hosted.id, box, hosted);
    }

    private void onReadyOrLost(HostedRegion region) {
        reportDue = true;
        if (region.isLost()) {
            LOG.warn("Region {} lost its feed, and waits to be replaced", region.id);
            server.onRegionClosed(region);
        } else {
            LOG.debug("Region {} is ready with {} objects", region.id, region.index.objects());
        }
    }

    private void report() {
        reportDue = false;
        HostReport.Builder report = HostReport.newBuilder()
                .setBusy(env.busy())
                .setCpu(env.cpu())
                .addAllUnreachableLedgers(feeds.unreachable());
        long objects = 0;
        long parts = 0;
        for (HostedRegion region : regions.values()) {
            report.addRegions(region.report());
            objects += region.index.objects();
            parts += region.index.queries();
            if (region.isReady()) {
                report.setSnapshot(server.snapshot());
            }
        }
        regionGauge.accept(regions.size());
        objectGauge.accept((double) objects);
        partGauge.accept((double) parts);
        env.send(
                new Address(env.self().node(), Address.AGENT),
                Envelope.newBuilder()
                        .setReport(Report.newBuilder().setHost(report))
                        .build());
    }
}
