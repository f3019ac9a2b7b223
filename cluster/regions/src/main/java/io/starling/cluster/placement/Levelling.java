package io.starling.cluster.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes work from hosts that have long had too much, and to those that have long had too little. */
final class Levelling {
    private static final Logger LOG = LoggerFactory.getLogger(Levelling.class);

    /** Each copy with queries matches every update against them, so a share smaller than this is not worth having. */
    private static final double LEAST_FRACTION = 0.2;

    /** How many times its even part of a crowd a copy may get. */
    private static final double MOST_OVER_EVEN = 1.4;

    /** @param queryPart how much of the box's queries goes */
    private record Step(Copy from, Worker to, @Nullable Copy twin, double queryPart, double gain) {}

    private final Draft draft;
    private final Costs costs;
    private final Siting siting;
    private final Budget budget;

    Levelling(Draft draft, Costs costs, Siting siting, Budget budget) {
        this.draft = draft;
        this.costs = costs;
        this.siting = siting;
        this.budget = budget;
    }

    void level(double seconds) {
        for (Worker worker : draft.workers) {
            if (worker.inReserve) {
                empty(worker);
            } else if (isJudged(worker)) {
                double level = worker.level() / costs.fairLevel();
                worker.heavy.add((level - 1) / costs.tolerance() - 1, seconds);
                worker.light.add(shortfall(worker), seconds);
                if (!isHeavy(worker) && worker.heavy.proven()) {
                    worker.heavy.clear();
                }
                if (!isLight(worker) && worker.light.proven()) {
                    worker.light.clear();
                }
            }
        }
        if (draft.workers.stream().noneMatch(worker -> worker.heavy.proven() || worker.light.proven())) {
            return;
        }
        List<Worker> heaviestFirst = draft.workers.stream()
                .filter(Levelling::isJudged)
                .sorted(Comparator.comparingDouble(worker -> -worker.level()))
                .toList();
        List<Worker> light = heaviestFirst.stream().filter(this::isLight).toList();
        for (Worker giver : heaviestFirst) {
            while (relieve(giver, isHeavy(giver) ? draft.workers : light)) {}
        }
    }

    /** The hosts that are loading regions, or that have far too little and are about to be given more. */
    Set<String> filling() {
        return draft.workers.stream()
                .filter(worker -> worker.takes() && !worker.inReserve)
                .filter(worker -> worker.copies.stream().anyMatch(copy -> copy.builds() || copy.forerunner != null)
                        || (shortfall(worker) >= 1 && !(worker.light.proven() && budget.allowsLoading())))
                .map(Worker::name)
                .collect(Collectors.toSet());
    }

    /** How far the host is below the level at which it counts as light, in tolerances. */
    private double shortfall(Worker worker) {
        return (1 / (1 + 2 * costs.tolerance()) - worker.level() / costs.fairLevel()) / costs.tolerance();
    }

    /** Moves copies off the nodes that are short of memory, those first that hold most for their work. */
    void makeRoom() {
        for (Worker giver : draft.workers) {
            if (siting.hasRoom(giver, 0)) {
                continue;
            }
            List<Copy> bulkiestFirst = giver.copies.stream()
                    .filter(copy -> isFree(copy.tile))
                    .sorted(Comparator.comparingDouble(copy -> -copy.tile.cost.bytes / copy.load))
                    .toList();
            for (Copy copy : bulkiestFirst) {
                Tile tile = copy.tile;
                boolean full = siting.excess(giver, 0) > 0;
                Worker taker = siting.hasRoom(giver, 0) || !budget.allowsLoading()
                        ? null
                        : siting.choose(
                                tile,
                                twinsOf(copy),
                                copy.load,
                                worker -> isJudged(worker)
                                        && (full
                                                ? siting.excess(worker, tile.cost.bytes) == 0
                                                : siting.hasRoom(worker, tile.cost.bytes) && keepsMaps(copy, worker))
                                        && budget.allows(worker));
                if (taker != null) {
                    take(new Step(copy, taker, null, tile.fraction(copy), 0));
                }
            }
        }
    }

    /** Where all hosts of a box lack a road map, moves one of its copies to a host that has it. */
    void followMaps() {
        for (Worker giver : draft.workers) {
            for (Copy copy : giver.host.lackedMaps().isEmpty() ? List.<Copy>of() : giver.copies) {
                Tile tile = copy.tile;
                Set<Long> missing = RoadMaps.missing(giver, twinsOf(copy));
                if (!missing.isEmpty()) {
                    moveToAny(
                            copy,
                            worker -> !worker.host.lackedMaps().containsAll(missing)
                                    && isJudged(worker)
                                    && !tile.failed.contains(worker)
                                    && siting.hasRoom(worker, tile.cost.bytes)
                                    && budget.allows(worker));
                }
            }
        }
    }

