package io.starling.cluster.placement;

import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps every box on enough hosts that are far enough apart, and on no more. */
final class Redundancy {
    private static final Logger LOG = LoggerFactory.getLogger(Redundancy.class);

    /** For a place with no copy, any host is better than none. */
    private static final List<Predicate<Worker>> RESORTS =
            List.of(Worker::takes, worker -> !worker.host.silent(), worker -> true);

    /** A crowd may keep this many times the copies that it needs. */
    private static final double SPARE_COPIES = 1.4;

    private final Draft draft;
    private final Siting siting;
    private final Budget budget;

    Redundancy(Draft draft, Siting siting, Budget budget) {
        this.draft = draft;
        this.siting = siting;
        this.budget = budget;
    }

    /** Gives copies at once to the boxes that have none, which include those that this round has drawn. */
    void fillHoles() {
        if (draft.tiles.isEmpty()) {
            draft.addTile(Box.GLOBE, "", new Cost());
        }
        List<Tile> holes = draft.tiles.values().stream()
                .filter(tile -> !tile.any(copy -> !Lifecycle.hasFailed(copy)) && !waits(tile))
                .sorted(Comparator.comparingDouble(tile -> -tile.cost.ofCopy(1)))
                .toList();
        long lost = holes.stream().filter(tile -> !tile.copies.isEmpty()).count();
        if (lost > 0) {
            LOG.warn("Rebuilding {} boxes that have no copy left", lost);
        }
        for (Tile tile : holes) {
            List.copyOf(tile.copies).forEach(draft::end);
            for (int i = 0; tile.copies.isEmpty(); i++) {
                add(tile, Copy.WHOLE_SHARE, RESORTS.get(i), false);
            }
            reinforce(tile);
        }
        // The spare copies are the small ones, and even out what the others have left.
        // They go host by host, so that the last still finds others with which it has nothing in common.
        for (Tile tile : holes.stream()
                .sorted(Comparator.comparingInt(Redundancy::firstHost))
                .toList()) {
            if (!isSafe(tile) && !tile.fitsNoHost()) {
                add(tile, 0, Worker::takes, false);
            }
        }
    }

    /** Its last record stays meanwhile. The gateways know nothing of one that never served. */
    private static boolean waits(Tile hole) {
        return hole.cost.overflow.rests() && hole.any(copy -> copy.isUnfit() && copy.builds() && copy.stays());
    }

    /** Ends the twins that are still loading. {@link #trim} would wait until they had filled their hosts. */
    void shedTwins() {
        for (Tile tile : draft.tiles.values()) {
            for (Copy copy : List.copyOf(tile.copies)) {
                if (copy.builds()
                        && copy.share() == 0
                        && copy.forerunner == null
                        && tile.any(other -> other.share() > 0 && other.stays() && !Lifecycle.hasFailed(other))) {
                    draft.end(copy);
                }
            }
        }
    }

    /** Adds copies where a loss or a drain has left too few. Returns false if some wait for the budget. */
    boolean restore() {
        List<Tile> wanting = draft.tiles.values().stream()
                .filter(tile -> !isSafe(tile) || !tile.any(Copy::stays))
                .filter(tile -> !tile.fitsNoHost() && !tile.cost.overflow.rests())
                .sorted(Comparator.comparingInt(tile -> tile.lasting().size()))
                .toList();
        boolean whole = true;
        for (Tile tile : wanting) {
            if (!budget.allowsLoading()) {
                return !draft.workers.stream().anyMatch(Worker::takes);
            }
            whole &= add(tile, 0, Worker::takes, true) || !canAdd(tile);
        }
        return whole;
    }

    /** Gives a crowd's queries as many copies as they need and hosts have room for, and returns whether that added any. */
    boolean reinforce(Tile tile) {
        int before = tile.copies.size();
        Predicate<Worker> hasRoom = worker -> worker.takes() && siting.hasRoom(worker, tile.cost.bytes);
        while (tile.copies.size() < tile.cost.copiesNeeded
                && !tile.cost.overflow.rests()
                && add(tile, Copy.WHOLE_SHARE, hasRoom, false)) {}
        return tile.copies.size() > before;
    }

    /** Retires the copies that a box can do without. */
    void trim() {
        for (Tile tile : draft.tiles.values()) {
            double needed = Math.max(siting.leastCopies(), Math.ceil(SPARE_COPIES * tile.cost.copiesNeeded));
            if ((tile.copies.size() > needed || tile.any(copy -> !copy.keeps())) && tile.isSteady()) {
                tile.copies.stream()
                        .filter(copy -> (tile.copies.size() > needed || !copy.keeps()) && isSafeWithout(copy))
                        .filter(copy -> !hasTheOnlyMap(copy))
                        .min(Comparator.comparing(Copy::stays)
                                .thenComparing(copy -> copy.share() > 0)
                                .thenComparingDouble(copy ->
                                        -Objects.requireNonNull(copy.worker).level()))
                        .ifPresent(copy -> retire(tile, copy));
            }
        }
    }

