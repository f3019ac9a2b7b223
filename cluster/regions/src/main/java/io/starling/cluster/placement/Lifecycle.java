package io.starling.cluster.placement;

import io.starling.cluster.wire.RegionReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Finishes the steps under way: it takes regions from building through serving to retired, and drops the lost ones. */
final class Lifecycle {
    /** Time for a change to reach the gateways and the host, and for its effect to show in a report. */
    static final double NOTICE_SECONDS = 1;

    /** A copy that loads for longer holds up no other. */
    static final double LATE_SECONDS = 3;

    private static final double GIVE_UP_SECONDS = 30;

    private final Draft draft;

    Lifecycle(Draft draft) {
        this.draft = draft;
    }

    void advance(double seconds) {
        draft.bygone.forEach(this::dropRetired);
        for (Tile tile : draft.allTiles()) {
            dropRetired(tile);
            noteUnfit(tile, seconds);
            dropFailed(tile);
        }
        draft.outgoing.entrySet().removeIf(redrawn -> switchOver(redrawn.getKey(), redrawn.getValue()));
        for (Tile tile : draft.tiles.values()) {
            if (tile.redraws == null && !tile.isSteady()) {
                promote(tile);
            }
        }
        draft.allTiles().forEach(this::handOverShares);
    }

    /** A box that fits no host is none, since the cluster must not wait for it. */
    boolean hasHoles() {
        return draft.tiles.isEmpty()
                || draft.allTiles().stream()
                        .anyMatch(tile -> tile.redraws == null && !tile.isServed() && !tile.fitsNoHost());
    }

    /** Whether the gateways have had the time to take their queries away, and have done so. */
    static boolean isVacated(Copy copy) {
        return copy.seconds > NOTICE_SECONDS && copy.report != null && copy.report.getQueries() == 0;
    }

    /** Loading takes only what is spare, so it may be slow, and to begin anew would be slower. */
    static boolean hasFailed(Copy copy) {
        return copy.isLost() || (copy.builds() && !copy.isReady() && copy.stuckSeconds > GIVE_UP_SECONDS);
    }

    private void dropRetired(Tile tile) {
        for (Copy copy : List.copyOf(tile.retiring)) {
            if (copy.isLost() || isVacated(copy) || copy.seconds > GIVE_UP_SECONDS) {
                tile.retiring.remove(copy);
                draft.drop(copy.id());
            }
        }
    }

    private static void noteUnfit(Tile tile, double seconds) {
        tile.cost.overflow.pass(seconds);
        for (Copy copy : tile.copies) {
            if (copy.report != null && copy.isUnfit()) {
                RegionReport.Unfit unfit = copy.report.getUnfit();
                tile.cost.overflow.onGivenUp(copy.id());
                tile.cost.known = true;
                tile.cost.objects = unfit.getObjects();
                tile.cost.bytes = (double) unfit.getBytes();
                tile.unfitSample = unfit.hasSample() ? unfit.getSample() : tile.unfitSample;
            }
        }
    }

    /** The last record of a box stays until there is another, since nothing else says that the box exists. */
    private void dropFailed(Tile tile) {
        for (Copy copy : tile.any(Lifecycle::hasFailed) ? List.copyOf(tile.copies) : List.<Copy>of()) {
            // A host that has lost its regions by being away has most room for new ones.
            if (hasFailed(copy) && copy.builds() && copy.worker != null) {
                tile.failed.add(copy.worker);
            }
            if (hasFailed(copy) && tile.copies.size() > 1) {
                draft.end(copy);
            }
        }
    }

    /** Boxes that overlap must never serve together, so a redrawn part of the map changes in one entry. */
    private boolean switchOver(String path, List<Tile> old) {
        List<Tile> next = new ArrayList<>(draft.under(path));
        boolean covered = next.stream().allMatch(tile -> tile.any(Copy::isReady));
        Set<Worker> swamped = old.stream()
                .flatMap(tile -> Redundancy.holders(tile, Copy::serves).stream())
                .filter(worker -> next.size() > old.size())
                .collect(Collectors.toSet());
        boolean awaited = next.stream().anyMatch(tile -> tile.any(copy -> isAwaited(copy, swamped)));
        long served = old.stream().filter(Tile::isServed).count();
        if (served > 0 && (!covered || (awaited && served == old.size()))) {
            return false;
        }
        for (Tile tile : old) {
            List.copyOf(tile.copies).forEach(draft::end);
            draft.bygone.add(tile);
        }
        next.forEach(draft::release);
        return true;
    }

    /** A host may be unable to load its new boxes for as long as it has the one that is too large. */
    private static boolean isAwaited(Copy copy, Set<Worker> swamped) {
        return !copy.isReady() && copy.seconds < LATE_SECONDS && !swamped.contains(copy.worker);
    }

    /** A moved copy is spare at first, so that a host which fails at once has cost no query anything. */
    private void promote(Tile tile) {
        for (Copy copy : List.copyOf(tile.copies)) {
            if (copy.builds() && copy.isReady()) {
                draft.serve(copy);
            } else if (copy.forerunner != null && copy.isReady() && copy.seconds > NOTICE_SECONDS) {
                draft.end(copy.forerunner);
            }
        }
    }

    /** Sees to it that a box has a share, and that a draining host has none if another can answer. */
    private void handOverShares(Tile tile) {
        boolean hasHeir = tile.any(copy -> copy.serves() && copy.stays() && copy.isReady());
        boolean leaving = hasHeir && tile.any(copy -> copy.serves() && !copy.stays());
        for (Copy copy : tile.copies) {
            if (leaving && !copy.stays() && copy.share() > 0) {
                draft.setShare(copy, 0);
            }
        }
        // A share that is still building will do, since the gateways use spare copies while there are no others.
        if (!tile.any(copy -> copy.share() > 0 && (copy.serves() || !leaving))) {
            tile.copies.stream()
                    .filter(copy -> !copy.isLost())
                    .min(Comparator.comparing((Copy copy) -> !copy.serves())
                            .thenComparing(copy -> !copy.stays())
                            .thenComparing(copy -> !copy.isReady())
                            .thenComparingDouble(
                                    copy -> Objects.requireNonNull(copy.worker).level()))
                    .ifPresent(copy -> draft.setShare(copy, Copy.WHOLE_SHARE));
        }
    }
}
