package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Shard;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourcesTest {
    @Test
    void aHostStaysWithItsBackupWhenTheShardGetsANewCopy() {
        var sources = new Sources();
        sources.onShards(shards("backup", "other", "primary"), 0);
        sources.turn(0, 0);

        sources.onShards(shards("backup", "other", "primary", "empty"), 0);

        assertThat(sources.shardsByNode()).containsEntry("backup", Masks.of(0)).containsOnlyKeys("backup", "primary");
    }

    private static List<Shard> shards(String... copies) {
        Shard shard = Shard.newBuilder()
                .setEpoch(1)
                .addAllReplicas(List.of(copies))
                .setPrimary(Peer.newBuilder().setNode("primary"))
                .build();
        return Collections.nCopies(Shards.COUNT, shard);
    }
}
