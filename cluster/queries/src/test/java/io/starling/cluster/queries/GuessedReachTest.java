package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aWatchFromAnotherGatewayNeedsNoSecondTry() {
        Query query = nearest(0, 120);
        var subscriber = new CheckingSubscriber(rig, true);
        float meters = 1_600; // Two fifths of the town are this near to its corner.

        assertThat(triesFor(() -> subscriber.watch(watchOf(query, meters)))).isOne();
        assertThat(subscriber.allFresh()).isTrue();
    }

    /** The subscriber checks each result against the truth. */
    @ParameterizedTest
    @ValueSource(floats = {Float.MIN_VALUE, 1, -1, Float.MAX_VALUE, Float.POSITIVE_INFINITY, Float.NaN})
    void aWrongDistanceChangesNoResult(float meters) {
        var subscriber = new CheckingSubscriber(rig, true);

        subscriber.watch(watchOf(nearest(0, 120), meters));
        rig.world.runFor(millis(200));

        assertThat(subscriber.allFresh()).isTrue();
    }

    private static Watch watchOf(Query query, float lastMeters) {
        return Watch.newBuilder()
                .setName("rider")
                .setQuery(query)
                .setLastMeters(lastMeters)
                .build();
    }

    private int triesFor(Query query) {
        return triesFor(() -> callers.ask(rig, query));
    }

    private int triesFor(Runnable start) {
        Set<Long> cutsWithOrders = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(install -> cutsWithOrders.add(rig.snapshot));
            return message;
        });
        start.run();
        rig.world.runFor(millis(200));
        return cutsWithOrders.size();
    }
}
