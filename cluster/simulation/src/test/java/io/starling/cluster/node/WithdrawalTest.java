package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Door;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.ClearTimes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow node that keeps all results stale closes its port, and then counts as dead. */
class WithdrawalTest {
    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final Set<String> shut = new HashSet<>();
    private final List<String> closings = new ArrayList<>();
    private List<String> all = List.of();
    private List<String> followers = List.of();
    private String leader = "";
    private String victim = "";
    private Runnable whileClosing = () -> {};
    private long seq;
    private boolean stale;

    /** As from a leader of 0.8.0. */
    private boolean losesOrders;

    @ParameterizedTest(name = "{0} nodes, {1} ms each way, fresh after {2}")
    @CsvSource({"3, 250, 3000", "5, 150, 5600", "5, 250, 3000", "5, 350, 3400", "5, 1500, 11000", "12, 250, 3000"})
    void resultsAreFreshThoughItStaysSlowAndItsSenderStays(int size, int eachWayMs, int freshMs) {
        start(size);
        delay(victim, eachWayMs);
        assertThat(write(freshMs)).contains(true);

        assertThat(write(20_000)).containsOnly(false);
        assertThat(closings).containsExactly(victim);
        assertThat(nodes.status(leader).orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.contains(victim + " is too slow"));
        assertThat(nodes.status(leader).orElseThrow().getStopObstacle())
                .matches(victim + " (is too slow|does not answer).*");

        delay(victim, 0);
        assertThat(write(1_000 + 4 * eachWayMs)).containsOnly(false);
        assertThat(shut).isEmpty();
        if (size < 12) {
            assertThat(nodes.place(victim, ++seq)).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    @ExpectedToFail(
            value = "K29: a very far node needs several round trips to close its port",
            withExceptions = AssertionError.class)
    void evenOneThatIsVeryFarCostsUnderEightSeconds() {
        start(5);
        delay(victim, 1500);
        write(8_000);

        assertThat(write(5_000)).containsOnly(false);
    }

    @Test
    void oneWhoseRegionsAloneAreBehindIsNamedAndStaysOpen() {
        start(5);
        List<String> problems = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            if (step % 10 == 0) {
                world.node(victim).stall(Address.FIRST_HOST, millis(900));
            }
            write(100);
            problems.addAll(nodes.status(leader).orElseThrow().getProblemsList());
        }

        assertThat(problems).anyMatch(problem -> problem.matches("The regions of " + victim + " are \\d+ ms behind."));
        assertThat(closings).isEmpty();
    }

    @ParameterizedTest(name = "{0} ms each way")
    @ValueSource(ints = {450, 1500})
    void oneThatAnswersTooLateToCountIsNotAwaitedForEver(int eachWayMs) {
        start(5);
        delay(victim, eachWayMs);

        write(30_000);

        assertThat(nodes.status(leader).orElseThrow().getShardsList()).allMatch(shard -> shard.getCopies() >= 3);
        assertThat(write(5_000)).containsOnly(false);
    }

    @Test
    void soDoesOneThatStandsBy() {
        start(12);
        victim = nodes.status(leader).orElseThrow().getNodesList().stream()
                .filter(node -> node.getStandby() && !node.getName().equals(leader))
                .map(NodeStatus::getName)
                .findFirst()
                .orElseThrow();
        delay(victim, 300);
        assertThat(run(5_000, () -> {})).contains(true);

        assertThat(run(10_000, () -> {})).containsOnly(false);
        assertThat(shut).containsExactly(victim);
    }

    @ParameterizedTest
    @ValueSource(strings = {"default", Tickets.EVERY_SPACE})
    void theWritesThatItLeavesUnreadStillCountUntilTheyLapse(String space) {
        start(5);
        var writes = nodes.ports(victim).writes();
        whileClosing = () -> writes.tickets().open(space, writes.nanos()).fail();
        delay(victim, 250);
        while (shut.isEmpty() && world.nanos() < millis(30_000)) {
            run(20, () -> {});
        }

        assertThat(run(10_000, () -> {})).containsOnly(true);
        assertThat(run(2_000, () -> {})).endsWith(false);
    }

    @Test
    void resultsWaitForItAgainOnceItHasOpened() {
        start(5);
        delay(victim, 250);
        write(5_000);
        delay(victim, 0);
        write(5_000);
        assertThat(shut).isEmpty();

        delay(victim, 250);

        assertThat(write(1_000)).endsWith(true);
    }

    @ParameterizedTest(name = "it hears nobody: {0}")
    @ValueSource(booleans = {false, true})
    void andAlreadyAsItOpensThoughItIsStillSlow(boolean isDeaf) {
        start(5);
        delay(victim, 900);
        assertThat(write(12_000)).endsWith(false);
        if (isDeaf) {
            all.stream()
                    .filter(node -> !node.equals(victim))
                    .forEach(node -> world.network().cut(node, victim));
        } else {
            losesOrders = true;
        }

        assertThat(world.runUntil(shut::isEmpty, millis(10_000))).isTrue();

        assertThat(stale).isTrue();
    }

    @Test
    void aNewLeaderKeepsItOut() {
        start(5);
        delay(victim, 250);
        write(6_000);
        world.node(leader).pause();
        write(1_000);
        world.node(leader).resume();
        write(2_000);
        assertThat(nodes.status(leader).orElseThrow().getLeader()).isNotEqualTo(leader);

        assertThat(write(15_000)).containsOnly(false);
        assertThat(closings).containsExactly(victim);
    }

    @Test
    void itOpensOnceItHasNoLeader() {
        start(5);
        delay(victim, 250);
        write(5_000);
        assertThat(shut).containsExactly(victim);

        all.stream()
                .filter(node -> !node.equals(victim))
                .forEach(node -> world.node(node).powerLoss());
        world.runFor(millis(9_000));

        assertThat(shut).isEmpty();
    }

    @Test
    void nobodyClosesWhileAnotherWouldStillKeepResultsStale() {
        start(5);
        delay(victim, 250);
        delay(followers.get(1), 250);

        assertThat(write(10_000)).endsWith(true);
        assertThat(closings).isEmpty();
    }

    @Test
    void norForAPauseOrForWritesThatFailAtAQuickNode() {
        start(5);
        world.node(victim).pause();
        write(3_000);
        world.node(victim).resume();

        assertThat(run(8_000, () -> nodes.send(victim, ++seq + 1_000_000, Arrival.Kind.OBSTRUCTED, outcome -> {})))
                .endsWith(true);
        assertThat(closings).isEmpty();
    }

    private void start(int size) {
        all = IntStream.range(0, size).mapToObj(node -> "n" + node).toList();
        for (String node : all) {
            nodes.start(node, all.subList(0, 3));
            nodes.ports(node).writes().tickets().attach(new Door() {
                @Override
                public void shut(Runnable then) {
                    shut.add(node);
                    closings.add(node);
                    whileClosing.run();
                    then.run();
                }

                @Override
                public void open() {
                    shut.remove(node);
                }
            });
        }
        world.runFor(millis(20_000));
        var status = nodes.status("n0").orElseThrow();
        leader = status.getLeader();
        followers = status.getNodesList().stream()
                .filter(node -> !node.getStandby() && !node.getName().equals(leader))
                .map(NodeStatus::getName)
                .toList();
        victim = followers.get(0);
        String bystander = followers.get(followers.size() - 1);
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && to.node().equals(bystander)) {
                long uncoveredNanos = nodes.ports(bystander).writes().nanos()
                        - message.getCut().getCoveredNanos();
                ClearTimes clear = message.getCut().getClear();
                stale = clear.getOverdue()
                        || Math.max(clear.getMadeNanos() - clear.getNanos(), uncoveredNanos) > millis(430);
            }
            if (losesOrders && message.getMember().hasPoll()) {
                var changed = message.toBuilder();
                changed.getMemberBuilder().getPollBuilder().clearWithdrawn();
                return changed.build();
            }
            return message;
        });
    }

    private void delay(String slow, int eachWayMs) {
        all.stream().filter(other -> !other.equals(slow)).forEach(other -> {
            world.network().lengthen(slow, other, millis(eachWayMs));
            world.network().lengthen(other, slow, millis(eachWayMs));
        });
    }

    /** A sender tries the victim first, as long as that listens. */
    private List<Boolean> write(int forMs) {
        return run(forMs, () -> {
            if (!shut.contains(victim) && !world.node(victim).paused()) {
                nodes.send(victim, ++seq, Arrival.Kind.LIVE, outcome -> {});
            }
        });
    }

    /** Returns whether another gateway's results are stale, every 20 ms. It has writes too. */
    private List<Boolean> run(int forMs, Runnable each) {
        List<Boolean> seen = new ArrayList<>();
        for (int ms = 0; ms < forMs; ms += 20) {
            each.run();
            nodes.send(followers.get(followers.size() - 1), ++seq, Arrival.Kind.LIVE, outcome -> {});
            world.runFor(millis(20));
            seen.add(stale);
        }
        return seen;
    }
}
