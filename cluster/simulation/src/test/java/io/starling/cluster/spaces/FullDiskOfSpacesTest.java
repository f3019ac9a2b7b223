package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Space;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Retention;
import io.starling.cluster.node.Operator;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.sim.SimNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** One space has a few old events, and another many new ones. An operator lowers their limit, since the disk is full. */
class FullDiskOfSpacesTest {
    private static final int CARS = 100;
    private static final long DISK_BYTES = 800 << 20;

    private final WholeNodes nodes = new WholeNodes();
    private final SimNode node = nodes.world.node("a");
    private final Operator operator = new Operator();
    private Ports ports;

    @Test
    void onlyTheSpaceWithMostLosesEvents() throws IOException {
        node.diskBytes(DISK_BYTES);
        start(64 << 20);
        var unused = nodes.<Space>ask(
                reply -> ports.spaces().put(Space.newBuilder().setName("flood").build(), reply, Assertions::fail));
        putFences("default", 1);
        putFences("flood", 50);
        drive("default", 1);
        for (int seq = 1; seq <= 10; seq++) {
            drive("flood", seq);
        }
        nodes.world.runFor(millis(6_000));
        node.crash();
        assertThat(eventBytes()).isGreaterThan(4 << 20);

        // Too little for any new event.
        node.diskBytes(DISK_BYTES, DISK_BYTES - node.usedBytes() - (40 << 20));
        start(2 << 20);

        assertThat(eventBytes()).isLessThan(2 << 20);
        node.diskBytes(DISK_BYTES);
        nodes.world.runFor(millis(2_000));
        assertThat(eventsOf("default")).isEqualTo(CARS);
    }

    private void start(long eventBytes) {
        var retention = new Retention(Retention.DEFAULT.micros(), eventBytes);
        var settings = new NodeSettings(
                "a", List.of("a"), "a:7000", "a", "", 1, EnumSet.allOf(NodeSettings.Role.class), 0, retention, false);
        ports = operator.start(settings, node, Level.unstored(), () -> {})
                .ports()
                .orElseThrow();
        nodes.world.runFor(millis(5_000));
    }

    private long eventBytes() {
        long bytes = 0;
        for (String name : node.disk(Address.LEDGER).list()) {
            try (var file = node.disk(Address.LEDGER).open(name)) {
                bytes += name.startsWith("events-") ? file.size() : 0;
            }
        }
        return bytes;
    }

    private Ports in(String space) {
        return ports.spaces().find(space).orElseThrow();
    }

    private void putFences(String space, int count) {
        List<FenceOp> ops = new ArrayList<>();
        for (int fence = 0; fence < count; fence++) {
            var op = FenceOp.newBuilder();
            op.getPutBuilder()
                    .setName("%0120d".formatted(fence))
                    .setVersion(1)
                    .setChannel("c")
                    .getCircleBuilder()
                    .setLon(1)
                    .setLat(0)
                    .setMeters(100);
            ops.add(op.build());
        }
        var unused = nodes.<List<FenceResult>>ask(reply -> in(space).fences().change(ops, reply::done));
    }

    /** Into the fences with an odd number, and else out of them. */
    private void drive(String space, int seq) {
        var request = WriteRequest.newBuilder();
        for (int car = 0; car < CARS; car++) {
            request.addWrites(Write.newBuilder()
                    .setId("car-" + car)
                    .setSeq(seq)
                    .setLon(seq % 2)
                    .setLat(0));
        }
        var unused = nodes.<WriteReply>ask(reply -> in(space).writes().write(request.build(), reply::done));
    }

    private int eventsOf(String space) throws IOException {
        FencePort.Events events = in(space)
                .fences()
                .events(EventsRequest.newBuilder().setChannel("c").build());
        int[] count = {0};
        for (int batch = 0; batch < 10; batch++) {
            nodes.<FencePort.EventBatch>ask(reply -> events.next(new FencePort.EventsReply(reply, reply::unavailable)))
                    .orElseThrow()
                    .forEach((bytes, from, to, at) -> count[0]++);
        }
        return count[0];
    }
}
