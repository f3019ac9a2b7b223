package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.LabelFilter;
import io.starling.model.ObjectState;
import io.starling.model.geo.Effort;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The object that a {@link Judge} has last read, and its tests against one fence. */
final class Subject {
    int slot;
    /** How many editions it has met. */
    long met;

    final ObjectState state = new ObjectState();
    boolean placed;

    private final Fleet fleet;
    private final Effort effort = new Effort();
    /** Stands in for its traits. */
    private @Nullable Predicate<LabelFilter> assumed;

    Subject(Fleet fleet) {
        this.fleet = fleet;
    }

    void read(int next, long editionsMet) {
        slot = next;
        met = editionsMet;
        assumed = null;
        placed = slot >= 0 && fleet.read(slot, state);
    }

    /** Takes it to have these, or else its own. */
    void assume(@Nullable Traits traits) {
        assumed = traits == null ? null : traits.matcher();
    }

    boolean isPresent(long snapshot) {
        return placed && state.expires > snapshot;
    }

    boolean contains(Edition edition, int lonE7, int latE7) {
        return edition.contains(lonE7, latE7, effort);
    }

    boolean matches(Edition edition) {
        return sharesSpace(edition)
                && (edition.filter == null
                        || (assumed == null ? fleet.matches(slot, edition.filter) : assumed.test(edition.filter)));
    }

    /** Whether it has ceased to pass the filter, or has come to pass that of a fence which it may just have left here. */
    boolean isDecidedByFilter(Edition edition, Traits earlier) {
        if (edition.filter == null) {
            return false;
        }
        boolean passed = earlier.matcher().test(edition.filter);
        return passed != matches(edition) && (passed || edition.serial != edition.fence);
    }

    /** Whether the restore that has put the fence has yet to come to it, and may replace its report. */
    boolean awaits(Edition edition, RestoreEnds ends) {
        return placed
                && edition.mayOutdate(state.reported)
                && state.reported <= edition.snapshot
                && ends.of(edition.space, slot) < edition.snapshot
                && !fleet.hasBackupOf(slot, edition);
    }

    boolean sharesSpace(Edition edition) {
        return edition.space == fleet.space(slot);
    }

    boolean isInside(Edition edition, long snapshot) {
        return isPresent(snapshot) && matches(edition) && contains(edition, state.lonE7, state.latE7);
    }
}
