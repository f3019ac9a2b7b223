package io.starling.cluster.placement;

import io.starling.cluster.wire.RegionRecord;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The reconciler. Each round compares the regions with what the hosts and their loads call for, and takes a few steps.
 *
 * <p>All that it remembers is measurements and timers, so a new leader makes a new one.
 */
public final class Placement {
    private final Draft draft = new Draft();
    private final Reserve reserve = new Reserve(draft);
    private final Costs costs = new Costs(draft, reserve);
    private final Budget budget;
    private final Lifecycle lifecycle = new Lifecycle(draft);
    private final Siting siting = new Siting(draft);
    private final Redundancy redundancy;
    private final Crowds crowds;
    private final Redrawing redrawing;
    private final Levelling levelling;
    private long plannedNanos;
    private boolean twins = true;
    private Lateness lateness = Lateness.NONE;

    public Placement(long nowNanos) {
        plannedNanos = nowNanos;
        budget = new Budget(nowNanos);
        redundancy = new Redundancy(draft, siting, budget);
        crowds = new Crowds(draft, costs, redundancy);
        redrawing = new Redrawing(draft, costs, crowds, redundancy, budget);
        levelling = new Levelling(draft, costs, siting, budget);
    }

    /**
     * Call it a few times a second, and soon after a member has gone. The last round's edits must have been applied
     * by then, or be void.
     *
     * @param lastRegion the highest id that a region has ever had
     * @param hosts every member that can own regions, in a steady order
     * @param ledgerThreads how many threads share the work of sending a new region its objects
     */
    public Round plan(
            Collection<RegionRecord> regions, long lastRegion, List<Host> hosts, int ledgerThreads, long nowNanos) {
        // After a gap, the latest reports say nothing of the time between.
        double seconds = Math.min(1, (nowNanos - plannedNanos) / 1e9);
        plannedNanos = nowNanos;
        draft.begin(regions, lastRegion, hosts, nowNanos);
        boolean whole = true;
        Set<String> filling = Set.of();
        if (!hosts.isEmpty()) {
            lifecycle.advance(seconds);
            costs.measure(seconds);
            siting.survey(twins);
            budget.begin(ledgerThreads, costs.objects(), draft.tiles.size(), nowNanos);
            if (!twins) {
                redundancy.shedTwins();
            }
            redrawing.divideUnfit();
            redundancy.fillHoles();
            whole = redundancy.restore();
            boolean mayLoad = whole && lateness != Lateness.MOST_HOSTS && budget.allowsHotSpot(draft.workers);
            redrawing.divide(seconds, mayLoad);
            crowds.review(seconds, mayLoad);
            redundancy.trim();
            if (whole) {
                levelling.makeRoom();
                levelling.followMaps();
            }
            if (whole && lateness == Lateness.NONE) {
                levelling.level(seconds);
                filling = levelling.filling();
                levelling.gather();
                levelling.spreadSpares();
                redrawing.join(seconds);
            }
            redrawing.askForSamples();
            budget.end();
            draft.check();
        }
        return new Round(
                draft.edits(),
                lifecycle.hasHoles(),
                !whole || redundancy.isRestoring(),
                filling,
                redundancy.problems(),
                redundancy.undrained());
    }

    /** It holds from the next round on. */
    public void onLateness(Lateness now) {
        lateness = now;
    }

    /** Whether the hosts have the memory for a second region of each box. It holds from the next round on. */
    public void allowTwins(boolean allowed) {
        twins = allowed;
    }
}
