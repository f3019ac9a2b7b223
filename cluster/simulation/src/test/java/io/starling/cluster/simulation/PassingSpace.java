package io.starling.cluster.simulation;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Space;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Stamp;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assertions;

/** A space that is made, filled past its limit and deleted, again and again. No other may notice, and all copies must agree. */
final class PassingSpace {
    private static final String NAME = "passing";

    private final Cluster cluster;
    private final SplittableRandom random;
    private final Inputs inputs;
    private long seq;

    PassingSpace(Cluster cluster) {
        this.cluster = cluster;
        random = cluster.world.random().split();
        inputs = new Inputs(random.split());
    }

    void act() {
        cluster.anyGateway().ifPresent(gateway -> gateway.call(() -> act(gateway.in(NAME))));
    }

    private void act(Ports ports) {
        int kind = random.nextInt(16);
        long seen = ports.spaces().seen(0, new Stamp(ports.writes().stampTime(), 0));
        if (kind == 0) {
            ports.spaces()
                    .delete(
                            DeleteSpaceRequest.newBuilder()
                                    .setName(NAME)
                                    .setSeen(seen)
                                    .build(),
                            Reply.of(existed -> {}, reason -> {}));
        } else if (kind < 3) {
            Space space = Space.newBuilder()
                    .setName(NAME)
                    .setMaxIds(random.nextInt(20))
                    .setWritesPerSecond(50)
                    .setSeen(seen)
                    .build();
            ports.spaces().put(space, Reply.of(made -> {}, reason -> {}), Assertions::fail);
        } else if (kind == 3) {
            var fence = Fence.newBuilder()
                    .setName(FenceWriters.FENCES.get(0))
                    .setVersion(++seq)
                    .setChannel("a")
                    .setWithin(Inputs.everything().getWithin());
            ports.fences().change(List.of(FenceOp.newBuilder().setPut(fence).build()), results -> {});
        } else {
            var request = WriteRequest.newBuilder()
                    .setSent(ports.writes().stampTime())
                    .addWrites(inputs.mark(inputs.id(), false));
            for (int count = 0; count < 8; count++) {
                request.addWrites(
                        inputs.report(inputs.id(), 0, ++seq, 0).toBuilder().clearFixTime());
            }
            ports.writes().write(request.build(), new Arrival(ports.writes().nanos(), Arrival.Kind.BULK), reply -> {});
        }
    }
}
