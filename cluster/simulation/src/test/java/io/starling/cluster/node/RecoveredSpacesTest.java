package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Space;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.Writes;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery keeps of spaces and forwarders. */
class RecoveredSpacesTest {
    private static final Map<String, Long> NUMBERS = Map.of("rides", 700L, "couriers", 900L);

    private final Disaster cluster = new Disaster(1, 3);
    private final WholeNodes nodes = cluster.nodes;

    @ParameterizedTest(name = "after a power cut: {0}")
    @ValueSource(booleans = {false, true})
    void eachSpaceKeepsItsLimitsAndItsOwnObjects(boolean restarts) {
        for (String name : List.of("rides", "couriers")) {
            long number = NUMBERS.getOrDefault(name, 0L);
            Space space = Space.newBuilder().setName(name).setMaxIds(number).build();
            assertThat(nodes.<Space>ask(reply -> nodes.ports("a").spaces().put(space, reply, Assertions::fail)))
                    .isPresent();
            cluster.world.runFor(millis(1_000));
            var request = WriteRequest.newBuilder().addWrites(Writes.update("car", number, 10, 50));
            nodes.<WriteReply>ask(reply -> in(name).writes().write(request.build(), reply::done));
        }

        recoverOnOneNode(restarts);

        List<Space> spaces =
                nodes.ask(nodes.ports("c").spaces()::list).orElseThrow().getSpacesList();
        NUMBERS.forEach((name, number) -> {
            assertThat(spaces).anyMatch(space -> space.getName().equals(name) && space.getMaxIds() == number);
            assertThat(car(name).getObject().getSeq()).isEqualTo(number);
        });
        assertThat(car("default").hasObject()).isFalse();
    }

    /** The next space would get the lost one's number, and so its objects. */
    @Test
    void copiesAreNotRecoveredWithoutTheSpacesAndFencesThatTheyHaveMet() {
        Space space = Space.newBuilder().setName("rides").build();
        nodes.<Space>ask(reply -> nodes.ports("a").spaces().put(space, reply, Assertions::fail));
        cluster.move("a", 10);
        cluster.world.node("c").wipe();
        cluster.start("c");
        cluster.awaitWhole("c", 3);
        cluster.world.runFor(millis(5_000));
        cluster.leaveOnly();
        cluster.world.node("c").disk(Address.LEDGER).delete("catalog");

        cluster.start("c");

        assertThat(cluster.look("c").getRefusal()).contains("ledger/catalog of c", "restore a backup");
    }

    @ParameterizedTest(name = "after a power cut: {0}")
    @ValueSource(booleans = {false, true})
    void aForwarderGoesOnFromItsSavedPosition(boolean restarts) {
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        var forwarder =
                Forwarder.newBuilder().setName("bills").setChannel("all").setVersion(1);
        cluster.events("a", "", forwarder::setCursor);
        nodes.<FenceResult>ask(reply -> in("default").fences().save(forwarder.build(), reply::done));
        cluster.move("a", 11);

        recoverOnOneNode(restarts);

        String cursor = nodes.ask(in("default").fences()::forwarders)
                .orElseThrow()
                .getForwarders(0)
                .getCursor();
        assertThat(cluster.events("c", cluster.cursorPastLoss("c", cursor), last -> {}))
                .isEqualTo(Map.of("LEAVE depot", Disaster.CARS));
    }

    @Test
    void aSpaceThatIsMadeAfterwardsHasLostNoEvents() {
        cluster.putFence("a", "depot", 10);
        recoverOnOneNode(false);
        cluster.addSecondDisk("c");
        Space space = Space.newBuilder().setName("new").build();
        nodes.<Space>ask(reply -> nodes.ports("c").spaces().put(space, reply, Assertions::fail));
        cluster.world.runFor(millis(1_000));

        FencePort.Events events = in("new")
                .fences()
                .events(EventsRequest.newBuilder().setChannel("all").build());

        assertThat(nodes.<FencePort.EventBatch>ask(
                        reply -> events.next(new FencePort.EventsReply(reply, reply::unavailable))))
                .isPresent();
        assertThat(cluster.cursorPastLoss("c", "")).as("in default").isNotEmpty();
    }

    private void recoverOnOneNode(boolean restarts) {
        cluster.world.runFor(millis(1_000));
        cluster.leaveOnly("c");
        if (restarts) {
            cluster.world.node("c").powerLoss();
            cluster.start("c");
        }
        cluster.recover("c");
    }

    private GetReply car(String space) {
        return nodes.<GetReply>ask(reply -> in(space).writes().get("car", reply))
                .orElseThrow();
    }

    private Ports in(String space) {
        return nodes.ports("c").spaces().find(space).orElseThrow();
    }
}
