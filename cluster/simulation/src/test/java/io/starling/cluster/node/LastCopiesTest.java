package io.starling.cluster.node;

import static io.starling.cluster.node.Disaster.CARS;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.ForwarderList;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import io.starling.api.v1.ShardStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.DeletionCheck;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.LedgerMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes go away with the only copy of something. Every deletion is checked against all disks. */
class LastCopiesTest {
    private static final Map<String, Integer> ALL_EVENTS = Map.of("ENTER depot", CARS, "LEAVE depot", CARS);

    private final Disaster cluster = new Disaster(1, 7);
    private final World world = cluster.world;
    private final DeletionCheck deletions = new DeletionCheck(world, () -> cluster.names);
    private Predicate<LedgerMessage> lost = message -> false;
    /** They keep one shard, and "a" is not among them. */
    private List<String> keepers = List.of();

    private int shard;

    @BeforeEach
    void makeEventsThatNoLogHas() {
        world.beforeRemoval = deletions::beforeRemoval;
        world.network().tap((from, to, message) -> lost.test(message.getLedger()) ? null : message);
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        for (int round = 0; round < 500; round++) {
            cluster.report("a", 11);
            world.runFor(millis(20));
        }
        ClusterStatus status = cluster.awaitWhole("a", 7);
        while (status.getShards(shard).getReplicasList().contains("a")) {
            shard++;
        }
        keepers = status.getShards(shard).getReplicasList();
    }

    @Test
    void eventsOutliveTheAbsenceOfAllTheirKeepers() {
        takeKeepersAwayInTurn();
        ClusterStatus without = status();

        keepers.forEach(cluster::start);
        world.runFor(millis(3_000));
        lost = message -> false;

        cluster.awaitWhole("a", 7);
        assertThat(cluster.events("a")).isEqualTo(ALL_EVENTS);
        assertThat(without.getProblemsList()).anyMatch(problem -> problem.contains("only copy of some fence events"));
        assertThat(without.getUnsettled()).contains("is absent");
        assertThat(deletions.checked()).isPositive();
    }

    @Test
    void anAbsentNodeWithTheOnlyEventsIsRetiredOnlyAsALostDiskAndStillBringsThemBack() {
        takeKeepersAwayInTurn();

        assertThat(cluster.drain("a", DrainRequest.newBuilder().setNode(keepers.get(0)))
                        .getLostList())
                .noneMatch(NodeStatus::getDrained)
                .anyMatch(node -> node.getDrainObstacle().contains("only copy"));

        giveKeepersUp();
        assertThat(status().getProblemsList()).anyMatch(problem -> problem.contains("on no member's disk"));

        keepers.forEach(cluster::start);
        cluster.awaitWhole("a", 7);
        assertThat(cluster.events("a")).isEqualTo(ALL_EVENTS);
        assertThat(status().getProblemsList()).noneMatch(problem -> problem.contains("events"));
    }

    @Test
    void aReaderIsToldOfLostEventsAndGoesOnWithAllOthers() {
        List<ShardStatus> shards = status().getShardsList();
        takeKeepersAwayInTurn();
        giveKeepersUp();
        int left = (int) shards.stream()
                .filter(each -> !keepers.containsAll(each.getReplicasList()))
                .mapToLong(ShardStatus::getIds)
                .sum();

        String onwards = cluster.cursorPastLoss("a", "");

        List<String> cursors = new ArrayList<>();
        assertThat(cluster.events("a", onwards, cursors::add))
                .isEqualTo(Map.of("ENTER depot", left, "LEAVE depot", left));
        assertThat(cluster.events("a", cursors.get(cursors.size() - 1), cursor -> {}))
                .isEmpty();

        FencePort fences = cluster.nodes.ports("a").fences();
        fences.save(
                Forwarder.newBuilder()
                        .setName("tolls")
                        .setChannel("all")
                        .setVersion(1)
                        .setCursor(onwards)
                        .build(),
                result -> {});
        world.runFor(millis(1_000));
        assertThat(cluster.nodes
                        .<ForwarderList>ask(fences::forwarders)
                        .orElseThrow()
                        .getForwarders(0)
                        .getCursor())
                .as("a forwarder's place keeps the gap that was accepted")
                .isEqualTo(onwards);
    }

