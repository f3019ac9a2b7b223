package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node c is away until the others have forgotten the editions of fences that its tables would have to meet next. */
class MissedFencesTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private long seq;

    @BeforeEach
    void moveFencesWithoutIt() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(8_000));
        assertThat(nodes.place("a", ++seq)).isEqualTo(Outcome.APPLIED);
        world.node("c").crash();
        world.runFor(millis(2_000));
        for (int version = 1; version <= 6; version++) {
            putFences(version);
            world.runFor(millis(3_000));
        }
    }

    @Test
    void itCatchesUpThoughNobodyWrites() {
        nodes.start("c", ALL);

        assertThreeCopiesSoon();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1_200, 2_000})
    void itCatchesUpAfterAPowerCutOnItsWay(int afterMillis) {
        nodes.start("c", ALL);
        world.runFor(millis(afterMillis));
        world.node("c").powerLoss();
        nodes.start("c", ALL);

        assertThreeCopiesSoon();
    }

    @Test
    void itTakesThePlaceOfALeaderThatCrashes() {
        nodes.start("c", ALL);
        world.runFor(millis(6_000));
        world.node(nodes.status("a").orElseThrow().getLeader()).crash();
        world.runFor(millis(20_000));

        assertThat(nodes.place("c", ++seq)).isEqualTo(Outcome.APPLIED);
    }

    private void assertThreeCopiesSoon() {
        world.runFor(millis(20_000));
        assertThat(nodes.status("a").orElseThrow().getShardsList())
                .isNotEmpty()
                .allMatch(shard -> shard.getCopies() == 3);
    }

    private void putFences(int version) {
        List<FenceOp> ops =
                IntStream.range(0, 3_000).mapToObj(fence -> put(fence, version)).toList();
        assertThat(nodes.<List<FenceResult>>ask(
                                reply -> nodes.ports("a").fences().change(ops, reply::done))
                        .orElseThrow())
                .allMatch(result -> result.getOutcome() == Outcome.APPLIED);
    }

    private static FenceOp put(int fence, int version) {
        var op = FenceOp.newBuilder();
        op.getPutBuilder()
                .setName("f" + fence)
                .setVersion(version)
                .setChannel("all")
                .getCircleBuilder()
                .setLon(10 + fence / 1e3)
                .setLat(50)
                .setMeters(20 + version);
        return op.build();
    }
}
