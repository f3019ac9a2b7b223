package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.FeedOffer;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourcesTest {
    private static final int STEP_MILLIS = 10;

    private final long[] through = new long[Shards.COUNT];
    private final Sources sources = new Sources(through);
    private final Set<String> silent = new HashSet<>();
    private final Set<String> busy = new HashSet<>();
    private final Map<String, Integer> lateMillis = new HashMap<>();
    private long stuck;
    private boolean cuts = true;
    private long millis;
    private long snapshot = 10_000_000;
    private int moves;

    /** Shard 0 is read from the first node, and the others from the third. */
    SourcesTest() {
        List<Shard> layout = new ArrayList<>(shards("third", "second", "first"));
        layout.set(0, shards("first", "second", "third").get(0));
        sources.onShards(layout, 0);
        run(100);
    }

    @Test
    void aSilentSourceIsLeftOnceTheOthersHaveGoneOn() {
        silent.add("first");

        assertThat(millisUntilAMove()).isBetween(60L, 80L);
        assertThat(sources.shardsByNode()).containsEntry("second", Masks.of(0));
    }

    @Test
    void aSlowSourceIsLeftAsSoon() {
        lateMillis.put("first", 100);

        assertThat(millisUntilAMove()).isBetween(60L, 80L);
    }

    @Test
    void aSecondSilentCopyIsPassedOver() {
        silent.addAll(List.of("first", "second"));

        assertThat(millisUntilAMove()).isLessThan(120L);
        assertThat(sources.shardsByNode()).containsOnlyKeys("third");
    }

    @Test
    void aHostStaysWithItsSecondChoiceWhenTheShardGetsANewCopy() {
        silent.add("first");
        millisUntilAMove();

        sources.onShards(shards("first", "second", "third", "empty"), World.millis(millis));
        run(1_000);

        assertThat(sources.shardsByNode()).containsEntry("second", Masks.of(0)).containsOnlyKeys("second", "third");
    }

    @Test
    void aPauseInTheCutsTurnsNobodyAway() {
        cuts = false;
        run(1_000);
        cuts = true;
        snapshot += 1_000_000;
        silent.add("first");
        run(50);
        silent.clear();
        run(1_000);

        assertThat(moves).isZero();
    }

    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {300, 900, 1_000, 1_100})
    void aSourceThatIsLostInAPauseOfTheCutsIsLeftWithinIt(int pauseMillis) {
        silent.add("first");
        cuts = false;
        assertThat(millisUntilAMove()).isBetween(90L, 110L);
        run(pauseMillis);
        cuts = true;
        run(STEP_MILLIS);
        assertThat(through).containsOnly(snapshot);
        assertThat(moves).isOne();
    }

    @Test
    void aLateSourceIsKeptWhileTheOthersHaveNoRoom() {
        busy.addAll(List.of("second", "third"));
        lateMillis.put("first", 400);
        run(5_000);
        assertThat(moves).isZero();

        silent.add("first");
        assertThat(millisUntilAMove()).isLessThan(150L);
    }

    @Test
    void aShardThatIsLateWhereverItGoesMovesEverMoreSeldom() {
        stuck = Masks.of(0);
        run(4_000);

        assertThat(moves).isBetween(1, 6);
    }

    @Test
    void aShardGoesBackOnlyOnceItsFirstCopyIsOnTime() {
        silent.add("first");
        run(30_000);
        silent.clear();
        lateMillis.put("first", 50);
        run(5_000);
        assertThat(moves).isOne();

        lateMillis.clear();
        run(1_100);
        assertThat(sources.shardsByNode()).containsEntry("first", Masks.of(0));
    }

    @Test
    void aSoleSourceIsLeftWithoutAnotherToCompareItWith() {
        sources.onShards(shards("first", "second", "third"), World.millis(millis));
        run(100);
        assertThat(sources.shardsByNode()).containsOnlyKeys("first");
        silent.add("first");

        assertThat(millisUntilAMove()).isBetween(90L, 130L);
        assertThat(sources.shardsByNode()).doesNotContainKey("first");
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
        sources.onShards(layout, World.millis(millis));
        for (int spell = 0; spell < 6; spell++) {
            stuck = random.nextLong();
            run(500);
        }
        stuck = 0;
        silent.add("a");
        run(500);

        assertThat(through).containsOnly(snapshot);
    }

    private long millisUntilAMove() {
        long began = millis;
        for (int before = moves; moves == before && millis - began < 10_000; ) {
            run(STEP_MILLIS);
        }
        return millis - began;
    }

    private void run(int forMillis) {
        for (long end = millis + forMillis; millis < end; ) {
            millis += STEP_MILLIS;
            if (cuts) {
                snapshot += 1_000 * STEP_MILLIS;
                sources.shardsByNode().forEach(this::feed);
            }
            sources.review(World.millis(millis)).forEach(this::answer);
        }
    }

    private void feed(String node, long shards) {
        if (!silent.contains(node)) {
            sources.onHeard(shards, World.millis(millis));
            Masks.forEach(shards & ~stuck, shard -> through[shard] = Math.max(through[shard], reached(node)));
        }
    }

    private void answer(String node, long shards) {
        FeedOffer.Builder offer =
                FeedOffer.newBuilder().setProbeNanos(World.millis(millis)).setBusy(busy.contains(node));
        offer.addReachedBuilder().setShards(shards).setSnapshot(reached(node));
        moves += !silent.contains(node) && sources.onOffer(node, offer.build(), World.millis(millis)) ? 1 : 0;
    }

    private long reached(String node) {
        return snapshot - 1_000L * lateMillis.getOrDefault(node, 0);
    }

    private static List<Shard> shards(String... copies) {
        return Collections.nCopies(
                Shards.COUNT, Shard.newBuilder().addAllReplicas(List.of(copies)).build());
    }
}
