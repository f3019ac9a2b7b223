package io.starling.cluster.consensus;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RaftPacket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What trouble costs, in simulated time: three or five voters, links of 1 to 3 ms, and an entry every 20 ms. */
class FailoverTest {
    enum Loss {
        KILLED,
        PAUSED,
        CUT_OFF,
        DEAF,
        MUTE
    }

    static LongStream seeds() {
        return Group.seeds();
    }

    static Stream<Arguments> losses() {
        return Stream.of(Loss.values()).flatMap(loss -> seeds().mapToObj(seed -> Arguments.of(loss, seed)));
    }

    static Group steady(long seed) {
        Group group = Group.running(seed, seed % 2 == 0 ? 3 : 5);
        group.periodNanos = millis(20);
        group.world.network().delay(millis(1), millis(3));
        group.world.runFor(millis(1_200) + group.world.random().nextLong(millis(100)));
        group.longestGapMillis();
        return group;
    }

    static void lose(Group group, String node, Loss loss) {
        World world = group.world;
        switch (loss) {
            case KILLED -> world.node(node).crash();
            case PAUSED -> world.node(node).pause();
            case CUT_OFF -> world.network().isolate(List.of(node));
            case DEAF -> Group.ALL.forEach(other -> world.network().cut(other, node));
            case MUTE -> Group.ALL.forEach(other -> world.network().cut(node, other));
        }
    }

