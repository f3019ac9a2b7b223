package io.starling.cluster.queries;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Boxes;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The view's regions and the links to their hosts. */
final class Hosts {
    /** What a view or a closed region means for the plans. */
    record MapChange(boolean closed, boolean moved, boolean opened) {}

    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Env env;
    private final List<HostLink> unsent = new ArrayList<>();
    private Long2ObjectLinkedOpenHashMap<Route> routes = new Long2ObjectLinkedOpenHashMap<>();
    private Map<Address, HostLink> links = new LinkedHashMap<>();
    private @Nullable RegionMap map;
    private long linksMade;

    /** With so many hosts that they have relays, packets cost more than a few milliseconds of waiting. */
    private boolean relayed;

    Hosts(Env env) {
        this.env = env;
    }

    RegionMap map() {
        if (map == null) {
            map = new RegionMap(routes.values().stream().filter(Route::serving).toList());
        }
        return map;
    }

    void onMirrorsShared() {
        for (Route route : routes.values()) {
            if (route.state == Route.State.SHARING) {
                route.state = Route.State.SERVING;
            }
        }
    }

    @Nullable
    HostLink link(Address address) {
        return links.get(address);
    }

    void onCut(Cut cut) {}

    MapChange onView(View view) {
        relayed = view.getRelaysCount() > 0;
        Long2ObjectLinkedOpenHashMap<Route> before = routes;
        Map<Address, HostLink> linksBefore = links;
        routes = new Long2ObjectLinkedOpenHashMap<>();
        links = new LinkedHashMap<>();
        Set<Box> opened = new HashSet<>();
        boolean moved = false;
        for (Region region : view.getRegionsList()) {
            if (region.getPhase() == Region.Phase.BUILDING) {
                continue;
            }
            Route route = before.remove(region.getId());
            boolean serving = region.getPhase() == Region.Phase.SERVING;
            if (route == null) {
                route = newRoute(region, linksBefore);
                route.state = Route.State.RETIRING;
            }
            if (route.state != Route.State.CLOSED && route.serving() != serving) {
                route.state = serving ? Route.State.SERVING : Route.State.RETIRING;
                moved |= !serving;
                if (serving) {
                    opened.add(route.box);
                }
            }
            if (route.share != region.getShare() && route.serving()) {
                opened.add(route.box);
            }
            route.share = region.getShare();
            routes.put(route.region, route);
            links.put(route.link.address, route.link);
        }
        for (Route route : routes.values()) {
            if (route.state == Route.State.SERVING && route.link.standingParts > 0 && opened.contains(route.box)) {
                route.state = Route.State.SHARING;
                moved = true;
            }
        }
        before.values().forEach(route -> route.state = Route.State.CLOSED);
        if (moved || !opened.isEmpty() || !before.isEmpty()) {
            map = null;
        }
        return new MapChange(!before.isEmpty(), moved, !opened.isEmpty());
    }

    /** A host has closed a region, which the view may still list. Returns whether that is news. */
    boolean close(long region) {
        Route route = routes.get(region);
        if (route == null || route.state == Route.State.CLOSED) {
            return false;
        }
        route.state = Route.State.CLOSED;
        map = null;
        return true;
    }

    /**
     * Sends the waiting installs. With many hosts that happens only on a beat, and no answer gets a frame of its own.
     *
     * @param beat whether a cut or a tick has just come
     */
    void flush(boolean beat, long newestCut) {
        if (!relayed) {
            unsent.removeIf(link -> link.flush(newestCut, false));
        } else if (beat) {
            unsent.removeIf(link -> link.flush(newestCut, true));
        }
    }

    void tick() {
        long now = env.nanos();
        links.values().forEach(link -> link.tick(now, relayed ? LINGER_NANOS : 0));
    }

    private Route newRoute(Region region, Map<Address, HostLink> linksBefore) {
        Address address = new Address(region.getOwner().getNode(), Address.FIRST_HOST + region.getHost());
        long incarnation = region.getOwner().getIncarnation();
        HostLink link = links.getOrDefault(address, linksBefore.get(address));
        if (link == null || link.incarnation != incarnation) {
            link = new HostLink(env, address, incarnation, ++linksMade << 32, unsent::add);
        }
        return new Route(region.getId(), Boxes.of(region.getBounds()), link);
    }
}
