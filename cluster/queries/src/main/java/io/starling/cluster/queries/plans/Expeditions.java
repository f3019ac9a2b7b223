package io.starling.cluster.queries.plans;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the nearest queries that are searching many boxes for their first members. Such a plan has those parts for as long
 * as its hosts take to answer, so late hosts would get ever more. The rest wait without parts, and learn from the first.
 */
final class Expeditions {
    /** A plan that adds fewer parts goes ahead at once. */
    private static final int LEAST_NEW_PARTS = 4;

    private static final int MOST_PARTS = 4000;

    /** One that takes longer may be waiting for a lost region, and must not hold up those that go elsewhere. */
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Trip(int parts, long beganNanos) {}

    private final Object2ObjectLinkedOpenHashMap<Plan, Trip> underWay = new Object2ObjectLinkedOpenHashMap<>();
    private final ObjectLinkedOpenHashSet<Plan> waiting = new ObjectLinkedOpenHashSet<>();
    private int parts;

    /** Returns whether the plan may now be placed in so many boxes. If not, it will come from {@link #next}. */
    boolean admits(Plan plan, int boxes, long nowNanos) {
        if (!plan.exploring || plan instanceof Scout || boxes - plan.parts < LEAST_NEW_PARTS) {
            return true;
        }
        Trip last = underWay.remove(plan);
        parts -= last == null ? 0 : last.parts;
        if (parts < MOST_PARTS) {
            underWay.put(plan, new Trip(boxes, nowNanos));
            parts += boxes;
            return true;
        } else if (plan.isAwaited()) {
            waiting.addAndMoveToFirst(plan);
        } else {
            waiting.add(plan);
        }
        return false;
    }

    /** Comes before each turn's placings. */
    void review(long nowNanos) {
        if (parts >= MOST_PARTS / 2) {
            forgetEnded(nowNanos);
        }
    }

    /** A plan that has waited and may go now, or null. */
    @Nullable
    Plan next() {
        while (parts < MOST_PARTS && !waiting.isEmpty()) {
            Plan plan = waiting.removeFirst();
            if (plan.state() == Plan.State.WAITING && !plan.queuedToPlace) {
                return plan;
            }
        }
        return null;
    }

    void tidy(long nowNanos) {
        forgetEnded(nowNanos);
        waiting.removeIf(plan -> plan.state() != Plan.State.WAITING);
    }

    private void forgetEnded(long nowNanos) {
        underWay.entrySet()
                .removeIf(each -> each.getKey().state() != Plan.State.STARTING
                        || nowNanos - each.getValue().beganNanos > MOST_NANOS);
        parts = underWay.values().stream().mapToInt(Trip::parts).sum();
    }
}
