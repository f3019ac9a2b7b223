package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The cluster of a, b and c loses c, at whose address a cluster of one then runs. Both have a car with the same id. */
class TwoClustersTest {
    private static final List<String> SEEDS = List.of("a", "b", "c");

    private final World world = new World(5);
    private final Map<String, Node> nodes = new HashMap<>();

    TwoClustersTest() {
        SEEDS.forEach(name -> start(name, SEEDS));
        world.runFor(millis(10_000));
        place("a", 100);
        world.node("c").wipe();
        world.network().isolate(List.of("c"));
        start("c", List.of("c"));
        world.runFor(millis(10_000));
        place("c", 1);
        world.network().heal();
        world.runFor(millis(2000));
    }

    @Test
    void aLookupWaitsForItsOwnCopies() {
        world.node("a").stall(Address.LEDGER, millis(600));
        world.node("b").stall(Address.LEDGER, millis(600));
        Optional<GetReply> reply = ask(then -> writes("a").get("car", then));
        assertThat(reply.orElseThrow().getObject().getSeq()).isEqualTo(100);
    }

    @Test
    void aNodeThatHasLostItsLeaderNeitherShowsNorDrainsTheOtherCluster() {
        world.node("b").powerLoss();
        world.runFor(millis(3000));
        Optional<ClusterStatus> shown = ask(nodes.get("a").admin()::status);
        var drain = DrainRequest.newBuilder().setNode("c").build();
        this.<ClusterStatus>ask(then -> nodes.get("a").admin().drain(drain, then));

        assertThat(shown).isEmpty();
        assertThat(ask(nodes.get("c").admin()::status).orElseThrow().getNodesList())
                .singleElement()
                .returns(false, NodeStatus::getDraining);
    }

    private void start(String name, List<String> seeds) {
        var settings =
                new NodeSettings(name, seeds, name + ":7000", name, "", 1, EnumSet.allOf(NodeSettings.Role.class));
        nodes.put(name, Node.start(settings, world.node(name).boot()));
    }

    private WritePort writes(String node) {
        return nodes.get(node).ports().orElseThrow().writes();
    }

    private void place(String gateway, long seq) {
        var request = WriteRequest.newBuilder()
                .addWrites(
                        Write.newBuilder().setId("car").setSeq(seq).setLon(13).setLat(52));
        List<WriteReply> replies = new ArrayList<>();
        writes(gateway).write(request.build(), replies::add);
        world.runUntil(() -> !replies.isEmpty(), millis(10_000));
        assertThat(replies.get(0).getOutcomesList()).containsExactly(Outcome.APPLIED);
    }

    private <T> Optional<T> ask(Consumer<Reply<T>> call) {
        List<Optional<T>> answers = new ArrayList<>();
        call.accept(new Reply<>() {
            @Override
            public void done(T answer) {
                answers.add(Optional.of(answer));
            }

            @Override
            public void unavailable(String reason) {
                answers.add(Optional.empty());
            }
        });
        world.runUntil(() -> !answers.isEmpty(), millis(10_000));
        return answers.get(0);
    }
}
