package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A query that gave way in a burst must not stay stale once its host can carry it again. */
class RestingTest {
    private final Rig rig = new Rig(21, OBJECTS);
    private final CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);

    @Test
    void aQueryReturnsToAHostThatIsBusyButKeepsUp() {
        burstOnAHostThatStaysBusy(0.8);

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(3000))).isTrue();
    }

    @Test
    void aQueryStaysAwayFromAHostThatHasNoTime() {
        burstOnAHostThatStaysBusy(1);
        rig.world.runFor(millis(10_000));

        assertThat(subscriber.isStale("dear")).isTrue();
        assertThat(subscriber.isStale("cheap")).isFalse();
    }

    @Test
    void andFromOneWithLittleOnceItHasRelapsed() {
        burstOnAHostThatStaysBusy(0.95);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(10_000))).isTrue();
        rig.strain("h0", 4);
        rig.world.runFor(millis(11_000));

        assertThat(subscriber.isStale("dear")).isTrue();
        assertThat(subscriber.isStale("cheap")).isFalse();
    }

    @Test
    void aHostGoesOnWithItsRegionsAfterALongBurst() {
        subscriber.watch("cheap", square(0, 0, 1), false, 0);
        rig.world.runFor(millis(1000));
        rig.world.network().cut(Rig.LEDGER, "h0");
        rig.world.runFor(millis(4000));
        rig.world.network().heal();
        rig.world.runFor(millis(2000));

        assertThat(rig.lostRegions).isZero();
        assertThat(subscriber.allFresh()).isTrue();
    }

    private void burstOnAHostThatStaysBusy(double busy) {
        rig.world.node("h0").busy(slot -> busy);
        subscriber.watch("dear", square(0, 0, Town.STEPS / 2 - 1), true, 0);
        subscriber.watch("cheap", square(0, 0, 1), false, 0);
        rig.world.runFor(millis(1000));
        rig.strain("h0", 4);
        rig.world.runFor(millis(1000));
        assertThat(rig.status.getRestingQueries()).isOne();
    }
}
