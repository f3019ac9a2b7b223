package io.starling.cluster.queries.hosts;

import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The serving regions of one box. Any of them gives the same answers. */
public record Twins(Box box, List<Route> routes) {
    private static final long AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /**
     * Where a query belongs: among the healthiest hosts, by share. It is rendezvous hashing, so when a share or a host's
     * health changes, only the queries that must move do.
     */
    public Route choose(int salt) {
        Route best = routes.get(0);
        for (int i = 1; i < routes.size(); i++) {
            Route other = routes.get(i);
            int order = other.link.health.compareTo(best.link.health);
            if (order < 0 || (order == 0 && score(other, salt) > score(best, salt))) {
                best = other;
            }
        }
        return best;
    }

    /** Whether a part should leave this region at once, since its host is failing and another's is healthier. */
    public boolean hasBetterThan(Route route) {
        if (!route.link.health.isFailing()) {
            return false;
        }
        for (Route other : routes) {
            if (other.link.health.compareTo(route.link.health) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Whether every query belongs in this region. */
    public boolean alwaysChooses(Route route) {
        for (Route other : routes) {
            int order = other.link.health.compareTo(route.link.health);
            if (!other.equals(route) && order <= 0 && (order < 0 || other.share > 0 || route.share == 0)) {
                return false;
            }
        }
        return true;
    }

    /** For a query that is answered once: the region itself, or a twin that is known to be a cut or more ahead. */
    public Route quickerThan(Route route, long nowNanos) {
        long overdueNanos = route.link.overdueNanos(nowNanos);
        if (overdueNanos <= AHEAD_NANOS) {
            return route;
        }
        routes.forEach(twin -> twin.link.ask());
        Route quicker = find(
                twin -> twin.link.isAnswering(nowNanos) && overdueNanos - twin.link.lagNanos(nowNanos) > AHEAD_NANOS);
        return quicker == null ? route : quicker;
    }

    /** The first on a healthy host that passes the test. */
    public @Nullable Route find(Predicate<Route> test) {
        for (Route route : routes) {
            if (!route.link.health.isFailing() && test.test(route)) {
                return route;
            }
        }
        return null;
    }

    /** A copy that stands by scores below any other, so it is chosen only if all stand by. */
    private static double score(Route route, int salt) {
        double draw = ((HashCommon.murmurHash3(route.region << 32 ^ salt) >>> 11) + 0.5) * 0x1p-53;
        return route.share == 0 ? -draw : route.share / -Math.log(draw);
    }
}