    @Test
    void aReturningNodeKeepsItsOldCopyWhileTheShardsKeepersAreSilent() {
        long ids = status().getShards(shard).getIds();
        String old = keepers.get(0);
        world.node(old).crash();
        List<String> heirs = cluster.awaitWhole("a", 6).getShards(shard).getReplicasList();
        // They are lost just as it gets the view that lists them.
        world.network().tap((from, to, message) -> {
            if (to.node().equals(old) && message.hasView()) {
                heirs.forEach(heir -> world.node(heir).wipe());
            }
            return message;
        });
        cluster.start(old);
        world.runFor(millis(15_000));
        world.node(old).powerLoss();
        cluster.start(old);
        world.runFor(millis(1_000));

        assertThat(cluster.look(old).getShards(shard).getIds()).isEqualTo(ids);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryLosesJustTheEventsThatItsPlanNames(boolean anOldKeeperSurvives) {
        takeKeepersAwayInTurn();
        String heir = status().getShards(shard).getReplicasList().stream()
                .filter(node -> !keepers.contains(node))
                .findFirst()
                .orElseThrow();
        cluster.leaveOnly(heir);
        if (anOldKeeperSurvives) {
            cluster.start(keepers.get(0));
        }
        RecoverReply plan = cluster.look(heir);
        Predicate<ShardFate> keepsEvents =
                fate -> fate.getLoss() == ShardFate.Loss.NONE || fate.getLoss() == ShardFate.Loss.LATER_WRITES;
        assertThat(keepsEvents.test(plan.getShards(shard))).isEqualTo(anOldKeeperSurvives);

        assertThat(cluster.confirm(heir, plan.getPlan()).getRefusal()).isEmpty();
        lost = message -> false;
        cluster.awaitWhole(heir, plan.getSurvivorsCount());

        Throwable gone = catchThrowable(() -> cluster.events(heir));
        assertThat(gone == null || gone.getMessage().contains("unless `recover` has given it up"))
                .as("%s", gone)
                .isTrue();
        String onwards = gone == null ? "" : gone.getMessage().replaceAll(".* the cursor (\\S+) .*", "$1");
        int kept = (int) plan.getShardsList().stream()
                .filter(keepsEvents)
                .mapToLong(ShardFate::getIds)
                .sum();
        assertThat(cluster.events(heir, onwards, cursor -> {}))
                .isEqualTo(Map.of("ENTER depot", kept, "LEAVE depot", kept));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlanNamesDamageThatNobodyHasReadUnlessAnotherSurvivorMakesUpForIt(boolean twoSurvive) {
        String damaged = keepers.get(0);
        cluster.leaveOnly(keepers.subList(0, twoSurvive ? 2 : 1).toArray(String[]::new));
        world.node(damaged).crash();
        cluster.start(damaged);
        world.runFor(millis(500));
        Disk disk = world.node(damaged).disk(Address.LEDGER);
        String name = disk.list().stream()
                .filter(each -> each.startsWith("events-%02d-".formatted(shard)))
                .findFirst()
                .orElseThrow();
        try (Disk.File file = disk.open(name)) {
            file.write(20, ByteBuffer.wrap(new byte[] {1, 2, 3}));
        }

        RecoverReply plan = cluster.look(damaged);

        assertThat(plan.getShardsList())
                .filteredOn(fate -> fate.getLoss() == ShardFate.Loss.OLDER_EVENTS)
                .isEqualTo(twoSurvive ? List.of() : List.of(plan.getShards(shard)));
        assertThat(cluster.confirm(damaged, plan.getPlan()).getRefusal()).isEmpty();
    }

    @Test
    void readersForwardersAndTheStatusHearOfAShardThatARecoveryGaveUp() {
        var forwarder =
                Forwarder.newBuilder().setName("tolls").setChannel("all").setVersion(1);
        cluster.events("a", "", forwarder::setCursor);
        cluster.nodes.ports("a").fences().save(forwarder.build(), result -> {});
        cluster.move("a", 10);
        keepers.forEach(keeper -> world.node(keeper).powerLoss());
        world.runFor(millis(15_000));

        RecoverReply done = cluster.recover("a");

        int left =
                (int) done.getShardsList().stream().mapToLong(ShardFate::getIds).sum();
        assertThat(left).isStrictlyBetween(0, CARS);
        assertThat(cluster.eventsLeftBy(done, "a")).isEqualTo(Map.of("ENTER depot", 2 * left, "LEAVE depot", left));
        String saved = cluster.nodes
                .<ForwarderList>ask(cluster.nodes.ports("a").fences()::forwarders)
                .orElseThrow()
                .getForwarders(0)
                .getCursor();
        assertThat(cluster.events("a", cluster.cursorPastLoss("a", saved), forwarder::setCursor))
                .isEqualTo(Map.of("ENTER depot", left));
        assertThat(status().getProblemsList()).anyMatch(problem -> problem.contains("on no member's disk"));
        cluster.move("a", 10);
        assertThat(cluster.events("a", forwarder.getCursor(), cursor -> {}))
                .isEqualTo(Map.of("ENTER depot", CARS - left));
    }

    @Test
    void aDrainingNodeStaysInTheStatusForAsLongAsItHasALastCopy() {
        lost = message -> message.getFenceRepair().getRecordsChunk().getRecordsCount() > 0;
        keepers.forEach(keeper -> cluster.drain("a", drainOf(keeper)));
        takeKeepersAwayInTurn();

        String keeper = keepers.get(2);
        assertThat(status().getNodesList())
                .filteredOn(node -> keepers.contains(node.getName()))
                .hasSameSizeAs(keepers)
                .allMatch(node -> node.getDraining() && !node.getDrained() && node.getStandby());
        assertThat(cluster.drain("a", drainOf(keeper)).getLostList())
                .as("the answer to a repeated attempt")
                .noneMatch(NodeStatus::getDrained);
        assertThat(cluster.drain("a", DrainRequest.newBuilder().setNode(keeper).setUndo(true))
                        .getLostList())
                .anyMatch(node -> node.getDrainObstacle().contains("is absent"));

        giveKeepersUp();
        assertThat(status().getNodesList()).noneMatch(NodeStatus::getDraining);
    }

    @Test
    void aCopyOnAStalledDiskStandsInForNoAbsentNode() {
        lost = LedgerMessage::hasImageChunk;
        world.node(keepers.get(2)).laneDelay(millis(600_000), millis(600_001));
        world.runFor(millis(1_000));
        cluster.move("a", 12);
        keepers.subList(0, 2).forEach(keeper -> world.node(keeper).powerLoss());
        world.runFor(millis(12_000));

        assertThat(cluster.drain("a", drainOf(keepers.get(0))).getLostList())
                .noneMatch(NodeStatus::getDrained)
                .anyMatch(node -> node.getDrainObstacle().contains("only copy"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void aDiskCanBeGivenUpBeforeItsNodeCountsAsAbsent(int deadMillis) {
        String last = leaveOneKeeper();
        world.node(last).powerLoss();
        world.runFor(millis(deadMillis));

        cluster.drain("a", drainOf(last).setDiskLost(true));
        world.runFor(millis(20_000));

        assertThat(status().getNodesList()).noneMatch(NodeStatus::getDraining);
        assertThat(status().getShardsList())
                .noneMatch(each -> each.getReplicasList().contains(last));
    }

    @Test
    void aDiskIsNotGivenUpIfItsNodeHasAnsweredSince() {
        String last = leaveOneKeeper();
        cluster.drain("a", drainOf(last).setDiskLost(true));
        world.runFor(millis(2_000));

        world.node(last).powerLoss();
        world.runFor(millis(20_000));

        assertThat(status().getShards(shard).getReplicasList()).contains(last);
    }

    /** It has the only copy of the shard's events. */
    private String leaveOneKeeper() {
        String last = keepers.get(2);
        world.network()
                .tap((from, to, message) ->
                        message.getLedger().getFenceRepair().getRecordsChunk().getRecordsCount() > 0
                                        && message.getLedger()
                                                        .getFenceRepair()
                                                        .getRecordsChunk()
                                                        .getAsk()
                                                        .getShard()
                                                == shard
                                ? null
                                : message);
        for (String keeper : keepers.subList(0, 2)) {
            world.node(keeper).powerLoss();
            world.runFor(millis(14_000));
            cluster.drain("a", drainOf(keeper).setDiskLost(true));
        }
        world.runFor(millis(5_000));
        return last;
    }

    private static DrainRequest.Builder drainOf(String node) {
        return DrainRequest.newBuilder().setNode(node).setRequestId("drain-" + node);
    }

    /** Their successors get the tables, but no events. */
    private void takeKeepersAwayInTurn() {
        lost = message -> message.getFenceRepair().getRecordsChunk().getRecordsCount() > 0;
        for (String keeper : keepers) {
            world.node(keeper).powerLoss();
            world.runFor(millis(14_000));
        }
    }

    private void giveKeepersUp() {
        lost = message -> false;
        keepers.forEach(keeper ->
                cluster.drain("a", DrainRequest.newBuilder().setNode(keeper).setDiskLost(true)));
        cluster.awaitWhole("a", 4);
    }

    private ClusterStatus status() {
        return cluster.nodes.status("a").orElseThrow();
    }
}
