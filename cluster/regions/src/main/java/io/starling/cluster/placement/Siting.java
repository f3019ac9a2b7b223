package io.starling.cluster.placement;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Says how far apart the copies of a box must be, and finds the best host for another. */
final class Siting {
    /** If one zone or machine has more of the capacity, the rest could not carry a copy of everything. */
    private static final double MOST_IN_ONE_PLACE = 0.81;

    /** More than any level. */
    private static final double LAST_RESORT = 1e6;

    /** Worse than to wake a host in reserve. */
    private static final double WITHOUT_MAP = 0.75 * LAST_RESORT;

    private static final double ANY_ROOM_BYTES = 1e13;

    private final Draft draft;
    private final Separation nodes;
    private final Separation machines;
    private final Separation zones;
    private boolean byNode;
    private boolean byMachine;
    private boolean byZone;

    /** By host, the cost of the boxes that it has in common with some other host. */
    private double[] inCommon = {};

    private double[] roomBytes = {};
    private double[] largestBytes = {};
    private boolean[] stuck = {};

    Siting(Draft draft) {
        this.draft = draft;
        nodes = new Separation(draft, worker -> worker.number, 1);
        machines = new Separation(draft, worker -> worker.machine, MOST_IN_ONE_PLACE);
        zones = new Separation(draft, worker -> worker.zone, MOST_IN_ONE_PLACE);
    }

    void survey(boolean twins) {
        int hosts = draft.workers.size();
        byNode = nodes.review() && twins;
        byMachine = machines.review();
        byZone = zones.review();
        inCommon = new double[hosts];
        roomBytes = new double[hosts];
        largestBytes = new double[hosts];
        draft.workers.forEach(worker -> roomBytes[worker.number] = (double) worker.host.roomBytes());
        stuck = new boolean[hosts];
        for (Worker worker : draft.workers) {
            stuck[worker.number] = !worker.hasTime();
            for (Copy copy : worker.copies) {
                stuck[worker.number] |= copy.builds() && !copy.isReady() && copy.seconds > Lifecycle.LATE_SECONDS;
                if (copy.successor == null && !copy.tile.outgoing) {
                    hold(worker, copy.tile.cost.bytes);
                }
            }
        }
    }

    /**
     * Whether it would be within its memory with a copy of this size more, once those that load there are full and those
     * that leave are gone. It needs room for its largest twice, since a box is built anew before the old one is dropped.
     */
    boolean hasRoom(Worker worker, double bytes) {
        return lackingBytes(worker, bytes) <= 0;
    }

    /** How far past full it would then be, in margins. Where no host has room, this keeps the small ones alive. */
    double excess(Worker worker, double bytes) {
        long marginBytes = worker.host.marginBytes();
        return marginBytes == 0 ? 0 : Math.max(0, lackingBytes(worker, bytes) / (double) marginBytes - 1);
    }

    private double lackingBytes(Worker worker, double bytes) {
        return bytes + Math.max(bytes, largestBytes[worker.number]) - roomBytes[worker.number];
    }

    void onAdded(Copy copy) {
        if (copy.worker != null) {
            hold(copy.worker, copy.tile.cost.bytes);
        }
        if (copy.forerunner != null && copy.forerunner.worker != null) {
            roomBytes[copy.forerunner.worker.number] += copy.tile.cost.bytes;
        }
    }

    /** Whether twins are nearer, or fewer, than they would be with more memory on the smaller hosts. */
    boolean lacksMemory() {
        return nodes.lacksMemory() || machines.lacksMemory() || zones.lacksMemory();
    }

    int leastCopies() {
        return byNode ? 2 : 1;
    }

    /** Whether hosts with a copy each would outlive the loss of any one node, machine or zone, as far as can be. */
    boolean areSafe(List<Worker> holders) {
        for (Worker holder : holders) {
            if (!byNode || isApartFromAny(holder, holders)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the best host for one more copy, or null if there is none.
     *
     * @param others the hosts of the copies that it would join
     * @param load what the copy would add to its host
     */
    @Nullable
    Worker choose(Tile tile, List<Worker> others, double load, Predicate<Worker> allowed) {
        boolean apart = !others.isEmpty() && !areSafe(others);
        tallyCommonBoxes(others);
        Worker best = null;
        double bestScore = Double.POSITIVE_INFINITY;
        for (Worker worker : draft.workers) {
            // It is how full the host would be if the box's other host were lost.
            double level = worker.levelWith(load + 2 * inCommon[worker.number]);
            // A box for which memory was short goes where there is most.
            double score =
                    (tile.cost.overflow.isRecent() ? -Math.min(1, roomBytes[worker.number] / ANY_ROOM_BYTES) : level)
                            + (stuck[worker.number] || tile.failed.contains(worker) || !hasRoom(worker, tile.cost.bytes)
                                    ? LAST_RESORT
                                    : 0);
            score += LAST_RESORT * excess(worker, tile.cost.bytes) + (worker.inReserve ? LAST_RESORT / 2 : 0);
            boolean isLast = others.size() + 1 >= leastCopies();
            score += isLast && !RoadMaps.missing(worker, others).isEmpty() ? WITHOUT_MAP : 0;
            if (score < bestScore
                    && allowed.test(worker)
                    && (!apart || isApartFromAny(worker, others))
                    && hasThreadFor(tile, worker)) {
                best = worker;
                bestScore = score;
            }
        }
        return best;
    }

    private void hold(Worker worker, double bytes) {
        roomBytes[worker.number] -= bytes;
        largestBytes[worker.number] = Math.max(largestBytes[worker.number], bytes);
    }

    /** A crowd's copies may share a host, as far as it can run them at once. */
    private static boolean hasThreadFor(Tile tile, Worker worker) {
        int held = 0;
        for (Copy copy : tile.copies) {
            held += worker.equals(copy.worker) && !Lifecycle.hasFailed(copy) ? 1 : 0;
        }
        return held < worker.host.threads();
    }

    private boolean isApartFromAny(Worker worker, List<Worker> others) {
        for (Worker other : others) {
            if (!worker.equals(other)
                    && (!byMachine || worker.machine != other.machine)
                    && (!byZone || worker.zone != other.zone)) {
                return true;
            }
        }
        return false;
    }

    private void tallyCommonBoxes(List<Worker> others) {
        Arrays.fill(inCommon, 0);
        if (others.size() != 1) {
            return;
        }
        Worker twin = others.get(0);
        for (Copy own : twin.copies) {
            double cost = own.tile.cost.size() / own.tile.copies.size();
            for (Copy copy : own.tile.copies) {
                if (copy.worker != null && copy.successor == null && !copy.worker.equals(twin)) {
                    inCommon[copy.worker.number] += cost;
                }
            }
        }
    }
}