    /** Whether a copy is loading for a box that is not safe without it. */
    boolean isRestoring() {
        return draft.tiles.values().stream()
                .anyMatch(tile -> tile.redraws == null
                        && tile.any(copy -> copy.builds() && !Lifecycle.hasFailed(copy))
                        && !siting.areSafe(holders(tile, Copy::serves)));
    }

    List<String> problems() {
        int unserved = 0;
        int unfit = 0;
        int exposed = 0;
        for (Tile tile : draft.allTiles()) {
            if (tile.redraws == null && !tile.isServed()) {
                unserved++;
                unfit += tile.fitsNoHost() ? 1 : 0;
            } else if (tile.redraws == null && !siting.areSafe(holders(tile, Copy::serves))) {
                exposed++;
            }
        }
        List<String> problems = new ArrayList<>();
        if (unserved > 0) {
            problems.add(unserved + " boxes of the map have no serving region.");
        }
        if (unfit > 0) {
            problems.add("No host has had the memory for " + unfit + " of them. Add memory, or look for very many"
                    + " objects that report one place.");
        }
        if (exposed > 0) {
            problems.add(exposed + " boxes of the map have no second region on another node, machine or zone yet.");
        }
        if (siting.lacksMemory()) {
            problems.add("One node, machine or zone has every region of some boxes, since the others lack the memory"
                    + " for a copy of the map. Add memory to the others.");
        }
        return problems;
    }

    /** What no other node could take stays where it is. */
    Set<String> undrained() {
        Set<String> nodes = new TreeSet<>();
        if (draft.workers.stream().allMatch(Worker::stays)
                || draft.workers.stream().noneMatch(Worker::stays)) {
            return nodes;
        }
        List<Tile> tiles = draft.allTiles();
        tiles.addAll(draft.bygone);
        for (Tile tile : tiles) {
            for (List<Copy> copies : List.of(tile.copies, tile.retiring)) {
                for (Copy copy : copies) {
                    if (copy.worker != null && !copy.stays() && (!copy.keeps() || isInUse(copy))) {
                        nodes.add(copy.worker.name());
                    }
                }
            }
        }
        return nodes;
    }

    private static boolean isInUse(Copy copy) {
        return (copy.report == null || copy.report.getQueries() > 0)
                || (copy.serves() && (copy.share() > 0 || !Lifecycle.isVacated(copy)));
    }

    private void retire(Tile tile, Copy copy) {
        draft.end(copy);
        if (tile.shares() == 0) {
            tile.copies.stream()
                    .filter(Copy::stays)
                    .findFirst()
                    .ifPresent(heir -> draft.setShare(heir, Copy.WHOLE_SHARE));
        }
    }

    private boolean isSafe(Tile tile) {
        return siting.areSafe(keepers(tile));
    }

    private boolean isSafeWithout(Copy spare) {
        List<Worker> rest = holders(spare.tile, copy -> copy.keeps() && !copy.equals(spare));
        return siting.areSafe(rest) && rest.stream().anyMatch(Worker::stays);
    }

    private static boolean hasTheOnlyMap(Copy spare) {
        return RoadMaps.isNeeded(
                Objects.requireNonNull(spare.worker), holders(spare.tile, copy -> copy.keeps() && !copy.equals(spare)));
    }

    private boolean canAdd(Tile tile) {
        return siting.choose(tile, keepers(tile), 0, Worker::takes) != null;
    }

    /** If the best host must rest, the copy waits for it. */
    private boolean add(Tile tile, int share, Predicate<Worker> allowed, boolean budgeted) {
        double queryPart = share == 0 ? 0 : 1 / Math.max(1, Math.ceil(tile.cost.copiesNeeded));
        double load = tile.cost.ofCopy(queryPart);
        Worker worker = siting.choose(tile, keepers(tile), load, allowed);
        if (worker == null || (budgeted && !budget.allows(worker))) {
            return false;
        }
        siting.onAdded(draft.add(tile, worker, share));
        budget.chargeLoading(worker, tile.cost, queryPart);
        return true;
    }

    private static int firstHost(Tile tile) {
        return Objects.requireNonNull(tile.copies.get(0).worker).number;
    }

    private static List<Worker> keepers(Tile tile) {
        return holders(tile, copy -> copy.keeps() && copy.successor == null);
    }

    static List<Worker> holders(Tile tile, Predicate<Copy> test) {
        List<Worker> holders = new ArrayList<>(tile.copies.size());
        for (Copy copy : tile.copies) {
            if (copy.worker != null && !copy.isLost() && test.test(copy)) {
                holders.add(copy.worker);
            }
        }
        return holders;
    }
}
