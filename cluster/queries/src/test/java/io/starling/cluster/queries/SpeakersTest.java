package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.bounds.Boxes;
import io.starling.model.geo.Box;
import org.junit.jupiter.api.Test;

/** A rider in the first box wants the nearest odd car, and has guards in the other three. The subscriber checks every result. */
class SpeakersTest {
    private static final int MIDDLE_E7 = Town.STEP_E7 * Town.STEPS / 2;
    private static final int RIDER_E7 = MIDDLE_E7 - Town.STEP_E7;

    private final Rig rig = new Rig(1, Callers.OBJECTS);
    private final CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);

    SpeakersTest() {
        rig.changesPerCut = 0;
        report(0, RIDER_E7 - 2 * Town.STEP_E7);
        Query.Builder query = Callers.nearest(RIDER_E7, 1).toBuilder();
        query.getFilterBuilder().addAll("odd");
        subscriber.watch("rider", query.build(), false, 0);
        rig.world.runFor(millis(500));
        for (int step = 0; step < 40; step++) {
            report(0, RIDER_E7 - 2 * Town.STEP_E7 + step % 2);
        }
        assertThat(rig.parts()).containsOnly(1);
        subscriber.resets = 0;
    }

    @Test
    void aGuardsFirstMemberStartsTheQueryAgainAndLaterOnesAreMerged() {
        for (int visit = 0; visit < 3; visit++) {
            report(1, MIDDLE_E7);
            report(1, 2 * MIDDLE_E7);
        }

        assertThat(subscriber.resets).isOne();
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void aGuardThatMovesLeavesTheSpeakerAsItIs() {
        Box last = Boxes.from(Boxes.from(Box.GLOBE, true, MIDDLE_E7), false, MIDDLE_E7);
        rig.replace(last, () -> "h1", last);
        for (int step = 0; step < 40; step++) {
            report(0, RIDER_E7 - 2 * Town.STEP_E7 + step % 2);
        }

        assertThat(rig.settled()).isTrue();
        assertThat(subscriber.resets).isZero();
        assertThat(subscriber.allFresh()).isTrue();
    }

    private void report(int key, int placeE7) {
        rig.town.report(key, placeE7, placeE7, "odd");
        rig.world.runFor(millis(50));
    }
}
