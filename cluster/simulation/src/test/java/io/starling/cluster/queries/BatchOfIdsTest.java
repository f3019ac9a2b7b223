package io.starling.cluster.queries;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchOfIdsTest {
    private static final long HEAP_BYTES = 128 << 20;

    @Test
    void aBatchIsRefusedUnlessItsAnswersFitTheHeap() {
        LongStream.rangeClosed(1, 8).forEach(seed -> askForTooMuch(new WholeNodes(seed)));
    }

    private static void askForTooMuch(WholeNodes nodes) {
        nodes.world.node("a").heapBytes(HEAP_BYTES);
        nodes.start("a", List.of("a"));
        nodes.world.runFor(millis(5_000));
        var query = Query.newBuilder();
        for (int car = 0; car < 20; car++) {
            var report =
                    Write.newBuilder().setId("car-" + car).setSeq(1).setLon(1).setLat(1);
            IntStream.range(0, 64).forEach(tag -> report.getTagsBuilder().addValues("%0128d".formatted(tag)));
            checkState(nodes.write("a", report.build()) == Outcome.APPLIED);
            query.getIdsBuilder().addValues(report.getId());
        }
        NodeRoom room = nodes.world.node("a").room();
        List<Long> heldBytes = new ArrayList<>();

        nodes.ports("a")
                .queries()
                .queryAll(
                        Collections.nCopies(800, query.build()),
                        Reply.of(
                                answers -> heldBytes.add(room.usedBytes()),
                                refusal -> heldBytes.add(room.usedBytes())));
        List<String> ofSmall = new ArrayList<>();
        query.getIdsBuilder().clearValues().addValues("car-0");
        nodes.ports("a")
                .queries()
                .queryAll(List.of(query.build()), Reply.of(answers -> ofSmall.add("answered"), ofSmall::add));
        checkState(nodes.world.runUntil(() -> !heldBytes.isEmpty() && !ofSmall.isEmpty(), millis(5_000)));

        assertThat(ofSmall).containsExactly("answered");

        assertThat(heldBytes.get(0)).isLessThan(HEAP_BYTES);
    }
}
