package io.starling.cluster.node;

import static io.starling.cluster.node.Disaster.CARS;
import static io.starling.cluster.sim.World.millis;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Mark;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoverTest {
    @Test
    void oneOfThreeGoesOnWithItsFleetClaimsAndFencesAndGrowsAgain() {
        var cluster = new Disaster(1, 3);
        cluster.putFence("a", "depot", 10);
        cluster.move("c", 10);
        assertThat(cluster.nodes.write("a", claim("ride-1"))).isEqualTo(Outcome.APPLIED);
        List<String> cursors = new ArrayList<>();
        cluster.events("a", "", cursors::add);
        cluster.leaveOnly("c");
        cluster.world.runFor(millis(60_000));

        RecoverReply done = cluster.recover("c");

        assertThat(done.getGoneList()).containsExactly("a", "b");
        assertThat(done.getShardsList()).extracting(ShardFate::getLoss).containsOnly(ShardFate.Loss.LATER_WRITES);
        cluster.world.node("c").powerLoss();
        cluster.start("c");
        cluster.awaitWhole("c", 1);
        cluster.world.runFor(millis(60_000));
        for (String node : List.of("a", "b")) {
            cluster.world.node(node).wipe();
            cluster.start(node);
        }
        assertThat(cluster.awaitWhole("a", 3).getNodesList()).allMatch(NodeStatus::getVoter);
        assertThat(cluster.nodes.write("c", claim("ride-2")))
                .as("neither the outage nor the wait for a second disk ages a claim")
                .isEqualTo(Outcome.CONFLICT);
        cluster.move("c", 11);
        cluster.world.runFor(millis(1_000));
        cluster.world.node("c").wipe();
        cluster.world.runFor(millis(12_000));
        ClusterStatus ofTwo = cluster.nodes.status("a").orElseThrow();
        assertThat(ofTwo.getUnsettled()).startsWith("c is absent");
        assertThat(ofTwo.getNodesList()).hasSize(2);
        assertThat(ofTwo.getShardsList()).isNotEmpty().allMatch(shard -> shard.getCopies() == 2);
        assertThat(cluster.seqs("a").values()).hasSize(CARS).containsOnly(2L);
        assertThat(cluster.eventsLeftBy(done, "a")).isEqualTo(Map.of("ENTER depot", CARS, "LEAVE depot", CARS));
        assertThatThrownBy(() -> cluster.events("a", cursors.get(0), cursor -> {}))
                .hasMessageContaining("the cursor is of the cluster " + cluster.formerId);
        cluster.drain("a", DrainRequest.newBuilder().setNode("c"));
        cluster.awaitWhole("a", 2);
    }

    /** Each shard has every write up to the snapshot that the report gives it, and none after. */
    @ParameterizedTest
    @MethodSource("seeds")
    void theReportIsTrueOfALossUnderLoad(long seed) {
        var cluster = new Disaster(seed, seed % 4 == 0 ? 3 : 5);
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        List<String> order = new ArrayList<>(cluster.names);
        Collections.shuffle(order, new Random(seed));
        List<String> survivors = order.subList(0, order.size() / 2);
        for (int round = 0; round < 40; round++) {
            cluster.report(order.get(round % order.size()), 10 + round % 2);
            cluster.world.runFor(cluster.world.random().nextLong(millis(12)));
            if (round == 30 && seed % 3 == 0) {
                cluster.world.node(survivors.get(0)).pause();
            }
        }
        cluster.leaveOnly(survivors.toArray(String[]::new));
        for (String node : seed % 3 == 1 ? List.<String>of() : survivors) {
            cluster.world.node(node).powerLoss();
            cluster.start(node);
        }
        String gateway = survivors.get(0);
        RecoverReply feared = cluster.look(gateway);

        RecoverReply done = cluster.recover(gateway);

        Map<String, Long> seqs = cluster.seqs(gateway);
        cluster.seqsBySnapshot.forEach((id, acknowledged) -> {
            int shard = shardOf(id);
            ShardFate fate = done.getShards(shard);
            assertThat(fate.getSnapshot())
                    .isGreaterThanOrEqualTo(feared.getShards(shard).getSnapshot());
            if (fate.getLoss() == ShardFate.Loss.ALL) {
                assertThat(seqs).doesNotContainKey(id);
            } else {
                assertThat(seqs.get(id))
                        .isGreaterThanOrEqualTo(Collections.max(
                                acknowledged.headMap(fate.getSnapshot(), true).values()));
                assertThat(acknowledged.tailMap(fate.getSnapshot(), false).values())
                        .doesNotContain(seqs.get(id));
            }
        });
        assertThat(done.getShardsList().stream().mapToLong(ShardFate::getIds).sum())
                .isEqualTo(seqs.size());
        cluster.addSecondDisk(gateway);
        cluster.move(gateway, 10);
        cluster.move(gateway, 11);
        Map<String, Integer> events = cluster.eventsLeftBy(done, gateway);
        assertThat(events.get("LEAVE depot")).isGreaterThan(CARS).isEqualTo(events.get("ENTER depot"));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void mostVotersLoseNothingAfterAPowerCutUnderLoad(long seed) {
        var cluster = new Disaster(seed, seed % 2 == 0 ? 3 : 5);
        cluster.move("a", 10);
        // Each of two survivors lacks batches that the other has.
        cluster.world
                .network()
                .tap((from, to, message) -> message.getLedger().hasBatches()
                                && List.of("ab", "ba", "ca", "cb").contains(from.node() + to.node())
                        ? null
                        : message);
        for (int round = 0; round < 4; round++) {
            cluster.report(round % 2 == 0 ? "a" : "b", 10);
            cluster.world.runFor(millis(10) + cluster.world.random().nextLong(millis(10)));
        }
        cluster.leaveOnly();
        cluster.world.network().tap((from, to, message) -> message);
        cluster.names.subList(0, cluster.names.size() / 2 + 1).forEach(cluster::start);

        RecoverReply done = cluster.recover("b");

        assertThat(done.getShardsList())
                .extracting(ShardFate::getLoss)
                .contains(ShardFate.Loss.NONE)
                .allMatch(loss -> loss == ShardFate.Loss.NONE || cluster.names.size() == 5);
        Map<String, Long> seqs = cluster.seqs("a");
        cluster.seqsBySnapshot.forEach((id, acknowledged) -> {
            if (done.getShards(shardOf(id)).getLoss() == ShardFate.Loss.NONE) {
                assertThat(seqs.get(id)).isGreaterThanOrEqualTo(Collections.max(acknowledged.values()));
            }
        });
    }

    /** After many rounds, the others have checkpoints past those changes, and have dropped the old editions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250})
    void aSurvivorThatMissedChangesOfFencesMeetsThem(int rounds) {
        var cluster = new Disaster(2, 5);
        cluster.putFence("a", "kept", 10);
        cluster.putFence("a", "deleted", 10);
        cluster.move("a", 10);
        cluster.world.node("e").crash();
        cluster.world.runFor(millis(1_000));
        cluster.putFence("a", "new", 10);
        cluster.change(
                "a",
                FenceOp.newBuilder()
                        .setDelete(FenceDelete.newBuilder().setName("deleted").setVersion(2)));
        for (int round = 0; round < rounds; round++) {
            cluster.report("a", 10);
            cluster.world.runFor(millis(20));
        }
        cluster.leaveOnly("d");
        cluster.start("e");

        RecoverReply done = cluster.recover("e");

        int cars = cluster.seqs("e").size();
        assertThat(cluster.eventsLeftBy(done, "e"))
                .containsEntry("ENTER new", cars)
                .containsEntry("ENTER kept", cars);
        cluster.move("d", 11);
        assertThat(cluster.eventsLeftBy(done, "d"))
                .containsEntry("LEAVE new", cars)
                .containsEntry("LEAVE kept", cars);
    }

    /** After many rounds, the newer survivor has dropped editions of fences that the older one never met. */
    @ParameterizedTest
    @ValueSource(ints = {1, 250})
    void copiesThatWereBehindAreStillThereIfTheNewestAreLostRightAfterwards(int rounds) {
        var cluster = new Disaster(2, 5);
        cluster.putFence("a", "kept", 10);
        cluster.putFence("a", "deleted", 10);
        cluster.move("a", 10);
        cluster.world.node("e").crash();
        cluster.world.runFor(millis(1_000));
        cluster.change(
                "a",
                FenceOp.newBuilder()
                        .setDelete(FenceDelete.newBuilder().setName("deleted").setVersion(2)));
        for (int round = 0; round < rounds; round++) {
            cluster.report("a", 10);
            cluster.world.runFor(millis(20));
        }
        cluster.leaveOnly("d");
        cluster.start("e");
        cluster.world.network().isolate(List.of("e"));
        List<ShardFate> alone = cluster.look("e").getShardsList();
        cluster.world.network().heal();
        // The older copies can catch up neither before the recovery nor right after it.
        cluster.world
                .network()
                .tap((from, to, message) -> from.slot() == Address.LEDGER
                                && (message.getLedger().hasBatches()
                                        || message.getLedger().hasImageChunk())
                        ? null
                        : message);
        cluster.confirm("e", cluster.look("e").getPlan());
        cluster.world.runFor(millis(3_000));
        cluster.world.node("d").wipe();
        cluster.world.runFor(millis(3_000));

        RecoverReply done = cluster.recover("e");

        assertThat(done.getShardsList())
                .extracting(ShardFate::getIds)
                .isEqualTo(alone.stream().map(ShardFate::getIds).toList());
        Map<String, Long> seqs = cluster.seqs("e");
        assertThat(seqs.values()).containsOnly(1L);
        assertThat(cluster.eventsLeftBy(done, "e")).containsEntry("ENTER kept", seqs.size());
        cluster.world.network().tap((from, to, message) -> message);
        cluster.addSecondDisk("e");
        cluster.move("e", 11);
        assertThat(cluster.eventsLeftBy(done, "e")).containsEntry("LEAVE kept", seqs.size());
    }

    @Test
    void theOldMajorityNeitherServesNorHarmsWhenItStartsAgainTogether() {
        var cluster = new Disaster(3, 5);
        cluster.move("a", 10);
        cluster.leaveOnly("e");
        cluster.recover("e");
        List<String> old = List.of("a", "b", "c", "d");

        old.forEach(cluster::start);

        assertThat(cluster.world.runUntil(
                        () -> old.stream()
                                .anyMatch(node -> cluster.nodes
                                        .ports(node)
                                        .queries()
                                        .unready()
                                        .isEmpty()),
                        millis(5_000)))
                .isFalse();
        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactlyInAnyOrderElementsOf(old);
        cluster.addSecondDisk("e");
        cluster.move("e", 11);
        cluster.world.node("spare").crash();
        cluster.world.node("e").crash();
        assertThatThrownBy(() -> cluster.start("a")).hasMessageContaining("was recovered without it");
    }

    @Test
    void aMajorityThatWasOnlyCutOffStopsOnceOneOfItsVotersIsReached() {
        var cluster = new Disaster(4, 5);
        cluster.move("a", 10);
        cluster.world.network().isolate(List.of("d", "e"));
        List.of("d", "e").forEach(node -> cluster.world.node(node).jumpClock(-3_600_000_000L));
        long oldSnapshot = cluster.awaitWhole("a", 3).getSnapshot();
        cluster.move("a", 11);
        cluster.recover("d");
        assertThat(cluster.awaitWhole("d", 2).getDowntimes(0).getTo()).isGreaterThan(oldSnapshot);

        cluster.world.network().heal();
        for (String link : List.of("ad", "ae", "bd", "be", "da", "ea", "db", "eb")) {
            cluster.world.network().cut(link.substring(0, 1), link.substring(1));
        }
        cluster.world.runFor(millis(3_000));

        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(cluster.seqs("d").values()).containsOnly(1L);
    }

    @Test
    void aLookChangesNothingAndAPlanHoldsOnlyWhileItsNodesAreGone() {
        var cluster = new Disaster(5, 5);
        assertThat(cluster.look("a").getRefusal()).contains("nothing to recover");
        cluster.leaveOnly("a");
        String plan = cluster.look("a").getPlan();
        cluster.start("b");
        assertThat(cluster.confirm("a", plan).getRefusal()).contains("are a, b, which is not the plan");
        plan = cluster.look("a").getPlan();
        List.of("c", "d", "e").forEach(cluster::start);
        assertThat(cluster.confirm("a", plan).getRefusal()).contains("nothing to recover");
        assertThat(cluster.awaitWhole("a", 5).getClusterId()).isEqualTo(cluster.formerId);
    }

    /** The power fails at some sync of a survivor's: while it saves its copies, stores the succession or rewrites its folder. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRecoveryThatAPowerCutInterruptsCanBeRepeated(long seed) {
        var cluster = new Disaster(seed, 5);
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        cluster.leaveOnly("b", "d");
        RecoverReply feared = cluster.look("d");
        SimNode victim = cluster.world.node(seed % 2 == 0 ? "b" : "d");
        int slot = List.of(Address.AGENT, Address.LEDGER, Address.LEDGER, Address.SEQUENCER, Address.LEDGER)
                .get((int) (seed % 5));
        List<Long> cuts = new ArrayList<>();
        victim.disk(slot)
                .failPowerAtSync(slot == Address.LEDGER ? cluster.world.random().nextInt(1, 130) : 1, () -> {
                    cuts.add(cluster.world.nanos());
                    victim.powerLoss();
                    cluster.world.after(millis(1_000), () -> cluster.start(victim.name()));
                });

        RecoverReply done = cluster.confirm(seed % 4 < 2 ? "b" : "d", feared.getPlan());

        assertThat(cluster.awaitWhole("b", 2).getClusterId()).isEqualTo(done.getClusterId());
        assertThat(cuts).hasSize(1);
        int cars = (int)
                feared.getShardsList().stream().mapToLong(ShardFate::getIds).sum();
        assertThat(cluster.seqs("b")).hasSize(cars);
        assertThat(cluster.eventsLeftBy(done, "b")).isEqualTo(Map.of("ENTER depot", cars));
    }

    @Test
    void aClusterWithItsMajorityGoesOnWithoutAShardOfWhichNoCopyIsLeft() {
        var cluster = new Disaster(6, 3);
        cluster.move("a", 10);
        cluster.leaveOnly();
        for (String node : cluster.names) {
            SimDisk ledger = cluster.world.node(node).disk(Address.LEDGER);
            ledger.list().forEach(ledger::delete);
            cluster.start(node);
        }
        cluster.world.runFor(millis(10_000));

        assertThat(cluster.recover("a").getShardsList())
                .extracting(ShardFate::getLoss)
                .containsOnly(ShardFate.Loss.ALL);

        cluster.move("a", 11);
    }

    private static int shardOf(String id) {
        return IdBytes.shard(id.getBytes(UTF_8));
    }

    private static Write claim(String ride) {
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car-0")
                .setTtlSeconds(30)
                .setMark(Mark.newBuilder().addAdd("claimed").setHolder(ride).setKey(ride))
                .build();
    }

    @Test
    void aBackupThatIsNewerThanTheSurvivorRepeatsALostRelease() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 10);
        Write claim = claim("ride-1");
        cluster.nodes.write("a", claim);
        cluster.world.runFor(millis(1_000));
        cluster.leaveOnly("a", "b");
        cluster.world.runFor(millis(2_000));
        Mark release = Mark.newBuilder()
                .addDrop("claimed")
                .setHolder("ride-1")
                .setKey("end")
                .build();
        assertThat(cluster.nodes.write(
                        "a",
                        claim.toBuilder().clearTtlSeconds().setMark(release).build()))
                .isEqualTo(Outcome.APPLIED);
        Write restore = cluster.backupOf("a", claim.getId());
        cluster.leaveOnly("c");
        cluster.start("c");
        cluster.recover("c");
        cluster.addSecondDisk("c");
        assertThat(cluster.nodes.write("c", claim("ride-2"))).isEqualTo(Outcome.CONFLICT);

        cluster.nodes.write("c", restore);

        assertThat(cluster.nodes.write("c", claim("ride-3"))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aRecoveredClusterCanBeRecoveredAgainAndStopsTheNodesOfBoth() {
        var cluster = new Disaster(7, 5);
        cluster.leaveOnly("a", "b");
        cluster.recover("a");
        cluster.move("a", 10);
        cluster.leaveOnly("b");

        cluster.recover("b");

        List.of("a", "c").forEach(cluster::start);
        cluster.world.runFor(millis(3_000));
        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactlyInAnyOrder("a", "c");
        assertThat(cluster.seqs("b")).hasSize(CARS);
    }

    @Test
    void soItDoesIfItIsAskedThroughANodeThatJoinedInBetween() {
        var cluster = new Disaster(7, 6);
        cluster.leaveOnly("a");
        cluster.recover("a");
        for (String node : List.of("b", "c", "d", "e")) {
            cluster.world.node(node).wipe();
            cluster.start(node);
        }
        cluster.awaitWhole("a", 5);
        cluster.leaveOnly("a", "b");

        cluster.recover("b");

        cluster.start("f");
        cluster.world.runFor(millis(3_000));
        assertThat(cluster.world.stops()).extracting(World.Stop::node).containsExactly("f");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("recover.seeds", 5));
    }

    @Test
    void aReaderHearsOfTheEventsOfLostWrites() {
        var cluster = new Disaster(1, 3);
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        cluster.world.node("c").crash();
        cluster.world.runFor(millis(2_000));
        cluster.move("a", 11);
        cluster.leaveOnly("c");
        cluster.start("c");
        cluster.recover("c");

        List<String> cursors = new ArrayList<>();
        assertThat(cluster.events("c", cluster.cursorPastLoss("c", ""), cursors::add))
                .isEqualTo(Map.of("ENTER depot", CARS));
        cluster.addSecondDisk("c");
        cluster.move("c", 11);
        assertThat(cluster.events("c", cursors.get(cursors.size() - 1), cursor -> {}))
                .isEqualTo(Map.of("LEAVE depot", CARS));
    }

    @Test
    void andOfThoseOfAFenceThatNoSurvivorKnew() {
        var cluster = new Disaster(1, 3);
        cluster.move("a", 11);
        cluster.world.node("c").crash();
        cluster.world.runFor(millis(2_000));
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        cluster.leaveOnly("c");
        cluster.start("c");
        cluster.recover("c");
        cluster.start("d");
        cluster.start("e");
        assertThat(cluster.awaitWhole("c", 3).getProblemsList()).isEmpty();

        String past = cluster.cursorPastLoss("d", "");
        cluster.putFence("c", "depot", 10);
        cluster.move("c", 10);

        assertThat(cluster.events("c", past, cursor -> {})).isEqualTo(Map.of("ENTER depot", CARS));
        assertThat(cluster.nodes.status("c").orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.contains("on no member's disk"));
    }
}
