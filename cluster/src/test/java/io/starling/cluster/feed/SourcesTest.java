package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Shard;
import java.util.Arrays;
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

    @Test
    void aSilentPrimaryIsLeftOnceTheOthersHaveGoneOn() {
        var sources = new Sources();
        sources.onShards(shards("backup", "other", "primary"), 0);
        long[] through = new long[Shards.COUNT];

        for (long millis = 0; millis <= 250; millis += 10) {
            Arrays.fill(through, 1, Shards.COUNT, millis * 1000);
            assertThat(sources.review(through, 1, World.millis(millis))).isFalse();
        }
        Arrays.fill(through, 1, Shards.COUNT, 260_000);

        assertThat(sources.review(through, 1, World.millis(260))).isTrue();
        assertThat(sources.shardsByNode()).containsEntry("backup", Masks.of(0));
    }

    @Test
    void afterAPauseNoSourceIsLeftForBeingHeardLater() {
        var sources = new Sources();
        sources.onShards(shards("backup", "other", "primary"), 0);
        long[] through = new long[Shards.COUNT];
        sources.review(through, 1, World.millis(900));

        for (int heard = 8; heard <= Shards.COUNT; heard += 8) {
            Arrays.fill(through, 0, heard, 1_000_000);
            assertThat(sources.review(through, 1, World.millis(1_000 + 5 * heard)))
                    .isFalse();
        }
    }

    @Test
    void aHostThatHearsFewSourcesForLongTurnsAfterAll() {
        var sources = new Sources();
        sources.onShards(shards("backup", "other", "primary"), 0);
        long[] through = new long[Shards.COUNT];

        long millis = 0;
        while (millis < 5_000 && !sources.review(through, 1, World.millis(millis))) {
            millis += 10;
            through[0] = millis * 1000;
        }

        assertThat(millis).isBetween(1_000L, 1_600L);
        assertThat(sources.shardsByNode()).containsEntry("backup", ~Masks.of(0));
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
