package io.starling.cluster.queries.hosts;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.EntryBatch;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionMessage;
import io.starling.cluster.wire.View;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The view's regions and the links to their hosts. It reads the hosts' frames, and tells a listener what they mean. */
public final class Hosts {
    private static final Logger LOG = LoggerFactory.getLogger(Hosts.class);

    private static final int GRACES_TO_BE_UNREACHABLE = 8;

    /** In a status. */
    public static final int MOST_NAMED = 8;

    /** Whoever has parts at the hosts. */
    public interface Listener {
        /** Entries that hold at the snapshot. */
        void onEntries(long snapshot, ByteString entries);

        /** The host has given all its entries up to its newest reported snapshot. */
        void onReported(HostLink link);

        /** The parts in these regions have ended. They were exact at the snapshots that their hosts have reported. */
        void onPartsLost(Predicate<Route> lost);

        /** The same for the parts that are installed at this host. */
        void onSessionEnded(HostLink link);

        /** Some parts may now belong elsewhere, and a hole in the map may have closed. */
        void onMapChanged();
    }

    private final Env env;
    private final Timeline timeline;
    private final Commons commons;
    private final Failover failover;
    private final DoubleConsumer sessionResets;
    private Long2ObjectLinkedOpenHashMap<Route> routes = new Long2ObjectLinkedOpenHashMap<>();
    private Map<Address, HostLink> links = new LinkedHashMap<>();
    private List<HostLink> avoided = List.of();
    private @Nullable RegionMap map;
    private Set<String> gateways = Set.of();
    private boolean cutsPaused;
    private int linksMade;

    public Hosts(Env env, Timeline timeline, Commons commons) {
        this.commons = commons;
        this.env = env;
        this.timeline = timeline;
        failover = new Failover(env, timeline);
        sessionResets =
                env.meters().counter("region_session_resets_total", "Times that a host's queries were installed anew.");
    }

    public RegionMap map() {
        if (map == null) {
            map = new RegionMap(
                    routes.values().stream().filter(Route::isServing).toList());
        }
        return map;
    }

    public void onView(View view, Listener listener) {
        gateways = view.getGatewaysList().stream().map(Peer::getNode).collect(Collectors.toSet());
        Long2ObjectLinkedOpenHashMap<Route> gone = routes;
        Map<Address, HostLink> linksBefore = links;
        routes = new Long2ObjectLinkedOpenHashMap<>();
        links = new LinkedHashMap<>();
        linksBefore.values().forEach(link -> link.routes.clear());
        boolean reshaped = false;
        boolean reshared = false;
        for (Region region : view.getRegionsList()) {
            if (region.getPhase() == Region.Phase.BUILDING) {
                continue;
            }
            Route route =
                    gone.containsKey(region.getId()) ? gone.remove(region.getId()) : newRoute(region, linksBefore);
            boolean serving = region.getPhase() == Region.Phase.SERVING;
            if (!route.isClosed() && route.isServing() != serving) {
                route.state = serving ? Route.State.SERVING : Route.State.RETIRING;
                reshaped = true;
            }
            reshared |= route.share != region.getShare();
            route.share = region.getShare();
            routes.put(route.region, route);
            route.link.routes.add(route);
            links.put(route.link.address, route.link);
        }
        gone.values().forEach(route -> route.state = Route.State.CLOSED);
        if (reshaped || !gone.isEmpty()) {
            map = null;
        }
        if (!gone.isEmpty()) {
            listener.onPartsLost(Route::isClosed);
        }
        if (map == null || reshared) {
            listener.onMapChanged();
        }
    }

    /** Returns the snapshot of the frame that the message ends, or 0. */
    public long onMessage(Address from, RegionMessage message, Listener listener) {
        HostLink link = links.get(from);
        if (link == null || !link.owns(message)) {
            return 0;
        }
        if (message.hasRefusal()) {
            endSession(link, message.getRefusal(), listener);
            return 0;
        }
        if (!link.receive(message)) {
            return 0;
        }
        PartialFrame frame = message.getFrame();
        if (frame.getPartsDiffer()) {
            LOG.warn("The {} does not have the queries that this gateway has given it", link);
            endSession(link, "the two disagree", listener);
            return 0;
        }
        close(frame.getClosedRegionsList(), listener);
        if (frame.getContinued()) {
            return 0;
        }
        long snapshot = 0;
        for (EntryBatch batch : link.takeBatches()) {
            if (snapshot != 0 && snapshot != batch.getSnapshot()) {
                report(link, snapshot, listener);
            }
            snapshot = batch.getSnapshot();
            listener.onEntries(snapshot, batch.getEntries());
        }
        if (snapshot != 0 && snapshot != frame.getSnapshot()) {
            report(link, snapshot, listener);
        }
        report(link, frame.getSnapshot(), listener);
        return frame.getSnapshot();
    }

