package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.hosts.HostLink;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The plans that wait to be placed: for their turn, for a host to take orders, or for a hole in the map to close. All
 * placing, whatever its cause, draws on one budget, which a turn of the gateway gets once it has delivered its results.
 */
final class PlacingQueue {
    /** A few milliseconds' work. */
    private static final int PARTS_PER_TURN = 4000;

    private final ArrayDeque<Plan> due = new ArrayDeque<>();
    private final Collection<Plan> awaitingMap = new ObjectLinkedOpenHashSet<>();
    private final Map<HostLink, Collection<Plan>> awaitingHost = new LinkedHashMap<>();
    private int budget;

    void renewBudget() {
        budget = PARTS_PER_TURN;
    }

    boolean hasBudget() {
        return budget > 0;
    }

    void onPlaced(Plan plan) {
        budget -= Math.max(1, plan.parts);
    }

    void add(Plan plan) {
        if (!plan.queuedToPlace) {
            plan.queuedToPlace = true;
            if (plan.isAwaited()) {
                due.addFirst(plan);
            } else {
                due.addLast(plan);
            }
        }
    }

    void awaitMap(Plan plan) {
        awaitingMap.add(plan);
    }

    void await(HostLink host, Plan plan) {
        awaitingHost
                .computeIfAbsent(host, same -> new ObjectLinkedOpenHashSet<>())
                .add(plan);
    }

    /** A plan that waits for a host may now belong elsewhere too. */
    void onMapChanged() {
        release(awaitingMap);
        awaitingHost.values().forEach(this::release);
        awaitingHost.clear();
    }

    /** Lets the plans go on whose host takes orders again. */
    void reviewHosts() {
        awaitingHost.entrySet().removeIf(waiting -> {
            if (waiting.getKey().takesOrders()) {
                release(waiting.getValue());
            }
            return waiting.getValue().isEmpty();
        });
    }

    boolean hasDue() {
        return !due.isEmpty();
    }

    /** Null if none is due, or the budget is spent. */
    @Nullable
    Plan next() {
        while (hasBudget() && hasDue()) {
            Plan plan = due.remove();
            plan.queuedToPlace = false;
            if (isWaiting(plan)) {
                return plan;
            }
        }
        return null;
    }

    /** Forgets the plans that have ended while they waited. */
    void tidy() {
        awaitingMap.removeIf(plan -> !isWaiting(plan));
        awaitingHost.values().forEach(plans -> plans.removeIf(plan -> !isWaiting(plan)));
    }

    private void release(Collection<Plan> plans) {
        plans.stream().filter(PlacingQueue::isWaiting).forEach(this::add);
        plans.clear();
    }

    private static boolean isWaiting(Plan plan) {
        return plan.state() == Plan.State.WAITING;
    }
}
