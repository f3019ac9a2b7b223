package io.starling.cluster.queries.plans;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Twins;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes parts where they belong, a few at a time: off retiring regions, to new shares, and back to a host that is well
 * again. A part goes only to a host that is known to keep up, so its query misses one snapshot at most.
 */
final class Migration {
    /** Several cuts, so that a stream which waits for all its queries finds some at which none is moving. */
    private static final long TURN_NANOS = MILLISECONDS.toNanos(90);

    private static final long RETRY_NANOS = MILLISECONDS.toNanos(180);
    private static final int LEAST_PARTS_PER_TURN = 12;
    private static final int TURNS_TO_MOVE_ALL = 100;
    private static final long KEEPING_UP_NANOS = MILLISECONDS.toNanos(60);

    private final Hosts hosts;
    private final PartTable table;
    private final Publisher publisher;
    private int slot;
    private boolean wantsPass;
    private long dueNanos;

    Migration(Hosts hosts, PartTable table, Publisher publisher, long nowNanos) {
        this.hosts = hosts;
        this.table = table;
        this.publisher = publisher;
        dueNanos = nowNanos;
    }

    /** A change during a pass over the parts needs a whole one after it. */
    void onMapChanged() {
        wantsPass = true;
    }

    void onCut(long nowNanos) {
        if ((slot == 0 && !wantsPass) || nowNanos - dueNanos < 0) {
            return;
        }
        wantsPass &= slot != 0;
        Set<Route> settled = new HashSet<>();
        for (Twins twins : hosts.map().all()) {
            twins.routes().stream().filter(twins::alwaysChooses).forEach(settled::add);
        }
        int left = Math.max(LEAST_PARTS_PER_TURN, table.slots() / TURNS_TO_MOVE_ALL);
        boolean moved = false;
        for (; slot < table.slots() && left > 0; slot++) {
            Part part = table.at(slot, route -> !settled.contains(route));
            if (part != null && !part.plan.once && !isAtHome(part)) {
                int parts = move(part.plan, nowNanos);
                wantsPass |= parts == 0;
                moved |= parts > 0;
                left -= Math.max(1, parts);
            }
        }
        slot = slot < table.slots() ? slot : 0;
        dueNanos = nowNanos + (moved || slot != 0 ? TURN_NANOS : RETRY_NANOS);
    }

    private boolean isAtHome(Part part) {
        Twins twins = hosts.map().twinsOf(part.route.box);
        return twins != null && twins.choose(part.plan.salt).equals(part.route);
    }

    /** Returns how many parts it takes elsewhere, or 0 if it must wait. */
    private int move(Plan plan, long nowNanos) {
        if (plan.state != Plan.State.LIVE) {
            return 0;
        }
        HostLink from = plan.lastPart().route.link;
        List<Route> present = Arrays.stream(plan.parts).map(part -> part.route).toList();
        List<Route> homes = new ArrayList<>();
        long exactAt = plan.exactBefore(Long.MAX_VALUE);
        List<Twins> boxes = hosts.map().tile(plan.search.footprint, plan.nextReachMeters());
        boolean ready = !boxes.isEmpty();
        for (Twins twins : boxes) {
            Route home = twins.choose(plan.salt);
            if (!present.contains(home)) {
                homes.add(home);
                ready &= canTakeOver(home, from, exactAt, nowNanos);
            }
        }
        Resting.Trouble trouble = plan.trouble;
        if (ready && trouble != null && present.stream().allMatch(Route::isServing)) {
            ready = homes.stream().allMatch(home -> home.link.takeTime(trouble.load(), nowNanos));
        }
        if (!ready) {
            return 0;
        }
        plan.wanted = homes;
        publisher.interrupt(plan);
        return Math.max(1, homes.size());
    }

    /** An area goes on from the snapshot that its reader holds, so the region must have settled that very one. */
    private static boolean canTakeOver(Route home, HostLink from, long exactAt, long nowNanos) {
        HostLink link = home.link;
        link.ask();
        long aheadNanos = from.lagNanos(nowNanos) - link.lagNanos(nowNanos);
        boolean hasSnapshot =
                exactAt >= home.readyBy && (link.reported.has(exactAt) || link.reported.newest() < exactAt);
        return link.isAnswering(nowNanos)
                && aheadNanos > -KEEPING_UP_NANOS
                && (hasSnapshot || !from.isAnswering(nowNanos));
    }
}
