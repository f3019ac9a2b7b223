package io.starling.cluster.sequencer;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.node.Node;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of the three ledger nodes are away for so long that the cutter stops, since it must keep every step for them. */
class LongAbsenceTest {
    private static final List<String> SEEDS = List.of("a", "b", "c");

    private final World world = new World(1);
    private Node gateway;
    private long newestCut;
    private long seq;

    @Test
    void cutsResumeWhenTheLedgerNodesReturn() {
        world.network().tap((from, to, message) -> {
            newestCut = Math.max(newestCut, message.getCuts().getTurn().getNumber());
            return message;
        });
        List.of("d", "c", "b", "a").forEach(name -> gateway = start(name, Role.VOTER, Role.REGIONS));
        List.of("x", "y", "z").forEach(name -> start(name, Role.LEDGER));
        world.runFor(millis(20_000));
        assertThat(write()).isEqualTo(Outcome.APPLIED);

        world.node("y").powerLoss();
        world.node("z").powerLoss();
        long before;
        do {
            before = newestCut;
            world.runFor(millis(10_000));
        } while (newestCut > before && world.nanos() < millis(1_000_000));
        assertThat(newestCut).as("the cuts have stopped").isEqualTo(before);

        // Each misses the cut that admits it, since it still reads its disk.
        for (String name : List.of("y", "z")) {
            world.node(name).laneDelay(millis(1000), millis(1000));
            start(name, Role.LEDGER);
            world.runFor(millis(1));
            world.node(name).laneDelay(millis(1) / 10, millis(1));
            world.runFor(millis(10_000));
            assertThat(write()).isEqualTo(Outcome.APPLIED);
        }
    }

    private Node start(String name, Role first, Role... more) {
        String api = first == Role.LEDGER ? "" : name + ":7000";
        var settings = new NodeSettings(name, SEEDS, api, name, "", 1, EnumSet.of(first, more));
        return Node.start(settings, world.node(name).boot());
    }

    private Outcome write() {
        var request = WriteRequest.newBuilder()
                .addWrites(
                        Write.newBuilder().setId("car").setSeq(++seq).setLon(13).setLat(52));
        List<Outcome> outcomes = new ArrayList<>();
        gateway.ports().orElseThrow().writes().write(request.build(), reply -> outcomes.add(reply.getOutcomes(0)));
        world.runUntil(() -> !outcomes.isEmpty(), millis(10_000));
        return outcomes.get(0);
    }
}
