package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GuessedReachTest {
    private final Rig rig = new Rig(1, OBJECTS);
    private final Callers callers = new Callers();

    @Test
    void aQueryLearnsHowFarToLookFromOneWithOtherExclusionsAndASimilarK() {
        Query first = nearest(0, 120).toBuilder().addExclude("one car").build();
        Query second = nearest(0, 110).toBuilder().addExclude("another").build();

        assertThat(triesFor(first)).isGreaterThan(1);
        assertThat(triesFor(second)).isOne();
        assertThat(callers.outcomes).containsExactly("answered", "answered");
    }

    private int triesFor(Query query) {
        Set<Long> cutsWithOrders = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(install -> cutsWithOrders.add(rig.snapshot));
            return message;
        });
        callers.ask(rig, query);
        rig.world.runFor(millis(200));
        return cutsWithOrders.size();
    }
}