    public void onRoom(Address to) {
        HostLink link = links.get(to);
        if (link != null) {
            link.onRoom();
        }
    }

    /**
     * When the cuts pause, a gateway may have been lost, and its queries are then about to come. They must not be placed on
     * its own host, of which this gateway knows nothing unless it has parts there.
     */
    public void prepareForRush() {
        boolean pausedBefore = cutsPaused;
        cutsPaused = timeline.haveCutsStopped(env.nanos());
        if (cutsPaused && !pausedBefore) {
            links.values().stream()
                    .filter(link -> gateways.contains(link.address.node()))
                    .forEach(HostLink::askAsOverdue);
        }
    }

    /** Judges the hosts, which is done at each cut, and as often while the cuts pause. */
    public void review(Listener listener) {
        if (failover.review(links.values(), map(), env.nanos())) {
            avoided = links.values().stream().filter(HostLink::isAvoided).toList();
            listener.onMapChanged();
        }
    }

    public void sendOrders(Listener listener) {
        long now = env.nanos();
        for (HostLink link : links.values()) {
            link.sendIfDue(now);
            if (link.hasLapsed(now)) {
                renewSession(link, listener);
            }
        }
    }

    /** Returns the regions whose parts should leave a host that is avoided, and may go now. */
    public List<Route> routesToFlee(long nowNanos) {
        return avoided.isEmpty()
                ? List.of()
                : avoided.stream()
                        .flatMap(link -> link.routes.stream())
                        .filter(route -> route.parts > 0 && (!route.isServing() || hasRefuge(route, nowNanos)))
                        .toList();
    }

    /** Whether every host with parts has reported the newest snapshot that any has. */
    public boolean areLevel() {
        return !any(link -> link.hasParts() && link.reported.newest() < timeline.newestReported());
    }

    /** While it is, a move that can wait would only add to the trouble. */
    public boolean isClusterLate() {
        return failover.isClusterLate();
    }

    public int count() {
        return links.size();
    }

    public boolean haveParts() {
        return any(HostLink::hasParts);
    }

    public boolean haveSessions() {
        return any(HostLink::hasSession);
    }

    public boolean haveInstallsToSend() {
        return any(HostLink::hasInstallsToSend);
    }

    public void describe(GatewayStatus.Builder status) {
        long now = env.nanos();
        for (HostLink link : links.values()) {
            if (link.delay.isMute(link.isAvoided() ? 2 : GRACES_TO_BE_UNREACHABLE, now)) {
                if (status.getUnreachableHostsCount() < MOST_NAMED) {
                    status.addUnreachableHosts(link.toString());
                }
            } else if (link.isAvoided() && status.getSlowHostsCount() < MOST_NAMED) {
                status.addSlowHosts(link.toString());
            }
        }
    }

    private boolean hasRefuge(Route route, long nowNanos) {
        Twins twins = map().twinsOf(route.box);
        return twins != null
                && twins.routes().stream()
                        .anyMatch(twin -> twin.link.hasRoom() && twin.link.delay.outruns(route.link.delay, nowNanos));
    }

    private boolean any(Predicate<HostLink> test) {
        for (HostLink link : links.values()) {
            if (test.test(link)) {
                return true;
            }
        }
        return false;
    }

    private void report(HostLink link, long snapshot, Listener listener) {
        link.onReported(snapshot);
        timeline.onReported(snapshot);
        listener.onReported(link);
    }

    /** A host has closed regions, which the view may still list. */
    private void close(List<Long> regions, Listener listener) {
        boolean news = false;
        for (long region : regions) {
            Route route = routes.get(region);
            if (route != null && !route.isClosed()) {
                route.state = Route.State.CLOSED;
                news = true;
            }
        }
        if (news) {
            map = null;
            listener.onPartsLost(Route::isClosed);
            listener.onMapChanged();
        }
    }

    private void endSession(HostLink link, String reason, Listener listener) {
        if (link.hasParts()) {
            LOG.info("Installing the queries at {} again, because {}", link, reason);
            sessionResets.accept(1);
        }
        renewSession(link, listener);
        link.compare(); // The host keeps the old session's parts until it hears of a new one.
    }

    /** The listener is told even if the link knows of no parts, since none may outlive its session. */
    private static void renewSession(HostLink link, Listener listener) {
        listener.onSessionEnded(link);
        link.startSession();
    }

    private Route newRoute(Region region, Map<Address, HostLink> linksBefore) {
        Address address = new Address(region.getOwner().getNode(), Address.FIRST_HOST);
        long incarnation = region.getOwner().getIncarnation();
        HostLink link = links.getOrDefault(address, linksBefore.get(address));
        if (link == null || link.incarnation != incarnation) {
            link = new HostLink(env, timeline, address, incarnation, ++linksMade, commons);
        }
        return new Route(region.getId(), Boxes.of(region.getBounds()), link, timeline.newest());
    }
}
