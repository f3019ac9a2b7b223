package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Earshot.Knowledge;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EarshotTest {
    private static final List<String> DRAINED = List.of("n3", "n4");

    private final World world = new World(1);
    private final Cluster cluster = new Cluster(world, 3);
    private final Earshot earshot = new Earshot(cluster);

    EarshotTest() {
        world.network().tap((from, to, message) -> {
            cluster.observe(to, message);
            return message;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteBesideDrainedNodesCountsOnlyOnceTheirDrainsAreUndone(boolean undone) {
        DRAINED.forEach(node -> cluster.join());
        for (String node : DRAINED) {
            drainUntil(DrainRequest.newBuilder().setNode(node), NodeStatus::getDrained);
        }
        for (String node : undone ? DRAINED : List.<String>of()) {
            drainUntil(DrainRequest.newBuilder().setNode(node).setUndo(true), status -> !status.getDraining());
        }
        cluster.cutOff(List.of("n1", "n2"));

        assertThat(countsAWriteAtTheFirstNode()).isEqualTo(undone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteBesideTwoNewNodesCountsOnlyOnceTheyAreAdmitted(boolean admitted) {
        world.runFor(millis(5_000));
        cluster.join();
        cluster.join();
        world.runFor(admitted ? millis(5_000) : 0);
        cluster.cutOff(List.of("n1", "n2"));

        assertThat(countsAWriteAtTheFirstNode()).isEqualTo(admitted);
    }

    @Test
    void aWriteInTheMajorityCountsHoweverManyNodesWaitInVainToBeAdmitted() {
        world.runFor(millis(5_000));
        cluster.cutOff(List.of("n2", cluster.join(), cluster.join()));

        assertThat(countsAWriteAtTheFirstNode()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 300, true", "true, 300, false", "true, 530, true"})
    void aClientGetsMoreTimeOnlyIfItsLastGatewayIsANewProcess(boolean restarts, int afterMillis, boolean knowsAll) {
        cluster.knownToClients.add("n0");
        world.runFor(millis(2_000));
        cluster.cutOff(List.of("n0"));
        world.runFor(millis(20));

        world.network().heal();
        if (restarts) {
            world.node("n0").crash();
            cluster.start("n0");
        }
        world.runFor(millis(afterMillis));

        assertThat(earshot.knowledgeAt(Cluster.CLIENTS).equals(Knowledge.ALL)).isEqualTo(knowsAll);
    }

    @Test
    void aClientThatHasAnotherGatewayGetsNoMoreTime() {
        var threeGateways = new Cluster(new World(1), 3, 1);
        var theirs = new Earshot(threeGateways);
        threeGateways.knownToClients.addAll(List.of("n0", "n1"));
        threeGateways.world.runFor(millis(2_000));

        threeGateways.world.node("n0").crash();
        threeGateways.start("n0");
        threeGateways.world.runFor(millis(20));

        assertThat(theirs.knowledgeAt(Cluster.CLIENTS)).isEqualTo(Knowledge.ALL);
    }

    private boolean countsAWriteAtTheFirstNode() {
        var counts = new AtomicBoolean();
        earshot.whenDue(Objects.requireNonNull(cluster.gatewayAt("n0")), nanos -> counts.set(true));
        world.runFor(2 * History.FRESH_NANOS);
        return counts.get();
    }

    private void drainUntil(DrainRequest.Builder request, Predicate<NodeStatus> goal) {
        do {
            assertThat(world.nanos()).as("%s", cluster.status()).isLessThan(millis(60_000));
            cluster.drain(request);
            world.runFor(millis(200));
        } while (cluster.status().getNodesList().stream()
                .noneMatch(goal.and(node -> node.getName().equals(request.getNode()))));
    }
}
