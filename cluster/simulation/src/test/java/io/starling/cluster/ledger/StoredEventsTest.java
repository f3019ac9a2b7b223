package io.starling.cluster.ledger;

import static io.starling.cluster.ledger.LedgerCluster.LEDGERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Write;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.FenceOracle;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.ShardEvents;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads each copy's events by itself. The load's objects stand still, and a fence is put over them and deleted in turn. */
class StoredEventsTest {
    private final LedgerCluster cluster = new LedgerCluster(1);
    private final List<EventsResult> results = new ArrayList<>();
    private Predicate<Envelope> lost = message -> false;
    private int changes;

    @BeforeEach
    void makeEvents() {
        cluster.tap = (from, to, message) -> {
            if (message.getLedger().getFences().hasEventsResult()) {
                results.add(message.getLedger().getFences().getEventsResult());
            }
            return lost.test(message) ? null : message;
        };
        cluster.run(3000);
        change(3);
    }

    @Test
    void eventsOutliveEveryDiskInTurn() {
        for (String node : LEDGERS) {
            replaceDisk(node);
            change(1);
            cluster.awaitHealth();
        }

        assertEveryCopyHasAll();
    }

    @Test
    void eventsOutlivePowerCutsOfAllNodes() {
        for (int millis : List.of(0, 700, 4000)) {
            change(1);
            cluster.run(millis);
            restartAll();
        }

        assertEveryCopyHasAll();
    }

    @Test
    void aCopyIsNotDroppedBeforeItsSuccessorHasItsEvents() {
        cluster.run(6000);
        lost = message -> message.getLedger().getFenceRepair().hasRecordsChunk();
        cluster.drain("d", false);
        cluster.run(8000);
        assertThat(eventFiles("d").stream().map(name -> name.substring(0, 9)).distinct())
                .hasSize(48);

        lost = message -> false;
        assertThat(cluster.world.runUntil(() -> eventFiles("d").isEmpty(), World.millis(30_000)))
                .isTrue();

        assertEveryCopyHasAll();
    }

    @Test
    void aCopyThatSkippedStepsHasNotStoredThemWithoutTheirEvents() {
        int shard = shardOf("object-1");
        String node = cluster.awaitHealth().getShards(shard).getReplicas(2);
        var vouches = new AtomicBoolean();
        Network.Tap usual = cluster.tap;
        // The cutter hears of no stored step, so the next events count as being on no other disk.
        cluster.tap = (from, to, message) -> {
            if (!message.getCuts().hasHoldings()) {
                return usual.pass(from, to, message);
            } else if (from.node().equals(node)) {
                vouches.set(message.getCuts().getHoldings().getStoredList().stream()
                        .anyMatch(at -> Masks.has(at.getShards(), shard)));
            }
            Envelope.Builder changed = message.toBuilder();
            changed.getCutsBuilder().getHoldingsBuilder().clearStored();
            return changed.build();
        };
        change(1);
        lost = message -> message.getLedger().getFenceRepair().hasRecordsChunk();

        replaceDisk(node);
        cluster.run(5000);
        assertThat(cluster.world.node(node).disk(Address.LEDGER).list()).contains(LedgerFiles.checkpoint(shard));
        assertThat(vouches).isFalse();
        assertThat(ask(node, shard, 0, 0).getKeptAfter()).isPositive();
        assertThat(ask(node, shard, 0, 0).getGoneThrough()).isZero();

        lost = message -> false;
        cluster.run(2000);
        assertThat(vouches).isTrue();
    }

    @Test
    void manyMembersComeInPagesAndInOrder() {
        List<String> ids = Stream.iterate(0, i -> i + 1)
                .map(i -> "taxi-" + i)
                .filter(id -> shardOf(id) == 0)
                .limit(5000)
                .toList();
        cluster.write(ids.stream()
                .map(id -> Write.newBuilder()
                        .setId(id)
                        .setSeq(1)
                        .setLon(1)
                        .setLat(2)
                        .build())
                .toArray(Write[]::new));

        List<String> members = new ArrayList<>();
        cluster.<Optional<FencePort.Visitors>>call(reply -> cluster.fences.members("zone", reply))
                .orElseThrow()
                .parts()
                .forEachRemaining(part -> part.getMembersList()
                        .forEach(each -> members.add(each.getMember().getId())));

        assertThat(members.subList(cluster.objects, members.size())).isEqualTo(ids);
    }

    @Test
    void aDamagedFileIsAGapUntilAPeerHasFilledIt() {
        cluster.run(8000);
        restartAll();
        String file = eventFiles("d").get(0);
        damage("d", file);
        int shard = Integer.parseInt(file.substring(7, 9));

        assertThat(ask("d", shard, 0, 0).getThrough()).isZero();
        assertThat(ask("d", shard, 0, 0).getKeptAfter()).isPositive();

        assertEveryCopyHasAll();
    }

