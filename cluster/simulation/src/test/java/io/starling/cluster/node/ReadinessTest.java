package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Unready;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/**
 * A gateway that keeps refusing live writes is unready and hangs up. Results are stale unless its senders leave. These ports
 * cannot close, as those in {@link WithdrawalTest} do.
 */
class ReadinessTest {
    private static final List<String> ALL = List.of("a", "b", "c", "d", "e");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final String leader;
    private final List<String> followers;
    private final String victim;
    private final String bystander;
    private long seq;

    /** Whether the bystander's newest cut makes all results stale. */
    private boolean shedding;

    /** Before this time of the bystander's clock, its newest cut covers all writes. */
    private long coveredNanos;

    ReadinessTest() {
        ALL.forEach(name -> nodes.start(name, ALL.subList(0, 3)));
        world.runFor(millis(20_000));
        leader = nodes.status("a").orElseThrow().getLeader();
        followers = ALL.stream().filter(name -> !name.equals(leader)).toList();
        victim = followers.get(0);
        bystander = followers.get(1);
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && to.node().equals(bystander)) {
                shedding = message.getCut().getClear().getOverdue();
                coveredNanos = message.getCut().getCoveredNanos();
            }
            return message;
        });
    }

    @Test
    void aGatewayThatReachesOnlyTheLeaderIsUnreadyWithinASecondAndMakesNobodyStale() {
        cutFromAllButTheLeader();
        write(Arrival.Kind.LIVE, 1000, this::writeAtTheBystander);
        write(Arrival.Kind.LIVE, 3000, () -> {
            writeAtTheBystander();
            assertThat(unready(victim)).isPresent();
            assertThat(unready(bystander)).isEmpty();
            assertThat(shedding).isFalse();
        });
        world.network().heal();
        world.runFor(millis(1000));
        assertThat(nodes.place(victim, ++seq)).isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 350, 1500})
    void aGatewayThatFollowsTheCutsFarBehindIsUnready(int eachWayMs) {
        followFarBehind(eachWayMs, this::checkThatOnlyTheVictimIsUnready);
    }

    private void followFarBehind(int eachWayMs, Runnable check) {
        delay(eachWayMs);
        write(Arrival.Kind.LIVE, 2000 + 4 * eachWayMs, this::writeAtTheBystander);
        write(Arrival.Kind.LIVE, 3000, check);
        delay(0);
        world.runFor(millis(1000 + 4 * eachWayMs));
        assertThat(nodes.place(victim, ++seq)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void theStatusNamesAGatewayThatFollowsTheCutsFarBehind() {
        delay(170);
        write(Arrival.Kind.LIVE, 8000, this::writeAtTheBystander);
        assertThat(unready(victim)).isPresent();
        assertThat(nodes.status(bystander).orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.contains("Gateway " + victim));
        delay(0);
        world.runFor(millis(2000));
        assertThat(nodes.status(bystander).orElseThrow().getProblemsList())
                .noneMatch(problem -> problem.contains("Gateway"));
    }

    @Test
    void aSenderWhoStaysOnAnUnreadyGatewayMakesResultsStaleUntilItLeaves() {
        assertThat(isStaleOnceItsSenderHasLeft(0)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 1500})
    void resultsAreFreshOnceThatGatewayIsQuickAgain(int eachWayMs) {
        assertThat(isStaleOnceItsSenderHasLeft(eachWayMs))
                .as("stale, as its next refusal would be told too late")
                .isTrue();
        delay(0);
        world.runFor(millis(500 + 2 * eachWayMs));
        assertThat(shedding).isFalse();
    }

    private boolean isStaleOnceItsSenderHasLeft(int eachWayMs) {
        if (eachWayMs == 0) {
            cutFromAllButTheLeader();
        }
        delay(eachWayMs);
        write(Arrival.Kind.LIVE, 500 + eachWayMs, () -> {});
        write(Arrival.Kind.LIVE, 20_000, () -> assertThat(shedding).isTrue());
        assertThat(nodes.status(bystander).orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.startsWith("Live writes that were sent to " + victim));
        writeAtTheBystander();
        world.runFor(millis(500));
        return shedding;
    }

    /** As nginx does, which leaves a node only for a reply's status. The senders' retries go to other nodes. */
    @ParameterizedTest
    @ValueSource(ints = {100, 2500})
    void aBalancerThatKeepsGivingAnUnreadyGatewayItsShareMakesNobodyStale(int apartMs) {
        cutFromAllButTheLeader();
        world.runFor(millis(1000));
        for (int ms = 0; ms < 25_000; ms += 100) {
            if (ms % apartMs == 0) {
                long own = ++seq;
                nodes.send(
                        victim,
                        own,
                        Arrival.Kind.LIVE,
                        refused -> nodes.send(bystander, own, Arrival.Kind.LIVE, outcome -> {}));
            }
            world.runFor(millis(100));
            assertThat(shedding).isFalse();
        }
    }

    @Test
    void anIsolatedGatewayIsUnreadyAndLooksDeadToTheOthersWhateverItRefuses() {
        world.network().isolate(List.of(victim));
        write(Arrival.Kind.LIVE, 1000, () -> {});
        write(Arrival.Kind.LIVE, 19_000, () -> {
            assertThat(unready(victim)).isPresent();
            assertThat(shedding).isFalse();
        });
    }

    @Test
    void aPauseBesideABrokenLinkLeavesTheOtherGatewaysFreshWithinASecondAndAHalf() {
        pauseBesideABrokenLink();
        write(Arrival.Kind.LIVE, 1500, this::writeAtTheBystander);
        write(Arrival.Kind.LIVE, 2500, this::checkThatOnlyTheVictimSuffers);
    }

    @Test
    void aPauseBesideABrokenLinkNeverMakesTheOtherGatewaysStale() {
        List<Boolean> stale = new ArrayList<>();
        for (int pauses = 0; pauses < 3; pauses++) {
            String paused = pauseBesideABrokenLink();
            write(Arrival.Kind.LIVE, 1500, () -> {
                writeAtTheBystander();
                stale.add(shedding || nodes.ports(bystander).writes().nanos() - coveredNanos > millis(430));
            });
            world.node(paused).resume();
            world.network().heal();
            world.runFor(millis(2050));
        }
        assertThat(stale).containsOnly(false);
    }

    @Test
    void onePauseOfAGatewayDoesNotMakeItUnready() {
        write(Arrival.Kind.LIVE, 1000, () -> {});
        world.node(victim).stall(Address.WRITES, millis(500));
        for (int ms = 0; ms < 1500; ms++) {
            world.runFor(millis(1));
            assertThat(unready(victim)).isEmpty();
        }
    }

    @CartesianTest
    void aGatewayWhoseLinksDropLargeMessagesIsUnreadyUntilTheyAreMended(
            @Values(booleans = {false, true}) boolean bothWays,
            @Values(booleans = {false, true}) boolean toTheLeader,
            @Values(ints = {1200, 1400}) int largestBytes) {
        dropLargeMessages(bothWays, toTheLeader, largestBytes, toTheLeader);
    }

    @Test
    @ExpectedToFail(
            value = "A gateway that cannot ask about its failed writes keeps results stale until they lapse",
            withExceptions = AssertionError.class)
    void oneWhoseLinksAllDoSoMakesNobodyStale() {
        for (boolean bothWays : List.of(false, true)) {
            IntStream.of(1200, 1400)
                    .forEach(bytes -> new ReadinessTest().dropLargeMessages(bothWays, true, bytes, false));
        }
    }

    private void dropLargeMessages(boolean bothWays, boolean toTheLeader, int largestBytes, boolean mayBeStale) {
        Runnable check = mayBeStale ? this::checkThatOnlyTheVictimIsUnready : this::checkThatOnlyTheVictimSuffers;
        ALL.stream()
                .filter(other -> !other.equals(victim) && (toTheLeader || !other.equals(leader)))
                .forEach(other -> {
                    world.network().dropLarge(victim, other, largestBytes);
                    world.network().dropLarge(other, victim, bothWays ? largestBytes : Long.MAX_VALUE);
                });
        var request = WriteRequest.newBuilder();
        var random = new Random(1); // Equal places would take no bytes.
        for (int car = 0; car < 500; car++) {
            request.addWrites(Write.newBuilder()
                    .setId("car" + car)
                    .setSeq(1)
                    .setLon(13 + random.nextDouble())
                    .setLat(52 + random.nextDouble()));
        }
        for (int ms = 0; ms < 8000; ms += 100) {
            nodes.ports(victim).writes().write(request.build(), reply -> {});
            world.after(millis(250), () -> nodes.ports(bystander).writes().write(request.build(), reply -> {}));
            writeAtTheBystander();
            world.runFor(millis(100));
            if (ms >= 2000) {
                check.run();
            }
        }
        for (int ms = 0; ms < (mayBeStale ? 11_000 : 10_000); ms += 20) {
            check.run();
            world.runFor(millis(20));
        }
        assertThat(shedding).isFalse();
        world.network().heal();
        world.runFor(millis(2000));
        assertThat(nodes.place(victim, ++seq)).isEqualTo(Outcome.APPLIED);
    }

    /** The cuts are small, and a poll with a view is not. */
    @Test
    void aGatewayThatGetsCutsButNoPollsStillKnowsThatItReachesNoLedgerNode() {
        world.network()
                .tap((from, to, message) ->
                        to.node().equals(victim) && message.getMember().hasPoll() ? null : message);
        followers.stream().skip(1).forEach(other -> world.network().cut(victim, other));
        write(Arrival.Kind.LIVE, 2000, () -> {});
        write(Arrival.Kind.LIVE, 3000, () -> assertThat(unready(victim)).isPresent());
    }

    @Test
    void ledgerNodesThatAreLostOrLateForEverybodyMakeNoGatewayUnready() {
        world.node(followers.get(2)).stall(Address.LEDGER, millis(2000));
        world.node(followers.get(3)).stall(Address.LEDGER, millis(2000));
        write(Arrival.Kind.LIVE, 4000, () -> assertThat(unready(victim)).isEmpty());
        world.node(followers.get(2)).powerLoss();
        world.node(followers.get(3)).powerLoss();
        write(Arrival.Kind.LIVE, 4000, () -> assertThat(unready(victim)).isEmpty());
    }

    @ParameterizedTest
    @EnumSource(names = {"DELAYED", "OBSTRUCTED"})
    void writesThatKeepComingLateMakeResultsStale(Arrival.Kind kind) {
        write(Arrival.Kind.LIVE, 1000, () -> assertThat(shedding).isFalse());
        write(kind, 1000, () -> {});
        assertThat(shedding).isTrue();
    }

    @Test
    void anElectionEndsNoStreamButALastingCutDoes() {
        List<String> ends = new ArrayList<>();
        nodes.ports(victim).queries().open(new QueryPort.Subscriber() {
            @Override
            public void frame(ByteString frame) {}

            @Override
            public long backlogBytes() {
                return 0;
            }

            @Override
            public void ended(String reason) {
                ends.add(reason);
            }
        });
        world.runFor(millis(1000));
        world.node(leader).powerLoss();
        world.runFor(millis(5000));
        assertThat(ends).isEmpty();
        world.network().isolate(List.of(victim));
        world.runFor(millis(3500));
        assertThat(ends).singleElement().asString().contains("has not reached a majority");
    }

    /** Of some shard, the victim then reaches only one copy that runs. Returns the paused node. */
    private String pauseBesideABrokenLink() {
        List<String> copies = nodes.status(leader).orElseThrow().getShardsList().stream()
                .<List<String>>map(shard -> shard.getReplicasList())
                .filter(each -> !each.contains(victim))
                .map(each -> each.stream()
                        .filter(node -> !node.equals(leader) && !node.equals(bystander))
                        .toList())
                .filter(each -> each.size() >= 2)
                .findFirst()
                .orElseThrow();
        world.network().cut(victim, copies.get(0));
        world.network().cut(copies.get(0), victim);
        write(Arrival.Kind.LIVE, 2000, () -> {});
        world.node(copies.get(1)).pause();
        return copies.get(1);
    }

    private void cutFromAllButTheLeader() {
        followers.stream().skip(1).forEach(other -> {
            world.network().cut(victim, other);
            world.network().cut(other, victim);
        });
    }

    private void writeAtTheBystander() {
        nodes.send(bystander, ++seq, Arrival.Kind.LIVE, outcome -> {});
    }

    private void checkThatOnlyTheVictimSuffers() {
        checkThatOnlyTheVictimIsUnready();
        assertThat(shedding).isFalse();
    }

    private void checkThatOnlyTheVictimIsUnready() {
        writeAtTheBystander();
        assertThat(nodes.ports(bystander).writes().nanos() - coveredNanos).isLessThan(millis(200));
        assertThat(unready(victim)).isPresent();
        assertThat(unready(bystander)).isEmpty();
    }

    private void delay(int eachWayMs) {
        ALL.stream().filter(other -> !other.equals(victim)).forEach(other -> {
            world.network().lengthen(victim, other, millis(eachWayMs));
            world.network().lengthen(other, victim, millis(eachWayMs));
        });
    }

    private Optional<String> unready(String node) {
        return nodes.ports(node).queries().unready().map(Unready::reason);
    }

    private void write(Arrival.Kind kind, int forMs, Runnable afterEach) {
        for (int ms = 0; ms < forMs; ms += 20) {
            nodes.send(victim, ++seq, kind, outcome -> {});
            world.runFor(millis(20));
            afterEach.run();
        }
    }
}
