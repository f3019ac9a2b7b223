package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The subscriber checks each progress against a full scan, so a query that has lost a part unnoticed fails there. */
final class LostPartsTest {
    private static final Query ON_H0 = square(0, 0, Town.STEPS / 2 - 1);
    private static final Query ON_H0_AND_H2 = square(0, -Town.STEPS * Town.STEP_E7 * 11 / 20, Town.STEPS);

    private final Callers callers = new Callers();
    private final Rig rig = new Rig(1, OBJECTS);
    private final CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);

    enum Loss {
        SESSION,
        REGION;

        void putInto(RegionMessage.Builder message) {
            switch (this) {
                case SESSION -> message.setRefusal("the test says so");
                case REGION -> message.getFrameBuilder().addClosedRegions(3);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aOneShotQueryThatLosesAPartLeavesItsOtherHostsQueriesAlone(Loss loss) {
        subscriber.watch("block", ON_H0, true, 0);
        rig.world.runFor(millis(200));
        rig.world.node("h2").pause();
        callers.ask(rig, ON_H0_AND_H2);
        rig.world.runFor(millis(50));

        // In one turn the gateway learns of the loss, and then gets more entries of the other part.
        rig.world.node(Rig.GATEWAY).pause();
        editNext("h2", Rig.GATEWAY, loss::putInto);
        rig.world.node("h2").resume();
        rig.world.runFor(millis(100));
        rig.world.node(Rig.GATEWAY).resume();

        rig.world.runFor(millis(3000));
        callers.ask(rig, ON_H0);
        rig.world.runFor(millis(500));
        assertThat(subscriber.behindMicros("block")).isLessThan(25_000);
        assertThat(subscriber.resets).isEqualTo(1);
    }

    @Test
    void aPartThatItsHostLacksIsPlacedAgainBeforeAnyProgressSpeaksForIt() {
        List<Installs.Seen> installs = new ArrayList<>();
        rig.world.network().tap((from, to, message) -> {
            installs.addAll(Installs.in(message));
            return message;
        });
        subscriber.watch("block", ON_H0, true, 0);
        rig.world.runFor(millis(200));

        editNext(
                Rig.GATEWAY,
                "h0",
                message -> message.getOrdersBuilder().addDrops(installs.get(0).install().part));
        rig.world.runFor(millis(1500));
        callers.ask(rig, ON_H0);
        rig.world.runFor(millis(500));
        assertThat(subscriber.behindMicros("block")).isLessThan(25_000);
        assertThat(rig.parts()).containsExactly(1, 0, 0, 0);
    }

    @Test
    void aPartThatItsHostEndedUnbeknownToTheGatewayIsPlacedAgain() {
        List<Installs.Seen> again = new ArrayList<>();
        rig.world.network().tap((from, to, message) -> {
            if (Installs.in(message).isEmpty()) {
                return message;
            }
            rig.world.network().tap((anyFrom, anyTo, later) -> {
                again.addAll(Installs.in(later));
                return later;
            });
            return Installs.rewritten(message, install -> install.once = true);
        });
        // Nobody ever comes here, so the result stays right meanwhile.
        subscriber.watch("desert", square(-Town.STEPS * Town.STEP_E7, -Town.STEPS * Town.STEP_E7, 1), true, 0);
        rig.world.runFor(millis(500));

        assertThat(again).isNotEmpty();
        assertThat(rig.parts()).containsExactly(1, 0, 0, 0);
    }

    private void editNext(String fromNode, String toNode, Consumer<RegionMessage.Builder> edit) {
        boolean[] done = {false};
        rig.world.network().tap((from, to, message) -> {
            if (done[0]
                    || !message.hasRegion()
                    || !from.node().equals(fromNode)
                    || !to.node().equals(toNode)) {
                return message;
            }
            done[0] = true;
            Envelope.Builder edited = message.toBuilder();
            edit.accept(edited.getRegionBuilder());
            return edited.build();
        });
    }
}
