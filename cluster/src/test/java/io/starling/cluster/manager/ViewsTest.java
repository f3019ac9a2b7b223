package io.starling.cluster.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import org.junit.jupiter.api.Test;

class ViewsTest {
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
