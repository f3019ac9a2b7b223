package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node's disk holds its fleet many times over, but not all the fleet's reports. */
class SmallDiskTest {
    private static final int CARS = 100;
    private static final int ROUNDS = 100;

    private final WholeNodes nodes = new WholeNodes();
    private final SimNode node = nodes.world.node("a");

    @BeforeEach
    void start() {
        node.diskBytes(20 << 20);
        nodes.world.expectStops(stop ->
                SimDisk.FULL.equals(Throwables.getRootCause(stop.cause()).getMessage()));
        nodes.start("a", List.of("a"));
        nodes.world.runFor(millis(5000));
        checkState(nodes.place("a", 1) == Outcome.APPLIED);
    }

    @Test
    void steadyReportsNeverFillIt() {
        reportEvery(600);

        assertThat(nodes.world.stops()).isEmpty();
        assertThat(node.bytesWritten()).isGreaterThan(30 << 20);
    }

    @Test
    @ExpectedToFail(
            value = "crash-22: a burst's log fills the disk, since no write is refused for lack of it",
            withExceptions = AssertionError.class)
    void aBurstOfTheSameReportsNeverFillsIt() {
        reportEvery(20);

        assertThat(nodes.world.stops()).isEmpty();
    }

    private void reportEvery(long ms) {
        for (int seq = 1; seq <= ROUNDS && node.up(); seq++) {
            var request = WriteRequest.newBuilder();
            for (int car = 0; car < CARS; car++) {
                request.addWritesBuilder()
                        .setId("car-" + car)
                        .setSeq(seq)
                        .setLon(13)
                        .setLat(52)
                        .getTagsBuilder()
                        .addAllValues(tagsOf(car));
            }
            var writes = nodes.ports("a").writes();
            writes.write(request.build(), Arrival.live(writes.nanos()), reply -> {});
            nodes.world.runFor(millis(ms));
        }
    }

    private static List<String> tagsOf(int car) {
        return IntStream.range(0, 40)
                .mapToObj(tag -> car + "-" + tag + "x".repeat(95))
                .toList();
    }
}
