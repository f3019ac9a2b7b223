package io.starling.cluster.queries.plans;

import java.util.ArrayList;
import java.util.List;

/**
 * One audience's plans that may have something to publish. They are left alone until the audience is about to be served,
 * so that most find all their hosts' entries there at the first look.
 */
public final class Touched {
    /** It is among the audiences that the publisher will come back to. */
    boolean listed;

    /** It is made anew for each use, as G1 makes a store into an old list dear. */
    private List<Plan> plans = List.of();

    private int usual;

    public boolean isEmpty() {
        return plans.isEmpty();
    }

    void add(Plan plan) {
        if (plans.isEmpty()) {
            plans = new ArrayList<>(usual + 1);
        }
        plans.add(plan);
    }

    List<Plan> take() {
        List<Plan> taken = plans;
        plans = List.of();
        usual = taken.size();
        return taken;
    }
}