    @ParameterizedTest
    @MethodSource("losses")
    void eachLostLeaderCostsUnder200MillisecondsAndItsReturnNothing(Loss loss, long seed) {
        Group group = steady(seed);
        for (int round = 1; round <= 3; round++) {
            lose(group, group.leader().orElseThrow(), loss);
            group.world.runFor(millis(1_000));
            assertThat(group.longestGapMillis()).isLessThan(200);

            group.mend();
            group.world.runFor(millis(1_000) + group.world.random().nextLong(millis(40)));
            assertThat(group.longestGapMillis()).isLessThan(30);
            assertThat(group.elections).isEqualTo(1 + round);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void votersThatAreShortOfCpuKeepALeaderThatIsAsShortAndAreSoonQuickAgain(long seed) {
        Group group = steady(seed);
        World world = group.world;
        String leader = group.leader().orElseThrow();
        List<SimNode> all = world.nodes().stream().filter(SimNode::up).toList();

        for (int hold = 0; hold < 10; hold++) {
            all.forEach(SimNode::pause);
            world.runFor(millis(80));
            boolean leaderRuns = hold % 2 == 0;
            all.stream()
                    .filter(node -> leaderRuns || !node.name().equals(leader))
                    .forEach(SimNode::resume);
            world.runFor(millis(20));
        }
        group.mend();
        world.runFor(millis(1_200));
        assertThat(group.elections).isOne();

        group.longestGapMillis();
        lose(group, leader, Loss.PAUSED);
        world.runFor(millis(500));
        assertThat(group.longestGapMillis()).isLessThan(200);
    }

    /** So do collectors on shared cores. */
    @ParameterizedTest
    @MethodSource("seeds")
    void votersThatEachPauseEveryFewSecondsKeepTheirLeaderAndAreQuickAgainAfterwards(long seed) {
        Group group = steady(seed);
        pauseInTurn(group);
        pauseInTurn(group);
        int elections = group.elections;

        for (int round = 0; round < 4; round++) {
            pauseInTurn(group);
        }
        assertThat(group.elections).isEqualTo(elections);

        group.world.runFor(millis(16_000));
        group.longestGapMillis();
        lose(group, group.leader().orElseThrow(), Loss.PAUSED);
        group.world.runFor(millis(500));
        assertThat(group.longestGapMillis()).isLessThan(200);
    }

    private static void pauseInTurn(Group group) {
        for (String name : group.seeds) {
            group.world.node(name).pause();
            group.world.runFor(millis(150 + group.world.random().nextInt(50)));
            group.world.node(name).resume();
            group.world.runFor(millis(1_500));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onFullLinksLostHeartbeatsChangeNoLeaderButOneThatIsCutOffIsSoonLeft(long seed) {
        Group group = steady(seed);
        World world = group.world;
        String leader = group.leader().orElseThrow();
        var load = Envelope.newBuilder();
        load.getBundleBuilder().setParcels(ByteString.copyFrom(new byte[100_000]));
        world.network().capacity(leader, 80);
        world.node(leader).spawn(Address.LEDGER, env -> {
            env.repeat(
                    millis(5),
                    () -> Group.ALL.stream()
                            .map(node -> new Address(node, Address.FIRST_HOST))
                            .filter(host -> env.hasRoom(host, Traffic.LIVE))
                            .forEach(host -> env.send(host, load.build())));
            return (from, message) -> {};
        });
        world.runFor(millis(300));

        world.network()
                .tap((from, to, message) ->
                        message.hasConsensus() && from.node().equals(leader) ? null : message);
        world.runFor(millis(250));
        world.network().tap((from, to, message) -> message);
        world.runFor(millis(300));
        assertThat(group.elections).isOne();

        group.longestGapMillis();
        lose(group, leader, Loss.CUT_OFF);
        world.runFor(millis(500));
        assertThat(group.longestGapMillis()).as("with what was still queued").isLessThan(200 + 25);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void fiveVotersLoseTheLeaderAndItsFirstSuccessorAlmostAsCheaply(long seed) {
        Group group = steady(2 * seed + 1);
        group.world.node("a").crash();
        group.world.node("b").crash();
        group.world.runFor(millis(1_000));
        assertThat(group.longestGapMillis()).isLessThan(215);
    }

    @ParameterizedTest
    @MethodSource("losses")
    void aLostFollowerCostsNothing(Loss loss, long seed) {
        Group group = steady(seed);
        lose(group, "b", loss);
        group.world.runFor(millis(1_000));
        group.mend();
        group.world.runFor(millis(1_000));
        assertThat(group.longestGapMillis()).isLessThan(30);
        assertThat(group.elections).isOne();
        assertThat(group.replicas.get("a").consensus.laggingVoters()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void restartsWhileOneOfFiveIsAwayCostNothing(long seed) {
        Group group = steady(2 * seed + 1);
        group.world.node("e").crash();
        for (String name : List.of("b", "c", "d")) {
            group.world.node(name).crash();
            group.start(name);
            group.world.runFor(millis(500));
        }
        Consensus leader = group.replicas.get("a").consensus;

        assertThat(group.world.runUntil(() -> !leader.laggingVoters().equals(List.of("e")), millis(1_000)))
                .isFalse();
        assertThat(group.longestGapMillis()).isLessThan(30);
        assertThat(group.elections).isOne();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBrokenLinkToOneVoterChangesNothing(long seed) {
        Group group = steady(seed);
        group.periodNanos = millis(seed % 4 < 2 ? 20 : 10_000); // With no entries, that voter's log stays the newest.
        group.world.runFor(millis(100));
        if (seed % 3 != 0) {
            group.world.network().cut("a", "b");
        }
        if (seed % 3 != 1) {
            group.world.network().cut("b", "a");
        }
        group.world.runFor(millis(5_000));
        assertThat(group.elections).isOne();
        assertThat(group.leader()).contains("a");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPauseOf50MillisecondsBringsNoElection(long seed) {
        Group group = steady(seed);
        for (String name : group.seeds) {
            group.world.node(name).pause();
            group.world.runFor(millis(50));
            group.world.node(name).resume();
            group.world.runFor(millis(50));
        }
        assertThat(group.elections).isOne();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPauseOfTheWholeNetworkCostsLittleMoreThanItsLength(long seed) {
        Group group = steady(seed);
        Group.ALL.forEach(from -> Group.ALL.forEach(to -> group.world.network().hold(from, to)));
        group.world.runFor(millis(300));
        group.mend();
        group.world.runFor(millis(1_000));
        assertThat(group.longestGapMillis()).isLessThan(400);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aHandOverTakesFiveMessagesAndEveryVoterThenNamesTheHeir(long seed) {
        Group group = steady(seed);
        group.replicas.get("a").consensus.handOver("c");
        group.world.runFor(millis(5 * 3 + 1));
        assertThat(group.leader()).contains("c");
        assertThat(group.seeds)
                .allMatch(name -> "c".equals(group.replicas.get(name).consensus.leader()));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aHandOverToAVoterThatHasJustDiedCostsOneTimeout(long seed) {
        Group group = steady(seed);
        group.world.node("c").crash();
        group.replicas.get("a").consensus.handOver("c");
        group.world.runFor(millis(1_000));
        assertThat(group.longestGapMillis()).isLessThan(215);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLeaderWithATenthOfItsCpuGoesOnCommitting(long seed) {
        Group group = steady(seed);
        // Each pause is too short for an election.
        starve(group, "a", () -> millis(6), () -> millis(54));
        group.world.runFor(millis(4_000));
        assertThat(group.longestGapMillis()).isLessThan(200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void votersThatAreAllStarvedSettleOnALeader(long seed) {
        Group group = steady(seed);
        var random = group.world.random();
        long longestPause = millis(seed % 3 == 0 ? 100 : seed % 3 == 1 ? 300 : 1_000);
        group.seeds.forEach(name -> starve(group, name, () -> millis(10), () -> random.nextLong(longestPause)));
        group.world.runFor(20 * longestPause);
        int elections = group.elections;
        int entries = group.history.size();

        group.world.runFor(100 * longestPause);

        assertThat(group.elections - elections).isLessThanOrEqualTo(5);
        assertThat(group.history.size() - entries).isGreaterThan(50);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void linksSlowerThanTheTimeoutSettleOnALeaderAndLeaveNoTrace(long seed) {
        Group group = steady(seed);
        group.world.network().delay(millis(150), millis(300));
        group.world.node("a").crash();
        group.world.runFor(millis(10_000));
        group.start("a");
        int elections = group.elections;
        group.world.runFor(millis(10_000));
        assertThat(group.elections).isEqualTo(elections);
        assertThat(group.commitsWithin(1_000)).isTrue();

        group.world.network().delay(millis(1), millis(3));
        group.world.runFor(millis(20_000));
        group.longestGapMillis();
        group.world.node(group.leader().orElseThrow()).crash();
        group.world.runFor(millis(1_000));
        assertThat(group.longestGapMillis()).isLessThan(200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSecondAfterAStormOfElectionsALossIsCheapAgain(long seed) {
        Group group = steady(seed);
        for (int round = 0; round < 4; round++) {
            group.replicas.get(group.leader().orElseThrow()).consensus.handOver(round % 2 == 0 ? "b" : "a");
            group.world.runFor(millis(100));
        }
        group.world.node("a").pause();
        group.world.runFor(millis(1_000));
        assertThat(group.elections).as("they bear that pause now").isEqualTo(5);
        group.mend();
        group.world.runFor(millis(1_100));
        group.longestGapMillis();

        group.world.node("a").crash();
        group.world.runFor(millis(1_000));

        assertThat(group.longestGapMillis()).isLessThan(200);
    }

    @Test
    void anEntryTakesOneMessageToEachFollowerAndOneBack() {
        Group group = steady(1);
        List<RaftPacket.Kind> sent = new ArrayList<>();
        group.world.network().tap((from, to, message) -> {
            sent.add(message.getConsensus().getRaft().getKind());
            return message;
        });
        int before = group.history.size();

        group.world.runUntil(() -> group.history.size() == before + 500, millis(11_000));

        sent.removeIf(RaftPacket.Kind.CANVASS::equals); // Once a second, to keep the connections open.
        assertThat(sent).hasSizeBetween(499 * 2 * 4, 501 * 2 * 4);
    }

    static void starve(Group group, String name, LongSupplier runNanos, LongSupplier pauseNanos) {
        SimNode node = group.world.node(name);
        node.pause();
        group.world.after(pauseNanos.getAsLong(), () -> {
            node.resume();
            group.world.after(runNanos.getAsLong(), () -> starve(group, name, runNanos, pauseNanos));
        });
    }
}
