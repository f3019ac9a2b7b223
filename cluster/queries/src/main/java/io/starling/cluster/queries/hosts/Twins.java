package io.starling.cluster.queries.hosts;

import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The serving regions of one box. Any of them gives the same answers. */
public record Twins(Box box, List<Route> routes) {
    /**
     * Where a query belongs: by share among the hosts that are not avoided. It is rendezvous hashing, so when a share or
     * a host's health changes, only the queries that must move do.
     */
    public Route choose(int salt, long nowNanos) {
        Route best = routes.get(0);
        for (int i = 1; i < routes.size(); i++) {
            Route other = routes.get(i);
            int order = Long.compare(other.link.handicapNanos(nowNanos), best.link.handicapNanos(nowNanos));
            if (order < 0 || (order == 0 && score(other, salt) > score(best, salt))) {
                best = other;
            }
        }
        return best;
    }

    /** Those that pass the test, or null if none does. */
    public @Nullable Twins only(Predicate<Route> test) {
        List<Route> passed = routes.stream().filter(test).toList();
        return passed.isEmpty() ? null : new Twins(box, passed);
    }

    /** Whether every query belongs in this region while no host is avoided. */
    public boolean alwaysChooses(Route route) {
        for (Route other : routes) {
            if (!other.equals(route) && (other.share > 0 || route.share == 0)) {
                return false;
            }
        }
        return true;
    }

    /**
     * For a query that is answered once: the region itself, or a twin that is known to be a cut or more ahead. A spare would
     * build grids for it, and match every update for seconds. So it is not called on while the host is busy and only a little late.
     */
    public Route quickerThan(Route route, long nowNanos) {
        if (!route.link.delay.isLagging()) {
            return route;
        }
        long graceNanos = route.link.delay.graceNanos();
        long leadNanos = route.link.delay.overdueNanos(nowNanos) - graceNanos / 2;
        routes.forEach(twin -> twin.link.ask());
        boolean onlyBusy = route.link.isSaturated() && route.link.delay.lateNanos(nowNanos) < graceNanos;
        Route quicker = find(twin -> (twin.parts > 0 || !onlyBusy)
                && leadNanos > twin.link.delay.mostNanos(nowNanos) + twin.link.delay.doubtNanos(nowNanos));
        return quicker == null ? route : quicker;
    }

    /** The first on a host that is not avoided that passes the test. */
    public @Nullable Route find(Predicate<Route> test) {
        for (Route route : routes) {
            if (!route.link.isAvoided() && test.test(route)) {
                return route;
            }
        }
        return null;
    }

    /** A spare copy scores below any other, so it is chosen only if all are spare. */
    private static double score(Route route, int salt) {
        double draw = ((HashCommon.murmurHash3(route.region << 32 ^ salt) >>> 11) + 0.5) * 0x1p-53;
        return route.share == 0 ? -draw : route.share / -Math.log(draw);
    }
}
