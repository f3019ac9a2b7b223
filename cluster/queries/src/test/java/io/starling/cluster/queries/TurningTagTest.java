package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurningTagTest {
    @Test
    void aQueryDoesNotWaitForFarPartsOnceItsOwnBoxHasEnoughMatches() {
        Rig rig = new Rig(3, 1600);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        rig.town.oddShare = 0.01;
        rig.changesPerCut = 400;
        rig.world.runFor(millis(1000));
        rig.changesPerCut = 0;
        Query.Builder query = Callers.nearest(16 * Town.STEP_E7, 2).toBuilder();
        query.getFilterBuilder().addAll("odd");
        subscriber.watch("rider", query.build(), false, 0);
        rig.world.runFor(millis(500));
        assertThat(rig.parts()).containsExactly(1, 1, 1, 1);

        rig.world
                .network()
                .tap((from, to, message) -> from.node().equals("h0") ? message : PutOffs.in(message, count -> true));
        rig.town.oddShare = 1;
        rig.changesPerCut = 400;
        rig.world.runFor(millis(500));

        assertThat(subscriber.behindMicros("rider")).isLessThan(25_000);
        assertThat(rig.parts()).containsExactly(1, 0, 0, 0);
    }

    @Test
    void aQueryWhoseMatchesComeAndGoSoonKeepsItsReachAndNarrowsOnceTheyStay() {
        Rig rig = new Rig(3, 1600);
        rig.changesPerCut = 100;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.checksOneIn = 20;
        Query.Builder query = Callers.nearest(16 * Town.STEP_E7, 2).toBuilder();
        query.getFilterBuilder().addAll("odd");
        subscriber.watch("rider", query.build(), false, 0);
        List<Boolean> narrow = new ArrayList<>();
        for (int cycle = 0; cycle < 4; cycle++) {
            rig.town.oddShare = 0.002;
            rig.world.runFor(millis(4000));
            rig.town.oddShare = 0.5;
            rig.world.runFor(millis(1000));
            narrow.add(rig.parts().get(3) == 0);
        }
        assertThat(narrow).containsExactly(true, false, false, false);

        assertThat(rig.world.runUntil(() -> rig.parts().equals(List.of(1, 0, 0, 0)), millis(20_000)))
                .isTrue();
    }
}
