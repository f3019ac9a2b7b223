package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anExportGoesRoundABrokenLink(int follower) {
        var cluster = new LedgerCluster(3);
        String leader = cluster.awaitHealth().getLeader();
        String node =
                LEDGERS.stream().filter(name -> !name.equals(leader)).toList().get(follower);
        cluster.world.network().cut("gateway", node);
        cluster.world.network().cut(node, "gateway");
        cluster.run(3000);

        cluster.checkExport();
    }
}
