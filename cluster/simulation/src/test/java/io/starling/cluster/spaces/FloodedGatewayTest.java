package io.starling.cluster.spaces;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FloodedGatewayTest extends ThreeNodes {
    @Test
    @ExpectedToFail(
            value = "K25: the live writes of all spaces wait in one line",
            withExceptions = AssertionError.class)
    void oneSpacesFloodOfLiveWritesHoldsUpNoOthers() {
        put(named("couriers"));
        world.network().capacity("a", 20);
        checkState(aCouriersReportAppliesInTime(0));

        for (int request = 1; request <= 50; request++) {
            send("default", request, 2_000, outcome -> {});
        }

        assertThat(aCouriersReportAppliesInTime(1)).isTrue();
    }

    private boolean aCouriersReportAppliesInTime(int request) {
        List<Outcome> outcomes = new ArrayList<>();
        send("couriers", request, 1, outcomes::add);
        return world.runUntil(() -> outcomes.contains(Outcome.APPLIED), millis(500));
    }

    private void send(String space, int request, int reports, Consumer<Outcome> then) {
        var writes = WriteRequest.newBuilder();
        for (int i = 0; i < reports; i++) {
            writes.addWritesBuilder()
                    .setId(i + "-of-the-request-" + request)
                    .setSeq(1)
                    .setLon(13 + i * 1e-4)
                    .setLat(52);
        }
        WritePort port = in("a", space).writes();
        port.write(writes.build(), Arrival.live(port.nanos()), reply -> then.accept(reply.getOutcomes(0)));
    }
}
