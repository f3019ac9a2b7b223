package io.starling.index.queries;

import io.starling.index.cells.Grid;
import io.starling.index.labels.LabelTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * All that the work for one query changes of what the region's queries share. A {@link Desk} that works alone does each
 * at once. While several work they only read those things, and the region's thread does the errands afterwards.
 */
final class Errands {
    private final Settlement settlement;
    private final QueryGrids plans;
    private final QueryRows rows;
    private final Consumer<RegionQuery> putOff;
    private final List<Runnable> deferred = new ArrayList<>(0);
    private long chargedNanos;
    private int mismatches;

    Errands(Settlement settlement, QueryGrids plans, Consumer<RegionQuery> putOff) {
        this.settlement = settlement;
        this.plans = plans;
        this.putOff = putOff;
        rows = settlement.table.rows;
    }

    /** Lists it afresh unless the disc under which it is listed still fits its guard. Returns whether it will. */
    boolean refit(NearestQuery query, boolean tightly) {
        boolean misfits = plans.misfits(query, tightly);
        if (misfits && settlement.isShared()) {
            deferred.add(() -> plans.relist(query));
        } else if (misfits) {
            plans.relist(query);
        }
        return misfits;
    }

    /** As {@link QueryGrids#replan}, before a search. Beside other desks, the query must have a plan, and keeps it for now. */
    boolean replan(NearestQuery query) {
        if (!settlement.isShared()) {
            return plans.replan(query);
        }
        if (query.live) {
            deferred.add(() -> plans.improve(query));
        }
        return true;
    }

    /** Notes a hit by an object that fails the query's filter. */
    void onMismatch(int row, int set) {
        if (!settlement.isShared()) {
            plans.onMismatch(row, set);
        } else if (set != LabelTable.ABSENT && ++mismatches % QueryGrids.MISMATCHES_PER_LOOK == 0) {
            deferred.add(() -> {
                plans.lookInto(row, set);
                plans.afterTurn(row);
            });
        }
    }

    /** Notes such objects that a search has read. Returns whether the query can now have a better plan. */
    boolean onMismatches(RegionQuery query, int set, int amount) {
        Grid[] plan = query.plan;
        if (!settlement.isShared()) {
            return plans.waste.onMismatches(plan, query.filter, set, amount);
        }
        deferred.add(() -> plans.waste.onMismatches(plan, query.filter, set, amount));
        return false;
    }

    void onDrift(Grid grid, double aheadSeconds, int met, int wanted) {
        if (!settlement.isShared()) {
            plans.waste.onDrift(grid, aheadSeconds, met, wanted);
        } else if (grid.looksAhead()) {
            deferred.add(() -> plans.waste.onDrift(grid, aheadSeconds, met, wanted));
        }
    }

    /** @param followed false if the query has said that it is put off */
    void afterTurn(int row, boolean followed) {
        if (!settlement.isShared()) {
            if (!followed) {
                putOff.accept(settlement.table.at(row));
            }
            plans.afterTurn(row);
        } else if (!followed) {
            deferred.add(() -> putOff.accept(settlement.table.at(row)));
        }
    }

    /** As {@link Alarms#set}, at the end of a turn. */
    void setAlarm(int row) {
        RegionQuery query = settlement.table.at(row);
        if (settlement.isShared()) {
            deferred.add(() -> plans.alarms.set(query, settlement.snapshot));
        } else {
            plans.alarms.set(query, settlement.snapshot);
        }
    }

    void charge(int row, long nanos) {
        chargedNanos += nanos;
        if (rows.charge(row, nanos, settlement.snapshot)) {
            int number = rows.number(row);
            deferred.add(() -> rows.perhapsDear.add(number));
        }
    }

    /** No other desk may be at work. */
    void finish() {
        if (!deferred.isEmpty()) {
            deferred.forEach(Runnable::run);
            deferred.clear();
        }
        rows.chargeAll(chargedNanos, settlement.snapshot);
        chargedNanos = 0;
    }
}