    @Test
    void aDamagedCatalogComesFromAPeer() {
        cluster.run(8000);
        cluster.world.node("d").crash();
        damage("d", "catalog");
        cluster.boot("d");
        change(2);

        assertEveryCopyHasAll();
    }

    @ParameterizedTest
    @CsvSource({"3000000, 0", "86400000000, 1"})
    void oldEventsGoAndLeaveNoSilentGap(long micros, long bytes) {
        cluster.retention = new Retention(micros, bytes);
        restartAll();
        cluster.run(10_000);
        replaceDisk("d");
        ClusterStatus status = cluster.awaitHealth();

        assertThat(LEDGERS).allMatch(node -> eventFiles(node).isEmpty());
        int shard = shardOf("object-1");
        for (String node : status.getShards(shard).getReplicasList()) {
            ShardEvents gap = ask(node, shard, 0, 0);
            assertThat(gap.getThrough()).isZero();
            assertThat(gap.getGoneThrough()).isGreaterThanOrEqualTo(gap.getKeptAfter());
            assertThat(ask(node, shard, gap.getKeptAfter(), 0).getThrough()).isGreaterThan(gap.getKeptAfter());
        }
    }

    private void change(int times) {
        for (int i = 0; i < times; i++) {
            var row = FenceOp.newBuilder();
            if (++changes % 2 == 0) {
                row.getDeleteBuilder().setName("zone").setVersion(changes);
            } else {
                row.getPutBuilder()
                        .setName("zone")
                        .setVersion(changes)
                        .setChannel("all")
                        .getCircleBuilder()
                        .setLon(1)
                        .setLat(2)
                        .setMeters(9);
            }
            cluster.change(row.build());
            cluster.run(100);
        }
    }

    private void assertEveryCopyHasAll() {
        ClusterStatus status = cluster.awaitHealth();
        List<FenceEvent> all = new ArrayList<>();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            List<FenceEvent> first = read(status.getShards(shard).getReplicas(0), shard);
            for (String node : status.getShards(shard).getReplicasList()) {
                assertThat(read(node, shard)).isEqualTo(first);
            }
            all.addAll(first);
        }
        assertThat(FenceOracle.byPair(all))
                .hasSize(cluster.objects)
                .allSatisfy((pair, events) -> assertThat(events)
                        .map(FenceEvent::getKindValue)
                        .isEqualTo(
                                IntStream.range(0, changes).mapToObj(i -> i % 2).toList()));
    }

    /** An answer has one event, so most end within a snapshot. */
    private List<FenceEvent> read(String node, int shard) {
        List<FenceEvent> events = new ArrayList<>();
        for (long after = 0; ; ) {
            long from = after;
            ShardEvents answer = ask(node, shard, from, (int)
                    events.stream().filter(event -> event.getSnapshot() > from).count());
            assertThat(answer.getKeptAfter())
                    .as("a gap in shard %d on %s", shard, node)
                    .isZero();
            if (answer.getEvents().isEmpty()) {
                return events;
            }
            try {
                events.addAll(EventList.parseFrom(answer.getEvents()).getEventsList());
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
            after = answer.getThrough();
        }
    }

    private ShardEvents ask(String node, int shard, long after, int skip) {
        var message = LedgerMessage.newBuilder();
        message.getFencesBuilder()
                .getEventsAskBuilder()
                .setChannel("all")
                .addShardsBuilder()
                .setShard(shard)
                .setAfter(after)
                .setSkip(skip);
        results.clear();
        Env env = cluster.world.node(node).env(Address.MANAGER);
        env.execute(() -> Mail.toLedger(env, node, message));
        cluster.world.runUntil(() -> !results.isEmpty(), World.millis(1000));
        return results.get(0).getShards(0);
    }

    private static int shardOf(String id) {
        return IdBytes.shard(id.getBytes(StandardCharsets.UTF_8));
    }

    private void restartAll() {
        LEDGERS.forEach(node -> cluster.world.node(node).powerLoss());
        LEDGERS.forEach(cluster::boot);
        cluster.awaitHealth();
    }

    private void replaceDisk(String node) {
        cluster.world.node(node).crash();
        cluster.world.node(node).wipe();
        cluster.boot(node);
    }

    private void damage(String node, String name) {
        try (Disk.File file = cluster.world.node(node).disk(Address.LEDGER).open(name)) {
            file.write(20, ByteBuffer.wrap(new byte[] {1, 2, 3}));
        }
    }

    private List<String> eventFiles(String node) {
        return cluster.world.node(node).disk(Address.LEDGER).list().stream()
                .filter(name -> name.startsWith("events-"))
                .toList();
    }
}
