package io.starling.cluster.queries.plans;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.cuts.Strain;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Twins;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes parts where they belong. Each goes only to a host that has room for it just then, so that the hosts set the
 * pace, and a late one is given nothing.
 *
 * <p>Parts on a host that is avoided are <em>rescued</em> as fast as its twins start them, and only for as long as those
 * outrun it. All other moves can wait, and go at one slow pace: off retiring regions, to new shares, back to a host that is
 * well again, and to a narrower reach.
 */
final class Migration {
    /** Several cuts, so that a stream which waits for all its queries finds some at which none is moving. */
    private static final long TURN_NANOS = MILLISECONDS.toNanos(90);

    private static final int LEAST_PARTS_PER_TURN = 12;
    private static final int TURNS_TO_MOVE_ALL = 100;

    private static final int LOOKS_PER_MOVE = 5;

    private final Env env;
    private final Hosts hosts;
    private final Placer placer;
    private final PartTable table;
    private int rescueSlot;
    private int slot;
    private boolean wantsPass;
    private int budget;
    private long dueNanos;

    Migration(Env env, Hosts hosts, Placer placer) {
        this.env = env;
        this.hosts = hosts;
        this.placer = placer;
        table = placer.table;
        dueNanos = env.nanos();
    }

    /** A change during a pass over the parts needs a whole one after it. */
    void onMapChanged() {
        wantsPass = true;
    }

    void onCut(Publisher publisher) {
        long now = env.nanos();
        List<Route> fleeing = hosts.routesToFlee(now);
        if (!fleeing.isEmpty()) {
            fleeing.forEach(route -> route.fleeing = true);
            rescue(publisher, now);
            fleeing.forEach(route -> route.fleeing = false);
        }
        if (now - dueNanos >= 0) {
            dueNanos = now + TURN_NANOS;
            budget = Math.min(0, budget) + Math.max(LEAST_PARTS_PER_TURN, table.slots() / TURNS_TO_MOVE_ALL);
            if (slot != 0 || wantsPass) {
                bringHome(publisher, now);
            }
        }
    }

    /** Whether there is time to give the plan a narrower reach. If so, it is counted as taken. */
    boolean mayNarrow(Plan plan) {
        boolean may = budget > 0 && placer.snapshots.lastHost(plan).isAtEase(env.nanos());
        budget -= may ? plan.parts : 0;
        return may;
    }

    /** A mirror's source goes first, since many queries wait for it. */
    private void rescue(Publisher publisher, long nowNanos) {
        for (Mirror mirror : placer.mirrors.all) {
            for (int part : table.partsOf(mirror.source)) {
                rescue(part, publisher, nowNanos);
            }
        }
        for (int looks = table.slots(); looks > 0 && placer.queue.hasBudget(); looks--) {
            rescueSlot = rescueSlot + 1 < table.slots() ? rescueSlot + 1 : 0;
            rescue(rescueSlot, publisher, nowNanos);
        }
    }

    /** Takes any slot of the table. */
    private void rescue(int part, Publisher publisher, long nowNanos) {
        Route route = table.routeAt(part);
        if (route == null || !route.fleeing) {
            return;
        }
        Plan plan = table.plan(part);
        Route refuge = homeOf(plan, route, nowNanos);
        if (plan.search.byRoad && route.isServing() && route.equals(refuge)) {
            // Its twins may lack the map, and yet take the other parts.
            return;
        }
        route.fleeing = !route.isServing()
                || (refuge != null && refuge.link.hasRoom() && refuge.link.delay.outruns(route.link.delay, nowNanos));
        if (route.fleeing && (plan.isPlaced() || !plan.queuedToPlace)) {
            move(plan, refuge, Upset.RESCUED, publisher);
        }
    }

    private void bringHome(Publisher publisher, long nowNanos) {
        wantsPass &= slot != 0;
        Set<Route> settled = new HashSet<>();
        for (Twins twins : hosts.map().all()) {
            twins.routes().stream()
                    .filter(route -> isSettled(twins, route, nowNanos))
                    .forEach(settled::add);
        }
        if (settled.stream().mapToInt(route -> route.parts).sum() == table.size()) {
            slot = 0;
            return;
        }
        for (int looks = 0, most = LOOKS_PER_MOVE * budget;
                slot < table.slots() && budget > 0 && placer.queue.hasBudget() && looks < most;
                slot++) {
            Route route = table.routeAt(slot);
            if (route == null || settled.contains(route) || table.plan(slot).once) {
                continue;
            }
            Plan plan = table.plan(slot);
            Route home = homeOf(plan, route, nowNanos);
            looks++;
            if (route.equals(home)) {
                continue;
            }
            if (plan.isLive() && canLeave(plan, route, home, nowNanos)) {
                budget -= move(plan, home, Upset.MOVED, publisher);
            } else {
                wantsPass = true;
                looks += LOOKS_PER_MOVE;
            }
        }
        slot = slot < table.slots() ? slot : 0;
    }

    /** Whether its parts need no look in this pass: they belong there, are being rescued, or have no way home yet. */
    private boolean isSettled(Twins twins, Route route, long nowNanos) {
        if (twins.alwaysChooses(route) || route.link.isAvoided()) {
            return true;
        }
        boolean barred = hosts.isClusterLate()
                || twins.find(twin -> !twin.equals(route) && twin.link.isTrusted(nowNanos)) == null;
        wantsPass |= barred;
        return barred;
    }

    /** Null if the map no longer has the box. */
    private @Nullable Route homeOf(Plan plan, Route route, long nowNanos) {
        Twins twins = hosts.map().twinsOf(route.box);
        return twins == null ? null : plan.among(twins, nowNanos).choose(plan.salt, nowNanos);
    }

    private boolean canLeave(Plan plan, Route route, @Nullable Route home, long nowNanos) {
        if (home != null && route.isServing()) {
            double load = plan.trouble == null ? 0 : plan.trouble.load();
            // Under a hard load no host has ample time. Parts that waited for it would keep both twins matching.
            boolean settlesForLess = load == 0 && !route.link.hasAmpleTime();
            return home.link.isTrusted(nowNanos)
                    && canTakeOver(plan, route, home, nowNanos)
                    && home.link.takeTime(load, settlesForLess ? Strain.Fill.TIGHT : Strain.Fill.AMPLE, nowNanos);
        }
        List<Twins> boxes = hosts.map().tile(plan.boxesNeeded());
        boolean ready = !boxes.isEmpty();
        for (Twins twins : boxes) {
            if (twins.box().overlaps(route.box)) {
                ready &= canTakeOver(plan, route, plan.among(twins, nowNanos).choose(plan.salt, nowNanos), nowNanos);
            }
        }
        return ready;
    }

    /** An area goes on from the snapshot that its reader holds, so the region must have settled that very one. */
    private boolean canTakeOver(Plan plan, Route from, Route home, long nowNanos) {
        HostLink link = home.link;
        link.ask();
        long exactAt = placer.snapshots.exactBefore(plan, Long.MAX_VALUE);
        boolean hasSnapshot =
                exactAt >= home.readyBy && (link.reported.has(exactAt) || link.reported.newest() < exactAt);
        return link.hasRoom()
                && link.delay.lateNanos(nowNanos) <= from.link.delay.lateNanos(nowNanos)
                && (hasSnapshot || link.delay.outruns(from.link.delay, nowNanos));
    }

    /** Returns about how much work it was. */
    private static int move(Plan plan, @Nullable Route to, Upset upset, Publisher publisher) {
        publisher.relocate(plan, to, upset);
        return 1 + plan.parts / 4;
    }
}
