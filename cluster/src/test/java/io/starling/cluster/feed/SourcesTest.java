package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourcesTest {
    private final Sources sources = new Sources();
    private final long[] through = new long[Shards.COUNT];

    SourcesTest() {
        sources.onShards(shards("first", "second", "third"));
    }

    @Test
    void aHostStaysWithItsSecondChoiceWhenTheShardGetsANewCopy() {
        sources.turnFromGone(0, 0);
        sources.onShards(shards("first", "second", "third", "empty"));
        assertThat(sources.shardsByNode()).containsEntry("second", Masks.of(0)).containsOnlyKeys("first", "second");
    }

    @Test
    void aSilentSourceIsLeftOnceTheOthersHaveGoneOn() {
        long millis = 0;
        while (!sources.review(through, World.millis(millis))) {
            millis += 10;
            Arrays.fill(through, 1, Shards.COUNT, millis * 1000);
        }
        assertThat(millis).isBetween(60L, 80L);
        assertThat(sources.shardsByNode()).containsEntry("second", Masks.of(0));
    }

    @Test
    void aPauseInTheCutsTurnsNobodyAway() {
        sources.review(through, World.millis(100));
        for (int heard = 8; heard <= Shards.COUNT; heard += 8) {
            Arrays.fill(through, 0, heard, 1_000_000);
            assertThat(sources.review(through, World.millis(1_000 + heard))).isFalse();
        }
    }

    @Test
    void aSourceThatStaysSilentIsSeldomTried() {
        List<Long> tries = new ArrayList<>();
        for (long millis = 0; millis < 30_000; millis += 10) {
            boolean atFirst = sources.shardsByNode().get("first") == Masks.ALL;
            Arrays.fill(through, atFirst ? 1 : 0, Shards.COUNT, millis * 1000);
            if (sources.review(through, World.millis(millis)) && !atFirst) {
                tries.add(millis / 1000);
            }
        }
        assertThat(tries).containsExactly(4L, 12L, 20L, 28L);
    }

    @Test
    void aSoleSourceIsLeftWithoutAnotherToCompareItWith() {
        assertThat(sources.shardsByNode()).containsOnlyKeys("first");
        long millis = 0;
        while (!sources.review(through, World.millis(millis))) {
            millis += 10;
        }
        assertThat(millis).isBetween(200L, 300L);
        assertThat(sources.shardsByNode()).containsOnlyKeys("second");
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aLostSourceIsSoonLeftHoweverUnsteadyAllWereBefore(long seed) {
        var random = new Random(seed);
        List<String> nodes = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
        List<Shard> layout = new ArrayList<>();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Collections.shuffle(nodes, random);
            layout.add(Shard.newBuilder().addAllReplicas(nodes.subList(0, 3)).build());
        }
        sources.onShards(layout);
        long stuck = 0;
        for (long millis = 10; millis <= 3_500; millis += 10) {
            boolean lost = millis > 3_000;
            stuck = lost ? 0 : millis % 500 == 10 ? random.nextLong() : stuck;
            long snapshot = millis * 1000;
            long moving = ~stuck & ~(lost ? sources.shardsByNode().getOrDefault("a", 0L) : 0);
            Masks.forEach(moving, shard -> through[shard] = snapshot);
            sources.review(through, World.millis(millis));
        }
        assertThat(through).containsOnly(3_500_000);
    }

    private static List<Shard> shards(String... copies) {
        return Collections.nCopies(
                Shards.COUNT, Shard.newBuilder().addAllReplicas(List.of(copies)).build());
    }
}
