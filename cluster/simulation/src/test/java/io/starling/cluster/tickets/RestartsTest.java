package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.report;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.Outcome;
import io.starling.cluster.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A refusal that no leader has heard of counts until it lapses, though its node restarts. */
class RestartsTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final Senders senders = new Senders(3);
    private final SimNode victim = senders.world.node(senders.victim);

    /** For each cut, whether it makes results stale. */
    private final List<Boolean> overdue = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 1000})
    void whenAllNodesCrashAsSoonAfterItAs(int ms) {
        crashAllAroundARefusal(ms);
        startAll();

        assertStaleUntilTheLapse(9000);
    }

    @Test
    void andTheLeadMovesMeanwhile() {
        crashAllAroundARefusal(0);
        startAll();
        senders.world.runFor(millis(5000));
        senders.world.node(status().getLeader()).pause();

        assertStaleUntilTheLapse(4000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenAllNodesStopCleanlyAndTheirClocksJumpAhead(boolean hasUptime) {
        if (hasUptime) {
            restartTheVictimWithUptime();
        }
        drainAll();
        crashAllAroundARefusal(1000);
        senders.all.forEach(node -> senders.world.node(node).jumpClock(HOUR_MICROS));
        startAll();

        assertStaleUntilTheLapse(9000);
    }

    @Test
    void aCleanStopOfAllMakesNothingStale() {
        drainAll();
        senders.all.forEach(node -> senders.world.node(node).crash());
        startAll();
        senders.world.runFor(millis(4000));
        overdue.clear();
        senders.world.runFor(millis(1000));

        assertThat(overdue).containsOnly(false);
    }

    @Test
    void norDoesAStopOfOneNodeAfterAnother() {
        senders.all.forEach(this::stopCleanly);
        startAll();
        senders.world.runFor(millis(4000));
        overdue.clear();
        senders.world.runFor(millis(1000));

        assertThat(overdue).containsOnly(false);
    }

    @Test
    void unlessTheLastOneHasJustRefusedAWrite() {
        others().forEach(this::stopCleanly);
        senders.refuse(report("car", 1));
        stopCleanly(senders.victim);
        startAll();
        senders.world.runFor(millis(2000));
        overdue.clear();

        assertStaleUntilTheLapse(7000);
    }

    @Test
    void orOneOfThemHasCrashed() {
        others().forEach(node -> senders.world.node(node).crash());
        stopCleanly(senders.victim);
        startAll();

        assertStaleUntilTheLapse(9000);
    }

    @Test
    void orItsNextProcessHas() {
        senders.all.forEach(this::stopCleanly);
        senders.nodes.start(senders.victim, senders.all);
        senders.world.runFor(millis(1000));
        senders.refuse(report("car", 1));
        victim.crash();
        startAll();

        assertStaleUntilTheLapse(9000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesANodeThatReturnsAfterTheLapse(boolean hasRebooted) {
        restartTheVictimWithUptime();
        senders.world.network().isolate(List.of(senders.victim));
        senders.refuse(report("car", 1));
        senders.run(1000);
        if (hasRebooted) {
            victim.powerLoss();
        } else {
            victim.crash();
        }
        victim.jumpClock(-HOUR_MICROS);
        senders.run(11_000);
        senders.world.network().heal();
        senders.nodes.start(senders.victim, senders.all);

        assertThat(senders.run(5000)).containsOnly(false);
    }

    @Test
    @ExpectedToFail(value = "K46: a node takes callers before it can serve them", withExceptions = AssertionError.class)
    void aWriteAtANodeThatHasJustStartedApplies() {
        victim.crash();
        senders.nodes.start(senders.victim, senders.all);

        assertThat(senders.call(senders.victim, Senders.request(report("car", 1)))
                        .getOutcomes(0))
                .isEqualTo(Outcome.APPLIED);
    }

    private void restartTheVictimWithUptime() {
        victim.showUptime();
        victim.crash();
        senders.nodes.start(senders.victim, senders.all);
        senders.run(20_000);
    }

    private void drainAll() {
        for (String node : senders.all) {
            var request = DrainRequest.newBuilder().setNode(node).setBrief(true).build();
            senders.nodes.<ClusterStatus>ask(
                    reply -> senders.nodes.ports(node).admin().drain(request, reply));
        }
        senders.run(500);
        assertThat(status().getNodesList()).allMatch(node -> node.getDraining());
    }

    /** Without a drain, which the last nodes of a cluster cannot have. */
    private void stopCleanly(String name) {
        SimNode node = senders.world.node(name);
        var stopped = new AtomicBoolean();
        senders.nodes.ports(name).writes().tickets().handOver(millis(10_000), () -> stopped.set(true));
        while (!stopped.get()) {
            senders.world.runFor(millis(10));
        }
        node.crash();
    }

    private Stream<String> others() {
        return senders.all.stream().filter(node -> !node.equals(senders.victim));
    }

    private void crashAllAroundARefusal(int ms) {
        others().forEach(node -> senders.world.node(node).crash());
        senders.refuse(report("car", 1));
        senders.world.runFor(millis(ms));
        victim.crash();
    }

    private void startAll() {
        senders.all.forEach(node -> senders.nodes.start(node, senders.all));
        senders.world.network().tap((from, to, message) -> {
            if (message.hasCut()) {
                overdue.add(message.getCut().getClear().getOverdue());
            }
            return message;
        });
    }

    private void assertStaleUntilTheLapse(int ms) {
        senders.world.runFor(millis(ms));
        assertThat(overdue).containsOnly(true);
        senders.world.runFor(millis(2000));
        assertThat(overdue).endsWith(false);
    }

    private ClusterStatus status() {
        return senders.nodes.status(senders.victim).orElseThrow();
    }
}
