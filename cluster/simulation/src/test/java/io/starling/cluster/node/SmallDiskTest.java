package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.starling.api.v1.Circle;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.FullDisk;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node's disk holds its fleet many times over, but not all the fleet's reports. */
class SmallDiskTest {
    private static final int CARS = 100;
    private static final int ROUNDS = 100;

    private final WholeNodes nodes = new WholeNodes();
    private final SimNode node = nodes.world.node("a");
    private final Map<String, Long> acknowledged = new TreeMap<>();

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
    void aBurstOfTheSameReportsNeverFillsIt() {
        reportEvery(20);

        assertThat(nodes.world.stops()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 2000})
    void aBurstStopsNoNodeOfThreeHoweverLargeTheOtherDisksAre(long megabytes) {
        for (String other : List.of("b", "c")) {
            nodes.world.node(other).diskBytes(megabytes << 20);
            nodes.start(other, List.of("a"));
        }
        node.diskBytes(6 << 20);
        nodes.world.runFor(millis(10_000));

        reportEvery(5);
        nodes.world.runFor(millis(20_000));

        assertThat(nodes.world.stops()).isEmpty();
        assertThat(nodes.status("a").orElseThrow().getProblemsList()).isEmpty();
        assertHasEveryWrite();
    }

    /** The room that is left holds about one record of the log, but not all checkpoints beside it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 10, 30, 50, 70, 90})
    void aDiskThatWasFilledBlindlyOpensWithEveryWriteThroughAPowerCut(int powerFailsAtSync) {
        fillBlindly();
        node.diskBytes(node.usedBytes() + (60 << 10));
        node.disk(Address.LEDGER).failPowerAtSync(powerFailsAtSync, node::powerLoss);

        if (powerFailsAtSync > 0) {
            assertThatThrownBy(() -> nodes.start("a", List.of("a"))).isInstanceOf(SimDisk.PowerFailure.class);
        }

        assertStartsWithEveryWrite();
    }

    @Test
    @ExpectedToFail(
            value = "crash-22: with no byte free and none to spare, nothing can be moved safely",
            withExceptions = AssertionError.class)
    void aDiskWithoutOneFreeByteOpens() {
        fillBlindly();
        node.diskBytes(node.usedBytes());

        assertStartsWithEveryWrite();
    }

    @Test
    void aDiskThatIsTooSmallForItsDataRefusesWritesUntilItIsEnlarged() {
        reportEvery(20);
        nodes.world.runFor(millis(20_000));
        node.crash();
        node.diskBytes(node.usedBytes() + (100 << 10));
        new FullDisk(node.disk(Address.LEDGER), Retention.DEFAULT, node.heapBytes()).makeRoom();
        node.diskBytes(900 << 10);
        nodes.start("a", List.of("a"));
        nodes.world.runFor(millis(120_000));

        assertThat(nodes.world.stops()).isEmpty();
        assertThat(nodes.place("a", 2)).isNotEqualTo(Outcome.APPLIED);
        assertThat(nodes.status("a").orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.contains("nearly full"));

        node.diskBytes(20 << 20);
        nodes.world.runFor(millis(3_000));
        assertThat(nodes.place("a", 3)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void eventsThatFindNoRoomWaitThroughARestartAndNoneIsLost() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        List<SimNode> all = cluster.names.stream().map(cluster.world::node).toList();
        all.forEach(each -> each.diskBytes(80 << 20, 66 << 20));
        int fences = 300;
        cluster.nodes
                .ports("a")
                .fences()
                .change(
                        IntStream.range(0, fences)
                                .mapToObj(fence -> FenceOp.newBuilder()
                                        .setPut(Fence.newBuilder()
                                                .setName("%0120d".formatted(fence))
                                                .setVersion(1)
                                                .setChannel("all")
                                                .setCircle(Circle.newBuilder()
                                                        .setLon(10)
                                                        .setLat(50)
                                                        .setMeters(100)))
                                        .build())
                                .toList(),
                        results -> {});
        cluster.world.runFor(millis(10_000));
        cluster.leaveOnly();
        cluster.names.forEach(cluster::start);
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.nodes.status("a").orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.contains("nearly full"));

        all.forEach(each -> each.diskBytes(80 << 20, 0));
        cluster.awaitWhole("a", 3);
        cluster.move("a", 10);
        Map<String, Integer> counts = new TreeMap<>();
        List<String> cursors = new ArrayList<>(List.of(""));
        Map<String, Integer> some;
        do {
            some = cluster.events("a", cursors.get(cursors.size() - 1), cursors::add);
            some.forEach((event, count) -> counts.merge(event, count, Integer::sum));
        } while (!some.isEmpty());
        assertThat(counts.values()).hasSize(fences).containsOnly(Disaster.CARS);
    }

    @Test
    void aNodeIsNeitherDrainedNorSettledBesideAFullDisk() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        cluster.world.node("c").diskBytes(80 << 20, 72 << 20);
        cluster.world.runFor(millis(5_000));

        ClusterStatus status = cluster.drain("a", DrainRequest.newBuilder().setNode("b"));

        assertThat(status.getNodesList()).noneMatch(NodeStatus::getDraining);
        assertThat(status.getUnsettled()).isNotEmpty();
    }

    @Test
    void aWriteThatFailsForFullDisksIsToldSo() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        cluster.names.forEach(name -> cluster.world.node(name).diskBytes(80 << 20, 72 << 20));
        cluster.world.runFor(millis(5_000));
        checkState(cluster.nodes.status("a").orElseThrow().getProblemsList().stream()
                .anyMatch(problem -> problem.contains("nearly full")));
        var request = WriteRequest.newBuilder();
        request.addWritesBuilder().setId("van").setSeq(1).setLon(13).setLat(52);
        var writes = cluster.nodes.ports("a").writes();

        WriteReply reply = cluster.nodes
                .<WriteReply>ask(then -> writes.write(request.build(), Arrival.live(writes.nanos()), then::done))
                .orElseThrow();

        checkState(reply.getOutcomes(0) != Outcome.APPLIED);
        assertThat(reply.getReason()).containsIgnoringCase("disk");
    }

    private void fillBlindly() {
        node.hideDiskSize();
        for (int sent = 0; sent < ROUNDS * CARS && node.up(); sent += 5) {
            report(sent % CARS, 5, 1 + sent / CARS);
            nodes.world.runFor(millis(3));
        }
        checkState(!node.up() && acknowledged.size() == CARS);
    }

    private void assertStartsWithEveryWrite() {
        assertThatCode(() -> nodes.start("a", List.of("a"))).doesNotThrowAnyException();
        nodes.world.runFor(millis(10_000));

        assertThat(node.up()).isTrue();
        assertHasEveryWrite();
    }

    private void assertHasEveryWrite() {
        assertThat(acknowledged).hasSize(CARS);
        assertThat(nodes.place("a", 2)).isEqualTo(Outcome.APPLIED);
        acknowledged.forEach((id, seq) -> assertThat(
                        nodes.<GetReply>ask(reply -> nodes.ports("a").writes().get(id, reply))
                                .orElseThrow()
                                .getObject()
                                .getSeq())
                .isGreaterThanOrEqualTo(seq));
    }

    private void reportEvery(long ms) {
        for (int seq = 1; seq <= ROUNDS && node.up(); seq++) {
            report(0, CARS, seq);
            nodes.world.runFor(millis(ms));
        }
    }

    private void report(int firstCar, int cars, long seq) {
        var request = WriteRequest.newBuilder();
        for (int car = firstCar; car < firstCar + cars; car++) {
            request.addWritesBuilder()
                    .setId("car-" + car)
                    .setSeq(seq)
                    .setLon(13)
                    .setLat(52)
                    .getTagsBuilder()
                    .addAllValues(tagsOf(car));
        }
        var writes = nodes.ports("a").writes();
        writes.write(request.build(), Arrival.live(writes.nanos()), reply -> {
            for (int i = 0; i < cars; i++) {
                if (reply.getOutcomes(i) == Outcome.APPLIED) {
                    acknowledged.merge(request.getWrites(i).getId(), seq, Math::max);
                }
            }
        });
    }

    private static List<String> tagsOf(int car) {
        return IntStream.range(0, 40)
                .mapToObj(tag -> car + "-" + tag + "x".repeat(95))
                .toList();
    }
}
