package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.sim.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungDiskTest {
    private final Disaster cluster = new Disaster(1, 7);
    private final World world = cluster.world;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpareNodeWhoseDiskHangsHoldsUpNoRepair(boolean sinceItsStart) {
        cluster.move("a", 10);
        world.runFor(millis(40_000));
        List<String> keepers = status().getShardsList().stream()
                .flatMap(shard -> shard.getReplicasList().stream())
                .distinct()
                .sorted()
                .toList();
        String spare = cluster.names.stream()
                .filter(node -> !keepers.contains(node))
                .findFirst()
                .orElseThrow();
        String lost = keepers.get(keepers.size() - 1);
        world.node(spare).laneDelay(millis(600_000), millis(600_001));
        if (sinceItsStart) {
            world.node(spare).crash();
            cluster.start(spare);
        }

        world.node(lost).powerLoss();
        world.runFor(millis(60_000));

        assertThat(status().getShardsList()).allSatisfy(shard -> {
            assertThat(shard.getReplicasList()).doesNotContain(lost, spare);
            assertThat(shard.getCopies()).isEqualTo(3);
        });
    }

    private ClusterStatus status() {
        return cluster.nodes.status("a").orElseThrow();
    }
}
