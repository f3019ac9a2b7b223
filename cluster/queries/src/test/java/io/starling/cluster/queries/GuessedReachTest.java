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
    void aOneShotQueryWhoseMatchesAreFartherThanTheLastOnesNeedsNoSecondTry() {
        place(0, 16, "odd");
        assertThat(triesFor(wanting("odd"))).isOne();

        place(0, 20, "odd");

        assertThat(triesFor(wanting("odd"))).isOne();
        assertThat(callers.outcomes).containsExactly("answered", "answered");
    }

    @Test
    void oneWithANewFilterLooksAsFarAsOtherSuchOnesHadTo() {
        place(0, 38, "fleet-0");
        place(1, 36, "fleet-1");

        assertThat(triesFor(wanting("fleet-0"))).isGreaterThan(1);
        assertThat(triesFor(wanting("fleet-1"))).isOne();
        assertThat(callers.outcomes).containsExactly("answered", "answered");
    }

    @Test
    void aStandingQueryKeepsToItsGuessSinceItsPartsLast() {
        place(0, 16, "odd");
        triesFor(wanting("odd"));
        var subscriber = new CheckingSubscriber(rig, true);
        Set<String> hosts = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(install -> hosts.add(to.node()));
            return message;
        });

        subscriber.watch("rider", wanting("odd"), false, 0);
        rig.world.runFor(millis(100));

        assertThat(subscriber.allFresh()).isTrue();
        assertThat(hosts).containsExactly("h0");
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

    /** Nothing else changes from then on. The boxes meet at step 20 of the town's diagonal. */
    private void place(int key, int step, String tag) {
        rig.changesPerCut = 0;
        rig.town.report(key, step * Town.STEP_E7, step * Town.STEP_E7, tag);
        rig.world.runFor(millis(30));
    }

    private static Query wanting(String tag) {
        Query.Builder query = nearest(15 * Town.STEP_E7, 1).toBuilder();
        query.getFilterBuilder().addAll(tag);
        return query.build();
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
