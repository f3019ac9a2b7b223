package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.env.Address;
import org.junit.jupiter.api.Test;

final class WideStartsTest {
    private static final int RIDERS = 3000;

    private int installs;

    @Test
    void whileHostsAreLateOnlySomeQueriesStartInManyBoxesAndTheRestFollow() {
        Rig rig = new Rig(1, 20);
        rig.changesPerCut = 0;
        var subscriber = new CheckingSubscriber(rig, true);
        subscriber.checksOneIn = 20;
        rig.world.network().tap((from, to, message) -> {
            installs += Installs.in(message).size();
            return message;
        });
        Rig.HOSTS.forEach(host -> rig.world.node(host).stall(Address.FIRST_HOST, millis(1000)));
        Query whereAllFourMeet = Callers.nearest(Town.STEP_E7 * Town.STEPS / 2, 1);
        for (int i = 0; i < RIDERS; i++) {
            subscriber.watch("q" + i, whereAllFourMeet, false, 0);
        }
        rig.world.runFor(millis(900));
        assertThat(installs).isBetween(1, 2 * RIDERS);

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(1000))).isTrue();
    }
}
