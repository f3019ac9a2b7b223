package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.model.SpacePrefix;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that are answered at one snapshot, while their hosts are late. */
class BatchesTest {
    private static final int FAR_E7 = Town.STEPS * 3 / 4 * Town.STEP_E7;

    /** The first lies in the region of h0, and the second in that of h3. */
    private static final List<Query> CORNERS =
            List.of(square(0, 0, Town.STEPS / 4), square(FAR_E7, FAR_E7, Town.STEPS / 4));

    private final Rig rig = new Rig(1, OBJECTS);
    private final Callers callers = new Callers();

    @Test
    void aBatchSeesEarlierWritesThoughItsGatewayAndHostsAreBehind() {
        rig.cutDelayNanos = millis(80);
        Rig.HOSTS.forEach(host -> rig.world.network().lengthen(Rig.LEDGER, host, millis(80)));
        rig.world.runFor(millis(200));

        callers.askAll(rig, CORNERS);
        rig.world.runFor(millis(200));

        assertThat(callers.outcomes).containsExactly("answered");
    }

    /** One host trails steadily. The other pauses, and then passes it by applying several snapshots as one. */
    @ParameterizedTest(name = "a pause of {0} ms")
    @ValueSource(ints = {50, 70, 90})
    void aBatchTakesNoSnapshotThatAHostHasSkipped(int pauseMillis) {
        rig.changesPerCut = OBJECTS;
        rig.world.network().lengthen(Rig.GATEWAY, "h3", millis(40));
        rig.world.network().lengthen("h3", Rig.GATEWAY, millis(100));
        for (int batch = 0; batch < 5; batch++) {
            rig.world.runFor(millis(500));
            callers.askAll(rig, CORNERS);
            rig.world.runFor(millis(30));
            rig.world.node("h0").pause();
            rig.world.runFor(millis(pauseMillis));
            rig.world.node("h0").resume();
        }
        rig.world.runFor(millis(500));

        assertThat(callers.outcomes).hasSize(5).containsOnly("answered");
    }

    @Test
    void whatIsOverALimitIsRefusedBeforeItWaitsForTheActor() {
        List<Query> large = Collections.nCopies(10_000, Callers.nearest(0, 1));
        long chargedBefore = rig.world.node(Rig.GATEWAY).room().usedBytes();
        for (int caller = 0; caller < 8; caller++) {
            rig.gateway.queryAll(large, Reply.of(all -> {}, callers.outcomes::add));
        }
        for (int caller = 0; caller < 20_002; caller++) {
            rig.gateway.query(large.get(0), Reply.of(one -> {}, callers.outcomes::add));
        }

        assertThat(callers.outcomes).hasSize(3 + 2).allMatch(reason -> reason.contains("its limit"));
        assertThat(rig.world.node(Rig.GATEWAY).room().usedBytes() - chargedBefore)
                .isGreaterThan(70_000L * 500);
    }

    @Test
    void aSpaceThatAsksLittleIsLetInThoughAnotherIsAtTheLimits() {
        Query small = Callers.nearest(0, 1);
        List<String> refusals = new ArrayList<>();
        for (int caller = 0; caller < 5; caller++) {
            rig.gateway.queryAll(Collections.nCopies(10_000, small), Reply.of(all -> {}, refusals::add));
        }
        for (int caller = 0; caller < 20_000; caller++) {
            rig.gateway.query(small, Reply.of(one -> {}, refusals::add));
        }
        Query ofNeighbour = SpacePrefix.query(1, small);

        rig.gateway.queryAll(List.of(ofNeighbour), Reply.of(all -> {}, refusals::add));
        for (int caller = 0; caller < 200; caller++) {
            rig.gateway.query(ofNeighbour, Reply.of(one -> {}, refusals::add));
        }
        assertThat(refusals).isEmpty();

        rig.gateway.query(ofNeighbour, Reply.of(one -> {}, refusals::add));
        rig.gateway.query(small, Reply.of(one -> {}, refusals::add));
        assertThat(refusals).hasSize(2).allMatch(reason -> reason.contains("its limit"));
    }

    /** The gateway is never without an area that waits for its first result. Only a batch refers to its reply. */
    @Test
    void anAnsweredBatchIsLetGoWhileOtherQueriesWait() {
        List<WeakReference<Object>> replies = new ArrayList<>();
        for (int cut = 0; cut < 100; cut++) {
            for (int i = 0; i < 100; i++) {
                rig.gateway.query(square(0, 0, Town.STEPS), Reply.of(answer -> {}, reason -> {}));
            }
            if (cut < 10) {
                Reply<List<Answers>> reply = Reply.of(all -> callers.outcomes.add("answered"), callers.outcomes::add);
                replies.add(new WeakReference<>(reply));
                rig.gateway.queryAll(CORNERS, reply);
            }
            rig.world.runFor(millis(10));
        }
        assertThat(callers.outcomes).hasSize(10).containsOnly("answered");

        System.gc();
        assertThat(replies).allMatch(reply -> reply.refersTo(null));
    }
}
