package io.starling.cluster.queries;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AfterABurstTest {
    private final Rig rig = new Rig(21, Callers.OBJECTS);
    private final CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);

    @Test
    void aBusyHostCarriesAgainWhatItCarriedBefore() {
        rig.world.node("h0").busy(slot -> 0.91);
        subscriber.watch("district", Callers.square(0, 0, Town.STEPS / 2 - 1), true, 0);
        subscriber.watch("corner", Callers.square(0, 0, 1), false, 0);
        rig.world.runFor(millis(2_000));
        checkState(subscriber.allFresh());

        rig.strain("h0", 4);
        rig.world.runFor(millis(1_000));

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(5_000))).isTrue();
    }
}
