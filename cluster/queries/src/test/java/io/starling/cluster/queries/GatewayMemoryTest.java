package io.starling.cluster.queries;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class GatewayMemoryTest {
    private static final int MIDDLE = Town.STEPS * Town.STEP_E7 / 2;

    @Test
    void aStreamThatClosesBeforeItsAreaStartsIsFreed() {
        Rig rig = new Rig(1, OBJECTS);
        WeakReference<CheckingSubscriber> gone = hangUpWhileAnAreaWaits(rig);
        rig.world.runFor(millis(1000));

        // One request is only a hint.
        for (int tries = 0; tries < 20 && !gone.refersTo(null); tries++) {
            System.gc();
        }
        assertThat(gone.get()).isNull();
        assertThat(rig.gateway.unready()).isEmpty();
    }

    @Test
    void aBurstOfQueriesThatGrowEndsNoStream() {
        Rig rig = new Rig(1, 10, 4 << 20);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        // Each finds too few members in its own box, and then needs all four.
        for (int i = 0; i < 500; i++) {
            subscriber.watch("q" + i, nearest(Town.STEP_E7, 11), false, 0);
        }
        rig.world.runFor(millis(500));

        assertThat(subscriber.ending).isEmpty();

        // Those that were set aside come back once they fit.
        for (int i = 0; i < 400; i++) {
            subscriber.unwatch("q" + i);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(10_000))).isTrue();
    }

    @Test
    void thoseThatAreSetAsideInAShortageComeBackWhenItIsOver() {
        Rig rig = new Rig(1, 5, 4 << 20);
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        tagCarsInTheCorner(rig, "free");
        for (int i = 0; i < 620; i++) {
            Query.Builder query = nearest(Town.STEP_E7 + i, 3).toBuilder();
            query.getFilterBuilder().addNone("taken").addNone("shuns-" + i);
            subscriber.watch("q" + i, query.build(), false, 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(500))).isTrue();

        tagCarsInTheCorner(rig, "taken");
        rig.world.runFor(millis(3000));
        assertThat(subscriber.allFresh()).as("not all fit").isFalse();

        tagCarsInTheCorner(rig, "free");
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(10_000))).isTrue();
        assertThat(subscriber.ending).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "K193: a query that has lacked room gets less of it than it had before",
            withExceptions = AssertionError.class)
    void soDoThoseOnBordersInAFullRoom() {
        Rig rig = new Rig(1, 10, 4 << 20);
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        tagAllCars(rig, "free");
        for (int i = 0; i < 660; i++) {
            Query.Builder query = nearest(i < 550 ? Town.STEP_E7 + i : MIDDLE, 3).toBuilder();
            query.getFilterBuilder().addNone("taken").addNone("shuns-" + i);
            subscriber.watch("q" + i, query.build(), false, 0);
        }
        checkState(rig.world.runUntil(subscriber::allFresh, millis(500)), "All must fit at first");
        tagAllCars(rig, "taken");
        rig.world.runFor(millis(3000));

        tagAllCars(rig, "free");

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(10_000))).isTrue();
    }

    private static void tagAllCars(Rig rig, String tag) {
        for (int car = 5; car < 10; car++) {
            rig.town.report(car, MIDDLE, MIDDLE, tag);
        }
        tagCarsInTheCorner(rig, tag);
    }

    private static void tagCarsInTheCorner(Rig rig, String tag) {
        for (int car = 0; car < 5; car++) {
            rig.town.report(car, Town.STEP_E7, Town.STEP_E7, tag);
        }
        rig.world.runFor(millis(50));
    }

    @Test
    void oneLongMemberTakesOnlyItsOwnRoomInANearestQuery() {
        Rig rig = new Rig(2, OBJECTS, 16 << 20);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 5; i++) {
            subscriber.watch("q" + i, nearest(MIDDLE + i, OBJECTS), false, 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(500))).isTrue();

        rig.town.lengthenTags(1);
        rig.world.runFor(millis(1000));
        assertThat(subscriber.ending).isEmpty();
        assertThat(subscriber.progressesWithStaleness).isZero();
        assertThat(subscriber.behindMicros("q0")).isLessThan(25_000);
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void oneLongMemberOfManyQueriesIsNotHeldForAllAtOnce(boolean eager) {
        Rig rig = new Rig(3, 1, 16 << 20);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, eager);
        CheckingSubscriber bystander = new CheckingSubscriber(rig, true);
        rig.changesPerCut = 0;
        for (int i = 0; i < 600; i++) {
            subscriber.watch("q" + i, square(-MIDDLE, -MIDDLE, 2 * Town.STEPS), true, 0);
        }
        bystander.watch("q", square(-MIDDLE, -MIDDLE, 2 * Town.STEPS), true, 0);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(1000))).isTrue();

        rig.town.lengthenTags(1);
        rig.world.runFor(millis(2000));
        assertThat(subscriber.bytes).isGreaterThan(600 * 8000);
        assertThat(subscriber.mostBytesAtOneSnapshot).isLessThan(2_500_000);
        assertThat(subscriber.allFresh()).isTrue();
        assertThat(bystander.progressesWithStaleness).isZero();
    }

    @Test
    void oneAreaKeepsOnlySoMuchForAHostThatIsLate() {
        Rig rig = new Rig(4, 1_200, 64 << 20);
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("town", square(-MIDDLE, -MIDDLE, 2 * Town.STEPS), true, 0);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(1000))).isTrue();

        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.town.lengthenTags(1_200);
        assertThat(rig.world.runUntil(() -> rig.status.getRestingQueries() == 1, millis(1000)))
                .isTrue();
        rig.world.network().heal();

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(5000))).isTrue();
        assertThat(subscriber.ending).isEmpty();
    }

    private static WeakReference<CheckingSubscriber> hangUpWhileAnAreaWaits(Rig rig) {
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.backlogBytes = 300_000; // Too much for first results, and not enough to be slow.
        subscriber.watch("block", square(0, 0, 5), false, 0);
        rig.world.runFor(millis(100));
        subscriber.stream.close();
        return new WeakReference<>(subscriber);
    }
}