    private static boolean keepsMaps(Copy copy, Worker taker) {
        return taker.host.lackedMaps().isEmpty()
                || RoadMaps.areKept(Objects.requireNonNull(copy.worker), taker, twinsOf(copy));
    }

    private void empty(Worker giver) {
        giver.heavy.clear();
        giver.light.clear();
        for (Copy copy : giver.copies) {
            moveToAny(copy, worker -> canLoad(worker, copy.tile));
        }
    }

    private static List<Worker> twinsOf(Copy copy) {
        return Redundancy.holders(copy.tile, other -> other.keeps() && !other.equals(copy));
    }

    /** Gives a box's queries back to one copy, once sharing them has long ceased to help. */
    void gather() {
        double fair = costs.fairLevel();
        for (Worker giver : draft.workers) {
            for (Copy from : giver.copies) {
                Tile tile = from.tile;
                if (from.share() == 0 || tile.copies.size() != 2 || tile.cost.copiesNeeded > 1) {
                    continue;
                }
                Copy to = tile.copies.get(1 - tile.copies.indexOf(from));
                double part = tile.fraction(from);
                if (to.worker != null
                        && to.share() >= from.share()
                        && Math.min(from.seconds, to.seconds) > Budget.HORIZON_SECONDS
                        && to.worker.levelWith(part * tile.cost.ofQueries) < fair
                        && giver.levelWith(tile.cost.ofObjects - from.load) > fair / (1 + costs.tolerance())
                        && isFree(tile)
                        && isJudged(to.worker)
                        && budget.allows(to.worker)) {
                    take(new Step(from, to.worker, to, part, 0));
                }
            }
        }
    }

    /**
     * Spreads the spares of each host's boxes over the other hosts. When it is lost they must start its queries within a
     * fraction of a second, and the one that inherits most decides how long that takes.
     */
    void spreadSpares() {
        for (Worker host : draft.workers) {
            List<Worker> heirs = new ArrayList<>();
            List<Copy> spares = sparesOf(host);
            spares.forEach(spare -> heirs.add(spare.worker));
            for (Copy spare : spares) {
                int inherited = Collections.frequency(heirs, spare.worker);
                Predicate<Worker> takes = worker -> Collections.frequency(heirs, worker) + 1 < inherited
                        && worker.levelWith(spare.load) < costs.fairLevel() * (1 + costs.tolerance())
                        && canLoad(worker, spare.tile);
                Worker taker = inherited > 1 && canSpare(spare) ? moveToAny(spare, takes) : null;
                if (taker != null) {
                    heirs.remove(spare.worker);
                    heirs.add(taker);
                }
            }
        }
    }

    /** A host that restarts has nothing but spares for a while, and should get their queries back. */
    private boolean canSpare(Copy spare) {
        Worker giver = spare.worker;
        return giver != null
                && isJudged(giver)
                && giver.copies.stream().anyMatch(copy -> copy.share() > 0)
                && shortfall(giver) <= 0;
    }

    /** Those that would get all the queries of one of its boxes. */
    private static List<Copy> sparesOf(Worker host) {
        return host.copies.stream()
                .filter(copy -> copy.share() > 0 && copy.successor == null)
                .flatMap(copy -> copy.tile.copies.stream())
                .filter(twin -> twin.share() == 0 && twin.successor == null && twin.worker != null)
                .toList();
    }

    private boolean canLoad(Worker worker, Tile tile) {
        return worker.works() && isJudged(worker) && siting.hasRoom(worker, tile.cost.bytes) && budget.allows(worker);
    }

    /** Returns the best of the hosts that take it, or null if it stays. */
    private @Nullable Worker moveToAny(Copy copy, Predicate<Worker> takes) {
        Tile tile = copy.tile;
        Worker taker = isFree(tile) && budget.allowsLoading()
                ? siting.choose(tile, twinsOf(copy), copy.load, takes.and(worker -> keepsMaps(copy, worker)))
                : null;
        if (taker != null) {
            take(new Step(copy, taker, null, tile.fraction(copy), 0));
        }
        return taker;
    }

    private static boolean isJudged(Worker worker) {
        return worker.takes() && worker.host.report() != null;
    }

    /** The steps go on until the host is well within its bound, so that it does not come back for more. */
    private boolean isHeavy(Worker worker) {
        return worker.heavy.proven() && worker.level() > costs.fairLevel() * (1 + costs.tolerance() / 2);
    }

    private boolean isLight(Worker worker) {
        return worker.light.proven() && worker.level() < costs.fairLevel() / (1 + costs.tolerance() / 2);
    }

