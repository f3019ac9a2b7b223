package io.starling.cluster.queries.plans;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.cuts.Strain;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Twins;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Sets aside the plans that cannot be afforded, so that they cost nothing and go stale alone, and brings each back when
 * the thread that it troubled has time for it.
 */
final class Resting {
    private static final long LEAST_RELAPSE_NANOS = MILLISECONDS.toNanos(250);
    private static final long MOST_REST_NANOS = MILLISECONDS.toNanos(8000);

    /** Trouble this soon after a return doubles the rest. */
    private static final long RELAPSE_NANOS = MILLISECONDS.toNanos(3000);

    /** So long after its rest could have ended, a plan makes do with less spare time. */
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(2000);

    /** After so long even one that has relapsed makes do with any. */
    private static final long LONG_OVERDUE_NANOS = 2 * MOST_REST_NANOS;

    /** Even the dearest query gets its tries. */
    private static final double MOST_AWAITED_LOAD = 0.3;

    private static final int REVIEWS_PER_TURN = 3000;

    /** So many tries in vain end a turn, so that plans which must go on resting cost next to nothing. */
    private static final int FAILURES_PER_TURN = 100;

    enum Cause {
        HOST_TIME("%s is short of time, and this is among its dearest queries."),
        HOST_MEMORY("%s has no memory for more queries."),
        HOST_MAP("%s does not have the map yet."),
        HOST_LATE("%s is too far behind."),
        GATEWAY_MEMORY("The gateway has no memory for the parts of this query."),
        GATEWAY_TIME("The gateway is short of time, and this is among its dearest queries.");

        private final String words;

        Cause(String words) {
            this.words = words;
        }
    }

    /** Why a plan last had to give way. */
    static final class Trouble {
        private final Cause cause;

        /** Null for a plan that had no parts. */
        private final @Nullable Route route;

        private final double load;
        final double measuredLoad;
        private final long restNanos;

        /** When its rest may end, and then when it did. */
        private long endNanos;

        private Trouble(Cause cause, @Nullable Route route, double load, long restNanos, long nowNanos) {
            this.cause = cause;
            this.route = route;
            this.load = Math.min(load, MOST_AWAITED_LOAD);
            measuredLoad = load;
            this.restNanos = restNanos;
            endNanos = nowNanos + restNanos;
        }

        /** The share of a host's thread that it waits for. */
        double load() {
            return cause == Cause.HOST_TIME ? load : 0;
        }

        boolean isLackOfRoom() {
            return cause == Cause.GATEWAY_MEMORY;
        }

        private Strain.Fill fill(long nowNanos) {
            if (nowNanos - endNanos >= Math.max(2 * OVERDUE_NANOS, halvingNanos())) {
                return Strain.Fill.FULL;
            }
            return nowNanos - endNanos >= OVERDUE_NANOS ? Strain.Fill.TIGHT : Strain.Fill.AMPLE;
        }

        private double presumedLoad(long nowNanos) {
            return Math.scalb(load, (int) Math.min(0, (endNanos - nowNanos) / halvingNanos()));
        }

        /** Its load was measured in a burst, and counts for less and less. Only a relapse shows that it was the plan's own. */
        private long halvingNanos() {
            return restNanos == 0 ? OVERDUE_NANOS : LONG_OVERDUE_NANOS;
        }

        String describe() {
            return route == null ? cause.words : cause.words.replace("%s", "Region " + route.link);
        }
    }

    private final Hosts hosts;
    private final Placer placer;
    private final Publisher publisher;
    private final ObjectLinkedOpenHashSet<Plan> plans = new ObjectLinkedOpenHashSet<>();

    Resting(Hosts hosts, Placer placer, Publisher publisher) {
        this.hosts = hosts;
        this.placer = placer;
        this.publisher = publisher;
    }

    int size() {
        return plans.size();
    }

    /** Takes a part out of its region. The first time, a twin with time to spare may have it at once. */
    void giveWay(int part, Cause cause, double load, long nowNanos) {
        Plan plan = placer.table.plan(part);
        Route route = placer.table.route(part);
        if (!publisher.interrupt(plan, Upset.RESTED)) {
            return;
        }
        placer.parts.end(part);
        if (cause == Cause.HOST_MAP && goesToTwinWithMap(plan, route, nowNanos)) {
            return;
        }
        Trouble trouble = noteTrouble(plan, cause, route, load, nowNanos);
        Twins twins = hosts.map().twinsOf(route.box);
        if (twins != null && trouble.restNanos == 0 && (cause == Cause.HOST_TIME || cause == Cause.HOST_MEMORY)) {
            Route twin = plan.among(twins, nowNanos)
                    .find(other ->
                            !other.equals(route) && other.link.takeTime(trouble.load, Strain.Fill.AMPLE, nowNanos));
            if (twin != null) {
                publisher.relocate(plan, twin, Upset.RESTED);
                return;
            }
        }
        rest(plan, trouble);
    }

