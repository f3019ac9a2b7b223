package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.InitReply;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.node.Operator;
import io.starling.cluster.sim.SimNode;
import io.starling.model.ClusterId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitTest {
    private static final List<String> SEEDS = List.of(name(0), name(1), name(2));

    private final TestCluster cluster = new TestCluster(SEEDS);

    InitTest() {
        cluster.operator.dismiss();
        cluster.publicNodes = 6;
    }

    @Test
    void newNodesWaitAndNameTheCommand() {
        start(0, 1, 2);
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.place(1, 10)).containsOnly(Outcome.REFUSED);
        assertThat(cluster.status(1)).isEmpty();
        assertThat(cluster.lastRefusal).endsWith("starling init --server api1");
        assertThat(cluster.init(1).orElseThrow().getFounded()).isTrue();
        assertThat(cluster.admin(1).awaitedInit()).isEmpty();
    }

    @Test
    void namesTheSeedThatIsMissingAndFoundsNothingLater() {
        start(0, 1);

        assertThat(cluster.init(0)).isEmpty();

        assertThat(cluster.lastRefusal).contains("no answer from n2");
        start(2);
        cluster.world.runFor(millis(5_000));
        assertThat(cluster.admin(0).awaitedInit()).isPresent();
    }

    @Test
    void aNodeThatIsNoSeedCanRunItAndARepeatChangesNothing() {
        start(0, 1, 2, 3);
        String id = cluster.init(3).orElseThrow().getClusterId();
        fill(4);

        assertThat(cluster.init(1)).contains(existing(id));

        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2})
    void callsThatRaceMakeOneClusterThoughASeedLosesPowerAsItIsFounded(int victim) {
        start(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> new Operator().init(cluster.admin(node)));
        assertThat(cluster.world.runUntil(() -> cluster.admin(0).awaitedInit().isEmpty(), millis(2_000)))
                .isTrue();

        node(victim).powerLoss();
        start(victim);

        fill(3);
        assertThat(IntStream.range(0, 3)
                        .mapToLong(node -> cluster.admin(node).cluster())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void anEmptiedSeedFoundsNothingBesideOneWithData() {
        found(3);
        emptyWithNotes(0, 1);
        node(2).crash();
        start(0, 1, 2);

        assertThat(cluster.init(0)).isEmpty();

        assertThat(cluster.lastRefusal).contains("A cluster exists already", "n2");
    }

    @Test
    void emptiedSeedsWaitOutAPartitionAndRejoin() {
        String id = moveOffTheSeeds();
        emptyWithNotes(0, 1, 2);
        cluster.world.network().isolate(SEEDS);
        start(0, 1, 2);
        cluster.world.runFor(millis(10_000));
        assertThat(cluster.place(1, 10)).containsOnly(Outcome.REFUSED);

        cluster.world.network().heal();
        cluster.world.runFor(millis(5_000));

        assertThat(cluster.status(0).orElseThrow().getClusterId()).isEqualTo(id);
        assertThat(cluster.seqsNear(10)).hasSize(100);
    }

    @Test
    void emptiedSeedsInReachOfTheirClusterJoinItEvenIfToldToReplaceIt() {
        String id = moveOffTheSeeds();
        emptyWithNotes(0, 1, 2);
        start(0, 1, 2);

        assertThat(cluster.init(0, id)).contains(existing(id));
    }

    @Test
    void emptiedSeedsRememberTheirClusterUntilThatOneIsGivenUp() {
        String id = found(3);
        cluster.world.nodes().forEach(SimNode::wipe);
        start(0, 1, 2);

        assertThat(cluster.init(0).orElseThrow().getRefusal()).contains("--replace " + id);
        assertThat(cluster.init(0, "abc").orElseThrow().hasRefusal()).isTrue();
        assertThat(cluster.init(0, id).orElseThrow().getClusterId())
                .isNotEmpty()
                .isNotEqualTo(id);
    }

    @Test
    void aMemberWithoutALeaderSpeaksForItsCluster() {
        cluster.roles.put(3, Set.of(Role.REGIONS));
        String id = found(4);
        emptyWithNotes(0, 1, 2);
        cluster.world.runFor(millis(2_000));
        start(0, 1, 2);

        assertThat(cluster.init(0).orElseThrow().getRefusal()).contains("called by a node of cluster " + id);
    }

    @Test
    void oneSeedThatIsGivenAnIdForbidsAnyFounding() {
        start(0, 1);
        cluster.clusterId = 0xabc;
        start(2);

        assertThat(cluster.init(0, "abc").orElseThrow().getRefusal()).contains("n2 was given the id of cluster abc");
    }

    @Test
    void anEmptyNodeJoinsOnlyTheClusterThatItIsGiven() {
        long id = ClusterId.parse(found(3));
        cluster.clusterId = id + 2;
        start(3);
        cluster.world.runFor(millis(5_000));
        assertThat(cluster.await(s -> true).getNodesCount()).isEqualTo(3);

        node(3).crash();
        cluster.clusterId = id;
        start(3);

        fill(4);
        assertThat(node(3).disk(Address.AGENT).list()).contains("cluster-" + ClusterId.text(id));
    }

    private String moveOffTheSeeds() {
        String id = found(6);
        IntStream.range(0, 3).forEach(cluster::drain);
        cluster.await(
                s -> IntStream.range(0, 3).allMatch(node -> s.getNodes(node).getDrained()));
        return id;
    }

    private String found(int nodes) {
        start(IntStream.range(0, nodes).toArray());
        String id = cluster.init(0).orElseThrow().getClusterId();
        fill(nodes);
        return id;
    }

    private void fill(int nodes) {
        cluster.await(s -> s.getNodesCount() == nodes && s.getProblemsCount() == 0);
        assertThat(cluster.place(100, 10)).containsOnly(Outcome.APPLIED);
    }

    private void emptyWithNotes(int... nodes) {
        for (int node : nodes) {
            node(node).wipe();
            node(node).notes.lose();
        }
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
    }

    private SimNode node(int node) {
        return cluster.world.node(name(node));
    }

    private static InitReply existing(String id) {
        return InitReply.newBuilder().setClusterId(id).build();
    }
}
