package io.starling.cluster.placement;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says over how many copies a box's queries should be spread. That depends on what they cost on average, and on their
 * bursts: when many queries change at once their thread falls behind, however idle it is in between.
 */
final class Crowds {
    private static final Logger LOG = LoggerFactory.getLogger(Crowds.class);

    /** Of a fair load, so that a thread has time left for other boxes. */
    private static final double LOAD_PER_COPY = 0.75;

    /** The share of a thread that one copy should take in a burst's second, which is fuller at its height. */
    private static final double BURST_PER_COPY = 0.25;

    /** A crowd keeps its copies for about this long after it has last needed them. */
    private static final double MEMORY_SECONDS = 20;

    private final Draft draft;
    private final Costs costs;
    private final Redundancy redundancy;

    Crowds(Draft draft, Costs costs, Redundancy redundancy) {
        this.draft = draft;
        this.costs = costs;
        this.redundancy = redundancy;
    }

    /** Takes whether the budget allows new copies. Without them, the twin still takes half. */
    void review(double seconds, boolean mayLoad) {
        double bearable = Math.max(BURST_PER_COPY, costs.usualBusy());
        for (Tile tile : draft.tiles.values()) {
            Cost cost = tile.cost;
            double remembered = cost.copiesNeeded * Math.exp(-seconds / MEMORY_SECONDS);
            cost.copiesNeeded = Math.max(copiesFor(cost), cost.copiesNeeded < 0 ? found(tile) : remembered);
            boolean bursts = false;
            if (cost.burst > 2 * bearable && isSettled(tile)) {
                cost.copiesNeeded = Math.max(cost.copiesNeeded, cost.burst / bearable);
                bursts = tile.any(copy -> tile.fraction(copy) * cost.burst > 2 * bearable);
            }
            boolean outgrown = cost.indivisible && tile.copies.size() < cost.copiesNeeded && tile.isSteady();
            boolean grew = mayLoad && (bursts || outgrown) && redundancy.reinforce(tile);
            if (bursts || grew) {
                spread(tile);
            }
        }
    }

    /** What its average needs, when rounded up. A copy takes on at least as much as it costs by itself. */
    double copiesFor(Cost cost) {
        double own = cost.ofObjects + cost.ofServing;
        return Math.max(0, cost.ofQueries / Math.max(LOAD_PER_COPY * costs.fairLoad() - own, own) - 0.5);
    }

    /** Queries that have just moved are dear for a moment, and that is no reason to move them again. */
    private static boolean isSettled(Tile tile) {
        return tile.isSteady() && tile.cost.timed && !tile.any(copy -> copy.seconds < Lifecycle.LATE_SECONDS);
    }

    /** A new leader assumes that the copies which it finds were needed. */
    private static int found(Tile tile) {
        return tile.any(copy -> tile.fraction(copy) > 0.5) ? 0 : tile.lasting().size();
    }

    /** Queries that move must be searched anew, so a host that is as short of time gets none. */
    private void spread(Tile tile) {
        LOG.debug(
                "Spreading the queries of region {} over {} copies",
                tile.copies.get(0).id(),
                tile.copies.size());
        for (Copy copy : tile.copies) {
            if (copy.worker != null && copy.stays() && copy.worker.hasTime()) {
                draft.setShare(copy, Copy.WHOLE_SHARE);
            }
        }
    }
}