    /** Takes a plan out of its mirror, for which the gateway has no time. */
    void setGuestAside(Plan guest, double load, long nowNanos) {
        if (publisher.interrupt(guest, Upset.RESTED)) {
            rest(guest, noteTrouble(guest, Cause.GATEWAY_TIME, null, load, nowNanos));
        }
    }

    /** Takes a nearest plan that is waiting to be placed. It comes back to its own box, since it may by then need no more. */
    void setAsideForMemory(Plan plan, long nowNanos) {
        Reach.forget(plan);
        rest(plan, noteTrouble(plan, Cause.GATEWAY_MEMORY, null, 0, nowNanos));
    }

    /** @param load the share of the gateway's thread that is taken */
    void review(double load, long nowNanos) {
        double given = 0;
        int failures = 0;
        for (int turns = Math.min(plans.size(), REVIEWS_PER_TURN);
                turns > 0 && failures < FAILURES_PER_TURN && placer.queue.hasBudget();
                turns--) {
            Plan plan = plans.removeFirst();
            Trouble trouble = plan.trouble;
            if (plan.state() != Plan.State.RESTING || trouble == null) {
                continue;
            }
            boolean own = trouble.cause == Cause.GATEWAY_TIME;
            double spare = trouble.fill(nowNanos).spareAt(load);
            boolean due = nowNanos - trouble.endNanos >= 0
                    && (!own || (trouble.presumedLoad(nowNanos) < spare && given < spare / 4));
            Route route = due ? wayBack(plan, trouble, nowNanos) : null;
            if (route != null) {
                given += own ? trouble.load : 0;
                trouble.endNanos = nowNanos;
                publisher.relocate(plan, route, Upset.RESTED);
            } else {
                failures += due ? 1 : 0;
                plans.add(plan);
            }
        }
    }

    private static Trouble noteTrouble(Plan plan, Cause cause, @Nullable Route route, double load, long nowNanos) {
        Trouble last = plan.trouble;
        long restNanos = last != null && nowNanos - last.endNanos < RELAPSE_NANOS
                ? Math.min(MOST_REST_NANOS, Math.max(LEAST_RELAPSE_NANOS, 2 * last.restNanos))
                : 0;
        plan.trouble = new Trouble(cause, route, load, restNanos, nowNanos);
        return plan.trouble;
    }

    /** A host that is new lacks the map for all its parts, so this is no relapse. A late twin is better than none. */
    private boolean goesToTwinWithMap(Plan plan, Route route, long nowNanos) {
        route.link.lackedMaps.onRefusal(plan.search.map, nowNanos);
        Twins twins = hosts.map().twinsOf(route.box);
        Twins left = twins == null
                ? null
                : twins.only(other -> !other.link.lackedMaps.certainlyInclude(plan.search.map, nowNanos));
        if (left != null) {
            publisher.relocate(plan, plan.among(left, nowNanos).choose(plan.salt, nowNanos), Upset.RESTED);
        }
        return left != null;
    }

    private void rest(Plan plan, Trouble trouble) {
        placer.clear(plan, plan.once ? Plan.State.IDLE : Plan.State.RESTING);
        plan.onResting(trouble.describe());
        if (!plan.once) {
            plans.add(plan);
        }
    }

    /**
     * Returns null unless each of its boxes has a host that keeps up, and one with time where it was too dear. Else it
     * returns that one's region, or any of them.
     */
    private @Nullable Route wayBack(Plan plan, Trouble trouble, long nowNanos) {
        Route way = null;
        boolean open = true;
        Strain.Fill fill = trouble.fill(nowNanos);
        double load = trouble.presumedLoad(nowNanos);
        for (Twins all : hosts.map().tile(plan.boxesNeeded())) {
            Twins twins = plan.among(all, nowNanos);
            Route route = twins.choose(plan.salt, nowNanos);
            boolean troubled = trouble.cause == Cause.HOST_TIME
                    && trouble.route != null
                    && twins.box().overlaps(trouble.route.box);
            if (troubled && !route.link.takeTime(load, fill, nowNanos)) {
                route = twins.find(twin -> twin.link.takeTime(load, fill, nowNanos));
            }
            open &= route != null && route.link.isAtEase(nowNanos);
            way = way == null || troubled ? route : way;
        }
        return open ? way : null;
    }
}
