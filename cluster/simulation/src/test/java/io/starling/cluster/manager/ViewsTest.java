package io.starling.cluster.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.agent.HeldView;
import io.starling.cluster.sim.World;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.View;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewsTest {
    @Test
    void aMemberOnALongWayIsSentNoViewTwice() {
        var cluster = new TestCluster(3);
        String far = cluster.await(status -> true).getLeader().equals("n1") ? "n2" : "n1";
        cluster.world.network().lengthen(far, cluster.await(status -> true).getLeader(), World.millis(300));
        List<Long> versions = new ArrayList<>();
        cluster.world.network().tap((from, to, message) -> {
            if (to.node().equals(far) && message.getMember().getPoll().hasView()) {
                versions.add(message.getMember().getPoll().getView().getVersion());
            }
            return message;
        });

        cluster.start(3);
        cluster.world.runFor(World.millis(3000));

        assertThat(versions).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    @Test
    void aGatewayIsToldOfNoRegionOfAProcessThatAnotherHasFollowed() {
        var change = Reconfiguration.newBuilder()
                .addJoined(NodeRecord.newBuilder().setPeer(process("a", 2)).setApi("a:7000"));
        change.addRegionsBuilder().getRegionBuilder().setId(1).setOwner(process("a", 1));
        change.addRegionsBuilder().getRegionBuilder().setId(2).setOwner(process("a", 2));
        change.addRegionsBuilder().getRegionBuilder().setId(3).setOwner(process("b", 1));
        var configuration = new Configuration();
        configuration.apply(change.build());

        assertThat(new Views(configuration).newerThan("a", 0).orElseThrow().getRegionsList())
                .extracting(Region::getId)
                .containsExactly(2L, 3L);
    }

    @Test
    void aNewRegionIsAwaitedOnlyIfNoMemberServesItsBox() {
        var change = Reconfiguration.newBuilder()
                .addJoined(NodeRecord.newBuilder().setPeer(process("a", 1)))
                .addJoined(NodeRecord.newBuilder().setPeer(process("b", 1)));
        addRegion(change, 1, "0", "b", Region.Phase.SERVING);
        addRegion(change, 2, "1", "gone", Region.Phase.SERVING);
        addRegion(change, 3, "0", "a", Region.Phase.BUILDING);
        addRegion(change, 4, "1", "a", Region.Phase.BUILDING);
        var configuration = new Configuration();
        configuration.apply(change.build());

        assertThat(new Views(configuration).newerThan("a", 0).orElseThrow().getAwaitedRegionsList())
                .containsExactly(4L);
    }

    @Test
    void aGatewayIsSentOnlyTheRegionsThatHaveChanged() {
        var configuration = new Configuration();
        var first = Reconfiguration.newBuilder()
                .addJoined(NodeRecord.newBuilder().setPeer(process("a", 1)).setApi("a:7000"));
        LongStream.range(1, 100).forEach(id -> addRegion(first, id, "", "b", Region.Phase.SERVING));
        configuration.apply(first.build());
        var views = new Views(configuration);
        long held = views.newerThan("a", 0).orElseThrow().getVersion();

        var second = Reconfiguration.newBuilder().addDroppedRegions(7);
        addRegion(second, 8, "", "b", Region.Phase.RETIRING);
        configuration.apply(second.build());
        views.update();

        View sent = views.newerThan("a", held).orElseThrow();
        assertThat(sent.getRegionsList()).extracting(Region::getId).containsExactly(8L);
        assertThat(sent.getChanges().getDroppedRegionsList()).containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void changesAddUpToTheWholeViewWhateverIsLostOrLate(long seed) {
        var random = new SplittableRandom(seed);
        var configuration = new Configuration();
        var views = new Views(configuration);
        var held = new HeldView();
        long told = 0;
        for (int turn = 0; turn < 600; turn++) {
            var change = Reconfiguration.newBuilder().addDroppedRegions(random.nextInt(20));
            addRegion(
                    change,
                    random.nextInt(20),
                    "",
                    random.nextBoolean() ? "a" : "b",
                    Region.Phase.forNumber(random.nextInt(3)));
            if (turn == 0 || random.nextInt(20) == 0) {
                change.addJoinedBuilder()
                        .setPeer(process("a", 1))
                        .setApi("a:7000")
                        .setDuty(random.nextInt(4) == 0 ? NodeRecord.Duty.STANDBY : NodeRecord.Duty.LISTED);
            } else if (random.nextInt(5) == 0) {
                change.addJoinedBuilder()
                        .setPeer(process("h" + turn, 1))
                        .setHosts(1)
                        .setMachine("m" + turn % 4);
            }
            configuration.apply(change.build());
            views = random.nextInt(100) == 0 ? new Views(configuration) : views;
            views.update();
            told = random.nextInt(3) == 0 ? held.get().getVersion() : told;
            if (turn % 200 < 150 && random.nextBoolean()) {
                views.newerThan("a", told).ifPresent(held::take);
                View whole = new Views(configuration).newerThan("a", 0).orElseThrow();
                assertThat(held.get().toBuilder().setVersion(whole.getVersion()).build())
                        .isEqualTo(whole);
            }
        }
    }

    private static void addRegion(
            Reconfiguration.Builder change, long id, String path, String node, Region.Phase phase) {
        change.addRegionsBuilder()
                .setPath(path)
                .getRegionBuilder()
                .setId(id)
                .setOwner(process(node, 1))
                .setPhase(phase);
    }

    private static Peer process(String node, long incarnation) {
        return Peer.newBuilder().setNode(node).setIncarnation(incarnation).build();
    }
}
