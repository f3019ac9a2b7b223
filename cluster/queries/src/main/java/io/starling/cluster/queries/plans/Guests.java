package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.mirrors.MirrorIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The plans that one mirror answers, each in a numbered seat, and their queries in its index. */
final class Guests {
    private static final int NO_HANDLE = -1;

    /** A few milliseconds' work. */
    private static final int WEIGHT_PER_SETTLE = 1000;

    private final MirrorIndex index;
    private final List<@Nullable Plan> bySeat = new ArrayList<>();
    private final IntArrayList handles = new IntArrayList();
    private final IntArrayList freeSeats = new IntArrayList();

    /** Seats that the index has yet to hear are empty. It may not be called while it settles. */
    private final IntArrayList vacated = new IntArrayList();

    /** Seats whose plans have been placed since the index was last told. What that says of them is outdated. */
    private final BitSet unstarted = new BitSet();

    private int nextToStart;
    private int nextToVisit;

    Guests(MirrorIndex index) {
        this.index = index;
    }

    int size() {
        return bySeat.size() - freeSeats.size() - vacated.size();
    }

    int seats() {
        return bySeat.size();
    }

    void add(Plan plan) {
        if (freeSeats.isEmpty()) {
            freeSeats.add(bySeat.size());
            bySeat.add(null);
            handles.add(NO_HANDLE);
        }
        plan.seat = freeSeats.popInt();
        bySeat.set(plan.seat, plan);
    }

    /** Its next result is a reset, at its floor or later. */
    void restart(Plan plan) {
        unstarted.set(plan.seat);
    }

    void remove(Plan plan) {
        bySeat.set(plan.seat, null);
        unstarted.clear(plan.seat);
        vacated.add(plan.seat);
    }

    /** The plan that a change with this tag is for, or null if nobody has a use for it. */
    @Nullable
    Plan readerOf(long tag) {
        int seat = MirrorIndex.numberOf(tag);
        Plan plan = bySeat.get(seat);
        return plan != null && plan.isPlaced() && !unstarted.get(seat) ? plan : null;
    }

    /** Who is in the next seat of an endless round, if anybody. There is at least one seat. */
    @Nullable
    Plan visitNext() {
        nextToVisit = nextToVisit + 1 < bySeat.size() ? nextToVisit + 1 : 0;
        return bySeat.get(nextToVisit);
    }

    /** The share of the thread that it takes. */
    double loadOf(Plan plan) {
        int handle = handles.getInt(plan.seat);
        return handle == NO_HANDLE ? 0 : index.cost(handle).nanosPerSecond() / 1e9;
    }

    /** Gives the index some of those whose floor the snapshot has reached. Returns whether there may be more. */
    boolean startSome(long snapshot) {
        int left = WEIGHT_PER_SETTLE;
        for (int looks = unstarted.cardinality(); looks > 0; looks--) {
            if (left <= 0) {
                return true;
            }
            int seat = unstarted.nextSetBit(nextToStart);
            seat = seat < 0 ? unstarted.nextSetBit(0) : seat;
            nextToStart = seat + 1;
            Plan plan = bySeat.get(seat);
            if (plan != null && plan.isPlaced() && plan.floor <= snapshot) {
                unstarted.clear(seat);
                start(plan);
                left -= plan.weight();
            }
        }
        return false;
    }

    /** Ends the queries of those that have left. */
    void sweepSeats() {
        while (!vacated.isEmpty()) {
            int seat = vacated.popInt();
            int handle = handles.set(seat, NO_HANDLE);
            if (handle != NO_HANDLE) {
                index.unwatch(handle);
            }
            freeSeats.add(seat);
        }
    }

    private void start(Plan plan) {
        Search search = plan.search;
        boolean lean = plan.audience.takesLeanMoves();
        int handle = handles.getInt(plan.seat);
        if (handle == NO_HANDLE) {
            handles.set(
                    plan.seat, index.watch(search.encoded, search.confines, plan.lonE7, plan.latE7, lean, plan.seat));
        } else {
            index.move(handle, plan.lonE7, plan.latE7, lean, plan.seat);
        }
    }
}
