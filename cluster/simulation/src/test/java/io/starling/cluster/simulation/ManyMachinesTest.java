package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Loses a machine of each role, and then a zone, from a cluster with relays. Times are simulated.
 * {@code -Dmachines=200 -DnodesEach=5 -Dseed=N} tries the largest size.
 */
class ManyMachinesTest {
    private static final int MACHINES = Integer.getInteger("machines", 72);
    private static final int NODES_EACH = Integer.getInteger("nodesEach", 1);
    private static final long LOSS_NANOS = millis(NODES_EACH == 1 ? 1_000 : 2_000);
    private static final long ZONE_NANOS = millis(5_000);
    private static final long RETURN_NANOS = millis(12_000);
    /** A zone's nodes rest, and then take work in turns. */
    private static final long ZONE_RETURN_NANOS = millis(40_000);

    /** A write has 500 ms, and then counts for 10 s. */
    private static final long GIVEN_UP_NANOS = millis(10_500);

    private final World world = new World(Long.getLong("seed", 1));
    private final TreeSet<String> relays = new TreeSet<>();
    private final Cluster cluster = new Cluster(world, MACHINES, NODES_EACH);
    private final Inputs inputs = new Inputs(world.random().split());
    private final History history = new History(world, inputs.ids);
    private final Writers writers = new Writers(cluster, inputs, history, null);
    private boolean writing = true;
    private long unwatchedAtReturnNanos;

    @Test
    @ExpectedToFail(
            value = "a node that was cut off makes results stale until it has checked its failed writes",
            withExceptions = AssertionError.class)
    void queriesAreSoonFreshAfterALossAndStayFreshAtTheReturn() {
        loseEachRole();
    }

    @Test
    void queriesAreSoonFreshAfterALossAndAfterTheReturn() {
        unwatchedAtReturnNanos = millis(2 * DrillTest.CHECK_MILLIS);
        loseEachRole();
    }

    @Test
    void writesThatAreGivenUpKeepQueriesStaleForTenSecondsAtMost() {
        start();
        List<String> victims = cluster.inZoneOf(cluster.status().getLeader());
        LossDrill drill = startDrill(victims, 2);
        world.network().isolate(victims);
        world.runFor(millis(3_000));
        writers.givesUp = false;
        world.network().heal();

        world.runFor(GIVEN_UP_NANOS);

        drill.requireFresh(RETURN_NANOS);
        finish();
    }

    private void start() {
        world.network().delay(millis(1) / 4, millis(2));
        world.network().magnifyRegions(500 * MACHINES * NODES_EACH);
        world.network().tap((from, to, message) -> {
            history.steps.observe(message);
            if (to.slot() == Address.RELAY && message.hasBundle()) {
                relays.add(to.node());
            }
            return message;
        });
        keepWriting();
        awaitSettled();
        world.runFor(millis(5_000));
    }

    private void loseEachRole() {
        writers.givesUp = false;
        start();

        lose("the leader", LOSS_NANOS, status -> cluster.onMachineOf(status.getLeader()));
        lose(
                "a gateway",
                LOSS_NANOS,
                status -> cluster.onMachineOf(status.getNodesList().stream()
                        .filter(node -> !node.getApi().isEmpty() && !node.getStandby())
                        .map(NodeStatus::getName)
                        .findFirst()
                        .orElseThrow()));
        lose(
                "a ledger node",
                LOSS_NANOS,
                status -> cluster.onMachineOf(status.getShards(0).getReplicas(0)));
        lose("a relay", LOSS_NANOS, status -> cluster.onMachineOf(relays.first()));
        lose(
                "an owner",
                LOSS_NANOS,
                status -> cluster.onMachineOf(status.getRegionsList().stream()
                        .max(Comparator.comparingLong(RegionStatus::getObjects))
                        .orElseThrow()
                        .getOwner()));
        lose("the leader's zone", ZONE_NANOS, status -> cluster.inZoneOf(status.getLeader()));

        drainARelay();
        finish();
    }

    private void finish() {
        writing = false;
        await(writers::done);
        assertThat(writers.finish()).isPositive();
        assertThat(history.judge()).isPositive();
    }

    private void lose(String role, long limitNanos, Function<ClusterStatus, List<String>> choice) {
        relays.clear();
        awaitSettled();
        List<String> victims = choice.apply(cluster.status());
        LossDrill loss = startDrill(victims, 2);
        world.network().isolate(victims);
        victims.forEach(victim -> cluster.cutOffNanos.put(victim, world.nanos()));
        long staleNanos = loss.watch(millis(3_000), limitNanos);

        cluster.cutOffNanos.clear();
        awaitStatus();
        LossDrill homecoming = startDrill(victims, 0);
        world.network().heal();
        world.runFor(unwatchedAtReturnNanos);
        homecoming.requireFresh(victims.size() > NODES_EACH ? ZONE_RETURN_NANOS : RETURN_NANOS);
        awaitStatus();
        assertThat(cluster.status().getNodesCount())
                .as("nodes after the return")
                .isEqualTo(MACHINES * NODES_EACH);
        assertThat(cluster.status().getProblemsList())
                .as("what the return has yet to mend")
                .isEmpty();
        System.out.printf("Without %s, stale for %d ms%n", role, staleNanos / 1_000_000);
    }

    private void drainARelay() {
        relays.clear();
        awaitSettled();
        List<String> relay = List.of(relays.first());
        LossDrill drill = startDrill(relay, 0);
        cluster.drain(DrainRequest.newBuilder().setNode(relay.get(0)));
        drill.requireFresh(millis(2_000));
        relays.clear();
        world.runFor(millis(200));
        assertThat(relays).as("relays after the drain").isNotEmpty().doesNotContainAnyElementsOf(relay);
    }

    private LossDrill startDrill(List<String> victims, int queries) {
        var drill = new LossDrill(cluster, inputs, history, victims, queries);
        assertThat(drill.gateways()).as("gateways that are watched").isPositive();
        await(drill::ready);
        return drill;
    }

    private void keepWriting() {
        world.after(millis(40), () -> {
            if (writing) {
                writers.write();
            } else {
                writers.retry();
            }
            keepWriting();
        });
    }

    /** Until no node rests any more. */
    private void awaitSettled() {
        await(() -> {
            awaitStatus();
            return cluster.isWhole() && cluster.status().getProblemsCount() == 0;
        });
        world.runFor(millis(1_000));
        awaitStatus();
    }

    private void awaitStatus() {
        await(() -> {
            cluster.askStatus();
            return world.runUntil(() -> cluster.status().getNodesCount() > 0, millis(200));
        });
    }

    private void await(BooleanSupplier goal) {
        for (long endNanos = world.nanos() + millis(60_000); !goal.getAsBoolean(); world.runFor(millis(200))) {
            assertThat(world.nanos())
                    .as("%s", cluster.status().getProblemsList())
                    .isLessThan(endNanos);
        }
    }
}