    /** Takes the best step from the giver to one of the candidates, and returns false if none is worth it. */
    private boolean relieve(Worker giver, List<Worker> candidates) {
        boolean heavy = isHeavy(giver);
        double highest = giver.level() - costs.fairLevel() * costs.tolerance() * (heavy ? 1 : 2);
        Predicate<Worker> takes = taker -> !taker.inReserve
                && taker.level() < highest
                && (heavy || isLight(taker))
                && isJudged(taker)
                && budget.allows(taker);
        if (candidates.stream().noneMatch(takes)) {
            return false;
        }
        Step best = null;
        for (Copy copy : giver.copies) {
            for (Copy twin : copy.share() > 0 && isFree(copy.tile) ? copy.tile.copies : List.<Copy>of()) {
                if (twin.worker != null && takes.test(twin.worker)) {
                    best = better(best, shift(copy, giver, twin, twin.worker));
                }
            }
        }
        // A move costs every ledger thread a pass over its tables, so it takes a wider gap than a shift does.
        boolean grave = giver.level() > costs.fairLevel() * (1 + 1.5 * costs.tolerance());
        if (best == null && budget.allowsLoading()) {
            for (Copy copy : giver.copies) {
                if (isFree(copy.tile)) {
                    best = better(best, move(copy, giver, grave ? takes : takes.and(this::isLight)));
                }
            }
        }
        if (best != null) {
            take(best);
        }
        return best != null;
    }

    /** A box that has just changed has yet to show its cost, and one about to be divided would move for nothing. */
    private static boolean isFree(Tile tile) {
        return tile.isSteady() && !tile.dividing && !tile.any(copy -> copy.seconds < Lifecycle.NOTICE_SECONDS);
    }

    private static @Nullable Step better(@Nullable Step one, @Nullable Step other) {
        return one == null || (other != null && other.gain > one.gain) ? other : one;
    }

    /** All of the share, or as much as evens the two out if that is clearly better. */
    private @Nullable Step shift(Copy from, Worker giver, Copy to, Worker taker) {
        Cost cost = from.tile.cost;
        double held = from.tile.fraction(from);
        double opened = taker.levelWith(to.share() == 0 ? cost.ofServing : 0);
        double even = (giver.level() - opened) / (1 / giver.speed() + 1 / taker.speed()) / cost.ofQueries;
        Step all = shift(from, giver, to, taker, held);
        Step some = even > LEAST_FRACTION * held && even < (1 - LEAST_FRACTION) * held
                ? shift(from, giver, to, taker, even)
                : null;
        return all == null || (some != null && some.gain > 2 * all.gain) ? some : all;
    }

    private @Nullable Step shift(Copy from, Worker giver, Copy to, Worker taker, double part) {
        Tile tile = from.tile;
        double given = from.load - tile.cost.ofCopy(tile.fraction(from) - part);
        double taken = tile.cost.ofCopy(tile.fraction(to) + part) - to.load;
        double gain = gain(giver, given, taker, taken);
        boolean spread = (tile.fraction(to) + part) * tile.cost.copiesNeeded <= MOST_OVER_EVEN;
        return spread && isWorth(gain, Budget.shiftSeconds(tile.cost, part))
                ? new Step(from, taker, to, part, gain)
                : null;
    }

    private @Nullable Step move(Copy copy, Worker giver, Predicate<Worker> takes) {
        Tile tile = copy.tile;
        double part = tile.fraction(copy);
        double seconds = Budget.seconds(tile.cost, part);
        if (!isWorth(copy.load / giver.speed(), seconds)) {
            return null;
        }
        List<Worker> others = twinsOf(copy);
        Worker taker = siting.choose(
                tile,
                others,
                copy.load,
                worker -> takes.test(worker)
                        && siting.hasRoom(worker, tile.cost.bytes)
                        && keepsMaps(copy, worker)
                        && isWorth(gain(giver, copy.load, worker, copy.load), seconds));
        return taker == null ? null : new Step(copy, taker, null, part, gain(giver, copy.load, taker, copy.load));
    }

    /** How much lower the higher of the two levels would be. */
    private static double gain(Worker giver, double given, Worker taker, double taken) {
        return giver.level() - Math.max(giver.levelWith(-given), taker.levelWith(taken));
    }

    private boolean isWorth(double gain, double seconds) {
        return gain > costs.fairLevel() * costs.tolerance() / 3
                && Budget.paysOff(gain * costs.threadsPerHost(), seconds);
    }

    private void take(Step step) {
        Tile tile = step.from.tile;
        LOG.debug(
                "{} {}% of the queries of region {} to {}, to gain {}% of a fair load",
                step.twin == null ? "Moving a copy with" : "Shifting",
                Math.round(100 * step.queryPart),
                step.from.id(),
                step.to.name(),
                Math.round(100 * step.gain / costs.fairLevel()));
        if (step.twin == null) {
            siting.onAdded(draft.move(step.from, step.to));
            budget.chargeLoading(step.to, tile.cost, step.queryPart);
        } else {
            int share = Math.min(step.from.share(), (int) Math.ceil(step.queryPart * tile.shares()));
            draft.setShare(step.twin, step.twin.share() + share);
            draft.setShare(step.from, step.from.share() - share);
            budget.chargeShift(step.to, tile.cost, step.queryPart);
        }
    }
}
