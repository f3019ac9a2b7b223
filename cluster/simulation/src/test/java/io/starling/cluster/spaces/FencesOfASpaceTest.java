package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.cluster.port.FencePort;
import io.starling.model.FenceRules;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a space's fences take of the whole cluster comes back. */
class FencesOfASpaceTest extends ThreeNodes {
    @Test
    void aDeletedSpacesFencesGoWithoutAnyFurtherCall() {
        put(named("couriers"));
        putFences("couriers", 5000);
        putFences("default", 1);

        delete("couriers", 0);
        world.runFor(millis(3_000));

        assertThat(nodes.status("a").orElseThrow().getFences().getFences()).isEqualTo(1);
        assertThat(nodes.status("a").orElseThrow().getProblemsList()).isEmpty();
    }

    @Test
    void aSpaceThatOpensAllTheStreamsOfEventsItCanLeavesAnotherItsFirst() {
        put(named("couriers"));
        for (int stream = 0; stream < FenceRules.READERS; stream++) {
            open("couriers");
        }

        assertThat(serves(open("couriers"))).isFalse();
        assertThat(serves(open("default"))).isTrue();
    }

    private FencePort.Events open(String space) {
        return in("a", space)
                .fences()
                .events(EventsRequest.newBuilder().setChannel("c").build());
    }

    private boolean serves(FencePort.Events events) {
        return nodes.<FencePort.EventBatch>ask(
                        reply -> events.next(new FencePort.EventsReply(reply, reply::unavailable)))
                .isPresent();
    }

    private void putFences(String space, int count) {
        List<FenceOp> ops = new ArrayList<>();
        for (int fence = 0; fence < count; fence++) {
            var op = FenceOp.newBuilder();
            op.getPutBuilder()
                    .setName("f" + fence)
                    .setVersion(1)
                    .setChannel("c")
                    .getCircleBuilder()
                    .setLon(1)
                    .setLat(1)
                    .setMeters(9);
            ops.add(op.build());
        }
        assertThat(nodes.<List<FenceResult>>ask(reply -> in("a", space).fences().change(ops, reply::done))
                        .orElseThrow())
                .allMatch(result -> result.getOutcome() == Outcome.APPLIED);
    }
}
