package io.starling.cluster.consensus;

import static io.starling.cluster.consensus.Group.ALL;
import static io.starling.cluster.consensus.Group.running;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.cluster.env.Address;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.Roster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RaftConsensusTest {
    private static final List<String> THREE = ALL.subList(0, 3);

    static LongStream seeds() {
        return Group.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWipedSoleSeedThatMayNotFoundOutwaitsAPartition(long seed) {
        Group group = running(seed, 1);
        group.wanted = seed % 2 == 0 ? THREE : List.of("b", "c", "d");
        assertThat(group.settlesWithin(2_000)).isTrue();
        group.world.node("a").wipe();
        group.world.network().isolate(List.of("a"));
        group.start("a");
        group.world.runFor(World.millis(3_000));
        assertThat(group.leader()).isNotEqualTo(Optional.of("a"));
        group.world.network().heal();
        group.wanted = THREE;
        assertThat(group.settlesWithin(3_000)).isTrue();
    }

    @Test
    void syncsOnceForEachEntryAndTrimsItsLog() {
        Group group = running(1, 3);
        group.world.runFor(millis(30_000));
        for (String name : THREE) {
            var disk = group.world.node(name).disk(Address.SEQUENCER);
            assertThat(disk.syncs()).isLessThan(group.history.size() + 20L);
            assertThat(disk.bytes()).isLessThan(20_000);
        }
        assertThat(group.world.node("f").disk(Address.SEQUENCER).list()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErrorWhileAnEntryIsAppliedStopsTheNode(boolean onLeader) {
        Group group = running(1, 3);
        Group.Replica victim = group.replicas.values().stream()
                .filter(replica -> replica.applied > 0 && replica.leading == onLeader)
                .findFirst()
                .orElseThrow();
        victim.onApply = () -> {
            throw new OutOfMemoryError("planted");
        };

        assertThatThrownBy(() -> group.world.runFor(millis(100))).hasStackTraceContaining("OutOfMemoryError: planted");
    }

    @Test
    void foundsNothingUntilEverySeedIsUp() {
        var group = new Group(1, THREE);
        group.start("a");
        group.start("b");
        assertThat(group.commitsWithin(2_000)).isFalse();
        group.start("c");
        assertThat(group.settlesWithin(500)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWipedSoleSeedRejoinsInsteadOfFounding(long seed) {
        Group group = running(seed, 1);
        group.wanted = seed % 2 == 0 ? THREE : List.of("b", "c", "d");
        assertThat(group.settlesWithin(2_000)).isTrue();
        group.world.node("a").wipe();
        group.start("a");
        group.wanted = THREE;
        assertThat(group.settlesWithin(3_000)).isTrue();
    }

    @Test
    void aFounderThatLostEveryEntryDoesNotElectALaggingVoter() {
        var group = new Group(1, THREE);
        THREE.forEach(group::start);
        SimNode founder = group.world.node("a");
        List<Runnable> rollBacks = new ArrayList<>();
        group.world.network().tap((from, to, message) -> {
            if (rollBacks.isEmpty() && message.getConsensus().hasRaft()) {
                rollBacks.add(founder.backUp());
            }
            return message;
        });
        assertThat(group.settlesWithin(700)).isTrue();
        group.world.network().isolate(List.of("c"));
        group.world.runFor(millis(1_000));
        group.world.node("b").crash();
        rollBacks.get(0).run();
        group.world.network().heal();
        group.start("a");
        assertThat(group.commitsWithin(2_000)).isFalse();
        group.start("b");
        assertThat(group.settlesWithin(2_000)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRolledBackVoterDoesNotElectALaggingOne(long seed) {
        Group group = running(seed, 3);
        Runnable rollBack = group.world.node("b").backUp();
        group.world.network().isolate(List.of("c"));
        group.world.runFor(millis(1_000));
        group.world.node("a").crash();
        rollBack.run();
        group.world.network().heal();
        group.start("b");
        assertThat(group.commitsWithin(2_000)).isFalse();
        group.start("a");
        assertThat(group.settlesWithin(2_000)).isTrue();
    }

    @Test
    void aSoleSeedWhoseClusterHasGrownFoundsNoOther() {
        Group group = running(1, 1);
        group.wanted = THREE;
        assertThat(group.settlesWithin(2_000)).isTrue();
        group.world.node("a").wipe();
        group.world.network().isolate(List.of("a"));
        group.start("a");

        group.world.runFor(millis(2_000));

        assertThat(group.replicas.get("a").leading).isFalse();
        group.world.network().heal();
        assertThat(group.settlesWithin(3_000)).isTrue();
    }

    @Test
    void aSoleSeedThatFoundsASecondClusterStopsWhenItHearsOfTheFirst() {
        Group group = running(1, 1);
        group.wanted = THREE;
        assertThat(group.settlesWithin(2_000)).isTrue();
        group.world.node("a").wipe();
        group.world.node("a").notes.lose();
        group.world.network().isolate(List.of("a"));
        group.world.node("a").boot().spawn(Address.SEQUENCER, env -> new Group(1, List.of("a")).new Replica(env));
        group.world.runFor(millis(1_000));

        group.world.network().heal();

        assertThatThrownBy(() -> group.world.runFor(millis(200))).hasMessageContaining("Two clusters were founded");
    }

    @Test
    void aVoterThatIsRolledBackToWhenItWasAloneWaitsForTheOtherSeeds() {
        Group group = running(1, 1);
        Runnable rollBack = group.world.node("a").backUp();
        group.wanted = THREE;
        group.seeds = THREE;
        assertThat(group.settlesWithin(2_000)).isTrue();
        rollBack.run();
        group.world.network().isolate(List.of("a"));
        group.start("a");

        group.world.runFor(millis(2_000));

        assertThat(group.replicas.get("a").leading).isFalse();
        group.world.network().heal();
        assertThat(group.settlesWithin(3_000)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aVoterThatIsRolledBackToWhenItWasAloneWaitsWithoutOtherSeedsToo(long seed) {
        Group group = running(seed, 1);
        Runnable rollBack = group.world.node("a").backUp();
        group.wanted = seed % 2 == 0 ? THREE : List.of("b", "c", "d");
        assertThat(group.settlesWithin(2_000)).isTrue();
        rollBack.run();
        group.world.network().isolate(List.of("a"));
        group.start("a");

        group.world.runFor(millis(2_000));

        assertThat(group.replicas.get("a").leading).isFalse();
        group.world.network().heal();
        group.wanted = THREE;
        assertThat(group.settlesWithin(3_000)).isTrue();
    }

    @Test
    void aFounderThatIsRolledBackToWhenItHadOutlivedAPartnerWaitsForTheOtherSeeds() {
        Group group = running(1, 1);
        group.wanted = List.of("a", "b");
        assertThat(group.settlesWithin(2_000)).isTrue();
        group.world.runFor(millis(300));
        group.world.node("b").wipe();
        group.world.runFor(millis(2_000));
        group.wanted = List.of("a");
        group.start("b");
        assertThat(group.settlesWithin(3_000)).isTrue();
        Runnable rollBack = group.world.node("a").backUp();
        group.wanted = THREE;
        group.seeds = THREE;
        assertThat(group.settlesWithin(2_000)).isTrue();
        rollBack.run();
        group.world.node("a").notes.lose();
        group.world.network().isolate(List.of("a"));
        group.start("a");

        group.world.runFor(millis(2_000));

        assertThat(group.replicas.get("a").leading).isFalse();
    }

    @Test
    void aSoleVoterNotesItsGrowthBeforeTwoVotersCommitAnything() {
        Group group = running(1, 1);
        Runnable rollBack = group.world.node("a").backUp();
        group.wanted = List.of("a", "b");
        Consensus first = group.replicas.get("a").consensus;
        group.world.runUntil(
                () -> first.voters().size() == 2 && first.laggingVoters().isEmpty(), millis(1_000));
        rollBack.run();
        group.world.network().isolate(List.of("a"));
        group.start("a");

        group.world.runFor(millis(2_000));

        assertThat(group.replicas.get("a").leading).isFalse();
    }

    /** With its note lost too, nothing can keep it from leading alone. It must not then take the others with it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aVoterThatLedAloneFromAnOldDiskStopsWhenItHearsOfTheOthers(long seed) {
        Group group = running(seed, 1);
        SimNode node = group.world.node("a");
        Runnable rollBack = node.backUp();
        group.wanted = THREE;
        assertThat(group.settlesWithin(2_000)).isTrue();
        rollBack.run();
        node.notes.lose();
        group.world.network().isolate(List.of("a"));
        var fork = new Group(seed, List.of("a"));
        node.boot().spawn(Address.SEQUENCER, env -> fork.new Replica(env));
        group.world.runFor(millis(2_000));
        assertThat(fork.elections).isOne();
        group.world.expectStops(stop -> stop.node().equals("a"));

        group.world.network().heal();
        group.world.runFor(millis(500));

        assertThat(group.world.stops()).singleElement().asString().contains("rolled back");
        assertThat(group.commitsWithin(100)).isTrue();
        assertThatThrownBy(() -> group.start("a")).hasMessageContaining("rolled back");
        node.wipe();
        group.start("a");
        assertThat(group.settlesWithin(3_000)).isTrue();
    }

    @Test
    void aSoleVoterStopsAtACorruptLog() {
        Group group = running(1, 1);
        group.world.runFor(millis(1_000));
        SimNode node = group.world.node("a");
        node.crash();
        node.disk(Address.SEQUENCER).open("raft").write(500, ByteBuffer.wrap(new byte[] {-1, -1, -1}));
        assertThatThrownBy(() -> group.start("a")).hasMessageContaining("corrupt at byte");
    }

    /** Each round has one bad disk at most, and ends when the group has repaired itself. */
    @ParameterizedTest
    @MethodSource("seeds")
    void keepsOneHistoryThroughFaultsAndChangesOfVoters(long seed) {
        var random = new Random(seed);
        random.nextInt();
        Group group = running(seed, random.nextBoolean() ? 3 : 5);
        World world = group.world;
        world.network().loss(random.nextBoolean() ? 0.01 : 0);
        world.network().stalls(random.nextBoolean() ? 0.01 : 0, millis(200));
        List<Runnable> rollBacks =
                new ArrayList<>(world.nodes().stream().map(SimNode::backUp).toList());
        for (int round = 0; round < 6; round++) {
            boolean badDisk = random.nextBoolean();
            if (!badDisk || random.nextBoolean()) {
                List<String> names = new ArrayList<>(ALL);
                Collections.shuffle(names, random);
                group.wanted = names.subList(0, random.nextBoolean() ? 3 : 5);
            }
            for (int fault = 0; fault < 6; fault++) {
                int victim = random.nextInt(ALL.size());
                if (badDisk && fault == 3) {
                    (random.nextBoolean() ? rollBacks.get(victim) : (Runnable) world.node(ALL.get(victim))::wipe).run();
                } else if (random.nextInt(8) == 0) {
                    rollBacks.set(victim, world.node(ALL.get(victim)).backUp());
                } else {
                    injure(group, world.node(ALL.get(victim)), random);
                }
                world.runFor(random.nextLong(millis(random.nextBoolean() ? 30 : 800)));
            }
            group.mend();
            assertThat(group.settlesWithin(10_000))
                    .as("round %d settles: %s", round, group)
                    .isTrue();
        }
    }

    /** One voter is away, and a disk goes bad as the leader sends one of the changes that replace or drop it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void outlivesABadDiskAtEachStepOfAChangeOfVoters(long seed) {
        Group group = running(seed, seed % 4 == 0 ? 5 : 3);
        World world = group.world;
        var random = new Random(world.random().nextLong());
        List<String> staying = new ArrayList<>(group.wanted);
        Collections.shuffle(staying, random);
        world.node(staying.remove(0)).powerLoss();
        SimNode victim = world.node(staying.get(0));
        Runnable spoil = random.nextInt(3) == 0 ? victim.backUp() : victim::wipe;
        world.runFor(millis(1_000));
        staying.add("f");
        group.wanted = staying.size() == 5 && random.nextBoolean() ? staying.subList(2, 5) : staying;
        Set<Roster> rosters = new HashSet<>();
        world.network().tap((from, to, message) -> {
            message.getConsensus().getRaft().getEntriesList().stream()
                    .filter(RaftEntry::hasChange)
                    .forEach(entry -> rosters.add(entry.getChange().getRoster()));
            return message;
        });
        int step = 1 + random.nextInt(3);
        assertThat(world.runUntil(() -> rosters.size() >= step, millis(2_000))).isTrue();
        assertThat(rosters).allMatch(roster -> roster.getVotersCount() >= 3);
        world.runFor(random.nextLong(millis(1)));

        spoil.run();

        world.runFor(random.nextLong(millis(1_000)));
        group.mend();
        assertThat(group.settlesWithin(10_000)).as("%s", group).isTrue();
    }

    @Test
    void anOldOfferDoesNotUnseatAVoterThatIsOnlySilent() {
        Group group = running(1, 1);
        List<ConsensusMessage> offers = new ArrayList<>();
        group.world.network().tap((from, to, message) -> {
            boolean offer = from.node().equals("c")
                    && message.getConsensus().getStanding().getOffer() != 0;
            if (offer) {
                offers.add(message.getConsensus());
            }
            return offer ? null : message;
        });
        group.wanted = THREE;
        group.world.runFor(millis(500));
        group.world.node("c").crash();
        group.world.network().tap((from, to, message) -> message);
        group.start("c");
        assertThat(group.settlesWithin(2_000)).isTrue();
        group.world.node("c").pause();
        group.world.runFor(millis(1_000));

        Consensus leader = group.replicas.get("a").consensus;
        leader.onMessage("c", offers.get(0));
        group.world.runFor(millis(500));

        assertThat(leader.voters()).containsExactlyInAnyOrderElementsOf(THREE);
    }

    /** A bad disk matters most when the only other copy of an entry is out of reach. */
    @ParameterizedTest
    @MethodSource("seeds")
    void keepsAnEntryThatOnlyABadDiskAndOneOtherVoterHad(long seed) {
        var group = new Group(seed, ALL.subList(0, seed % 4 == 0 ? 5 : 3));
        World world = group.world;
        var random = new Random(world.random().nextLong());
        ALL.forEach(group::start);
        String victim = ALL.get(random.nextInt(4));
        List<Runnable> pastDisks = new ArrayList<>(List.of(world.node(victim)::wipe));
        world.network().tap((from, to, message) -> {
            // Disks from the founding, an election or a change of seats are the odd ones.
            if (from.node().equals(victim) && (message.getConsensus().hasStanding() || random.nextInt(30) == 0)) {
                pastDisks.add(world.node(victim).backUp());
            }
            return message;
        });
        assertThat(group.settlesWithin(700)).isTrue();
        for (int round = 0; round < 4; round++) {
            List<String> names = new ArrayList<>(ALL);
            Collections.shuffle(names, random);
            group.wanted = random.nextBoolean() ? group.wanted : names.subList(0, random.nextBoolean() ? 3 : 5);
            assertThat(group.settlesWithin(10_000)).as("%s", group).isTrue();
            List<String> others = new ArrayList<>(group.wanted);
            others.remove(victim);
            Collections.shuffle(others, random);
            List<String> lagging = others.subList(0, others.size() / 2);
            world.network().isolate(lagging);
            world.runFor(random.nextLong(millis(random.nextBoolean() ? 50 : 900)));
            pastDisks.get(random.nextInt(pastDisks.size())).run();
            world.network().heal();
            world.network().isolate(others.subList(lagging.size(), others.size()));
            group.start(victim);
            world.runFor(random.nextLong(millis(1_200)));
            injure(group, world.node(ALL.get(random.nextInt(ALL.size()))), random);
            world.runFor(random.nextLong(millis(600)));
            group.mend();
            assertThat(group.settlesWithin(10_000)).as("%s", group).isTrue();
        }
    }

    private static void injure(Group group, SimNode node, Random random) {
        World world = group.world;
        switch (random.nextInt(8)) {
            case 0 -> node.powerLoss();
            case 1 -> world.nodes().forEach(SimNode::powerLoss);
            case 2 -> world.network().isolate(List.of(group.leader().orElse(node.name())));
            case 3 -> ALL.forEach(other -> world.network().hold(node.name(), other));
            case 4 -> ALL.forEach(other -> world.network().cut(other, node.name()));
            case 5 -> group.leader().map(world::node).ifPresent(SimNode::pause);
            case 6 -> ALL.stream().filter(name -> !world.node(name).up()).forEach(group::start);
            default -> group.mend();
        }
    }
}
