package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.sim.SimNode;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What must still be there once all nodes have restarted, or most are lost. */
class AfterADisasterTest {
    @Test
    @ExpectedToFail(
            value = "loss-10: no running node rereads its catalog, so damage gathers until no good copy is left",
            withExceptions = AssertionError.class)
    void aFleetOutlivesCatalogsThatAreDamagedOneAfterAnother() {
        var cluster = new Disaster(1, 3);
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        for (int round = 0; round < 250; round++) {
            cluster.report("a", 10);
            cluster.world.runFor(millis(40));
        }
        for (String node : cluster.names) {
            flipABitOfTheCatalog(cluster.world.node(node));
            cluster.world.runFor(millis(60_000));
            cluster.awaitWhole("a", 3);
        }

        cluster.leaveOnly();
        cluster.names.forEach(cluster::start);
        cluster.world.runFor(millis(30_000));

        assertThat(cluster.nodes.<GetReply>ask(
                        reply -> cluster.nodes.ports("a").writes().get("car-0", reply)))
                .map(GetReply::hasObject)
                .contains(true);
    }

    @Test
    @ExpectedToFail(
            value = "late-6: recover drops every source if no voter survives",
            withExceptions = AssertionError.class)
    void aSourceStillCountsAfterARecoveryWithoutAVoter() {
        var cluster = new Disaster(1, 4);
        WholeNodes nodes = cluster.nodes;
        vouch(nodes, vouch(nodes, 0));
        ClusterStatus before = cluster.awaitWhole("a", 4);
        checkState(before.getSourcesCount() == 1);
        String survivor = before.getNodesList().stream()
                .filter(node -> !node.getVoter())
                .findAny()
                .orElseThrow()
                .getName();

        cluster.leaveOnly(survivor);
        cluster.recover(survivor);

        assertThat(nodes.status(survivor).orElseThrow().getSourcesList()).hasSize(1);
    }

    private static long vouch(WholeNodes nodes, long snapshot) {
        var request = VouchRequest.newBuilder();
        request.addWatermarksBuilder().setSource("fixes").setSnapshot(snapshot);
        return nodes.<VouchReply>ask(reply -> nodes.ports("a").writes().vouch(request.build(), reply))
                .orElseThrow()
                .getSnapshot();
    }

    private static void flipABitOfTheCatalog(SimNode node) {
        try (Disk.File file = node.disk(Address.LEDGER).open("catalog")) {
            checkState(file.size() > 0);
            byte[] middle = new byte[1];
            file.read(file.size() / 2, ByteBuffer.wrap(middle));
            middle[0] ^= 1;
            file.write(file.size() / 2, ByteBuffer.wrap(middle));
            file.sync();
        }
    }
}
