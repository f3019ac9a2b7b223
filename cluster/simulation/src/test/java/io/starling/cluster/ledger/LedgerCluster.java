package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.agent.Agent;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Border;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.env.Retention;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.manager.Manager;
import io.starling.cluster.node.Node;
import io.starling.cluster.node.Operator;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sequencer.Sequencer;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.model.ObjectState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Four ledger nodes, of which three vote, and a gateway under a steady load, with a record of all that was sent, answered and applied. */
final class LedgerCluster {
    static final List<String> LEDGERS = List.of("a", "b", "c", "d");

    final World world;
    WritePort router;
    AdminPort admin;
    FencePort fences;
    final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
    Retention retention = Retention.DEFAULT;
    int objects = 300;
    String idPrefix = "object-";
    int writesPerRequest = 10;
    boolean loaded = true;
    long longestAckNanos;
    Network.Tap tap = (from, to, message) -> message;

    private final Map<Report, Applied> applied = new HashMap<>();
    private final Map<Report, Sent> sent = new HashMap<>();
    private final ArrayDeque<Sent> unsettled = new ArrayDeque<>();
    private long nextSeq;
    private int unanswered;

    private record Report(String id, long seq) {}

    private record Applied(long snapshot, int key) {}

    private static final class Sent {
        long nanos;
        long settledSnapshot = Long.MAX_VALUE;
        Outcome outcome = Outcome.UNRECOGNIZED;
        long snapshot;
    }

    LedgerCluster(long seed) {
        world = new World(seed);
        world.network().tap(this::pass);
        LEDGERS.forEach(this::boot);
        bootGateway();
        new Operator().init(admin);
        awaitHealth();
        run(300);
        load();
    }

    void bootGateway() {
        Node gateway = Node.start(
                settings("gateway", "api", EnumSet.of(Role.REGIONS)),
                world.node("gateway").boot());
        router = gateway.ports().orElseThrow().writes();
        admin = gateway.admin();
        fences = gateway.ports().orElseThrow().fences();
    }

    void boot(String name) {
        SimNode node = world.node(name).boot();
        NodeSettings settings = settings(name, "", EnumSet.of(Role.LEDGER, Role.VOTER));
        var border = new Border(node, Level.unstored());
        border.spawn(Address.MANAGER, env -> new Manager(env, settings));
        Sequencer sequencer = border.spawn(Address.SEQUENCER, env -> new Sequencer(env, settings));
        border.spawn(Address.LEDGER, env -> new Ledger(env, node.heapBytes(), retention, Recorder::new));
        border.spawn(
                Address.AGENT,
                env -> new Agent(env, settings, node, border, sequencer::log, Optional.empty(), () -> {}));
    }

    private static NodeSettings settings(String name, String api, Set<Role> roles) {
        return new NodeSettings(name, LEDGERS.subList(0, 3), api, name, "", 1, roles);
    }

    /** Notes the first cut that calls each write covered. */
    private Envelope pass(Address from, Address to, Envelope message) {
        Cut cut = message.getCut();
        while (cut.hasCoveredNanos()
                && !unsettled.isEmpty()
                && unsettled.getFirst().nanos - cut.getCoveredNanos() < 0) {
            unsettled.removeFirst().settledSnapshot = cut.getSnapshot();
        }
        return tap.pass(from, to, message);
    }

    void run(long millis) {
        world.runFor(World.millis(millis));
    }

    ClusterStatus awaitHealth() {

        for (int i = 0; ; i++) {
            run(500); // What the leader says may rest on reports this old.
            ClusterStatus status = this.<ClusterStatus>ask(admin::status)
                    .exceptionally(failure -> null)
                    .join();
            if (status != null && status.getNodesCount() == 5 && isWhole(status)) {
                return status;
            }
            assertThat(i)
                    .as("%s", status == null ? "no status" : status.getProblemsList())
                    .isLessThan(40);
        }
    }

    /** With two of the four drained, each shard has a copy on both others, and the status says that two are too few. */
    private static boolean isWhole(ClusterStatus status) {
        if (status.getNodesList().stream().filter(NodeStatus::getDraining).count() < 2) {
            return status.getProblemsCount() == 0;
        }
        return status.getProblemsList().equals(List.of("64 shards have fewer than 3 up-to-date copies."))
                && status.getNodesList().stream().filter(NodeStatus::getDrained).count() == 2
                && status.getShardsList().stream().allMatch(shard -> shard.getCopies() == 2);
    }

    void drain(String node, boolean undo) {
        var unused = ask((Reply<ClusterStatus> reply) -> admin.drain(
                DrainRequest.newBuilder().setNode(node).setUndo(undo).build(), reply));
    }

    WriteReply write(Write... writes) {
        var reply = new CompletableFuture<WriteReply>();
        router.write(WriteRequest.newBuilder().addAllWrites(List.of(writes)).build(), reply::complete);
        return await(reply);
    }

    /** Repeats it until it has applied. */
    void change(FenceOp op) {
        var reply = new CompletableFuture<List<FenceResult>>();
        fences.change(List.of(op), reply::complete);
        if (await(reply).get(0).getSnapshot() == 0) {
            run(100);
            change(op);
        }
    }

    <T> T call(Consumer<Reply<T>> request) {
        return ask(request).join();
    }

    private <T> CompletableFuture<T> ask(Consumer<Reply<T>> request) {
        var future = new CompletableFuture<T>();
        request.accept(new Reply<>() {
            @Override
            public void done(T value) {
                future.complete(value);
            }

            @Override
            public void unavailable(String reason) {
                future.completeExceptionally(new IllegalStateException(reason));
            }
        });
        await(future.handle((value, failure) -> true));
        return future;
    }

    /** Exports, and compares with the newest report of each id that was applied by the export's snapshot. */
    void checkExport() {
        WritePort.Export export = router.export();
        Map<String, Long> exported = new HashMap<>();
        ExportPart part = call(export::next);
        long snapshot = part.getSnapshot();
        for (; part.getObjectsCount() > 0; part = call(export::next)) {
            assertThat(part.getSnapshot()).isEqualTo(snapshot);
            for (StoredObject object : part.getObjectsList()) {
                assertThat(exported.put(object.getId(), object.getSeq())).isNull();
            }
        }
        export.close();
        Map<String, Long> expected = new HashMap<>();
        applied.forEach((report, at) -> {
            if (at.snapshot() <= snapshot) {
                expected.merge(report.id(), report.seq(), Math::max);
            }
        });
        assertThat(exported).isEqualTo(expected);
    }

    /** Lets the load drain, and checks every outcome against what the copies applied. */
    void finish() {
        loaded = false;
        run(1000);
        // A gateway waits three seconds for the outcomes of a batch, which its copies may all have lost.
        world.runUntil(() -> unanswered == 0, World.millis(2200));
        awaitHealth();
        checkExport();
        assertThat(unsettled).isEmpty();
        sent.forEach((report, write) -> {
            Applied at = applied.get(report);
            switch (write.outcome) {
                case APPLIED ->
                    assertThat(at != null && at.snapshot() == write.snapshot)
                            .as("%s, acknowledged at %d and applied as %s", report, write.snapshot, at)
                            .isTrue();
                case REFUSED -> assertThat(at).as("refused %s", report).isNull();
                // Sequence numbers rise, so any other outcome means a write out of order or sent twice.
                default -> assertThat(write.outcome).as("%s", report).isEqualTo(Outcome.UNKNOWN);
            }
            assertThat(at == null || at.snapshot() <= write.settledSnapshot)
                    .as("%s applied before it was called settled", report)
                    .isTrue();
        });
    }

    private <T> T await(CompletableFuture<T> future) {
        assertThat(world.runUntil(future::isDone, World.millis(20_000))).isTrue();
        return future.join();
    }

    private void load() {
        world.after(World.millis(world.random().nextInt(1, 10)), this::load);
        if (!loaded) {
            return;
        }
        var request = WriteRequest.newBuilder();
        List<Sent> writes = new ArrayList<>();
        for (int i = 0; i < writesPerRequest; i++) {
            var report = new Report(idPrefix + world.random().nextInt(objects), ++nextSeq);
            request.addWrites(Write.newBuilder()
                    .setId(report.id())
                    .setSeq(report.seq())
                    .setLon(1)
                    .setLat(2));
            var write = new Sent();
            write.nanos = router.nanos();
            sent.put(report, write);
            writes.add(write);
        }
        unsettled.addAll(writes);
        long sentNanos = world.nanos();
        unanswered++;
        router.write(request.build(), reply -> {
            unanswered--;
            longestAckNanos = Math.max(longestAckNanos, world.nanos() - sentNanos);
            for (int i = 0; i < writes.size(); i++) {
                assertThat(writes.get(i).outcome).isEqualTo(Outcome.UNRECOGNIZED);
                writes.get(i).outcome = reply.getOutcomes(i);
                writes.get(i).snapshot = reply.getSnapshots(i);
                outcomes.merge(reply.getOutcomes(i), 1, Integer::sum);
            }
        });
    }

    /** Checks that all copies apply each report at one snapshot and in one slot, and none behind what they reached. */
    private final class Recorder implements ShardWatcher {
        private final Map<Integer, Long> reached = new HashMap<>();
        private final Map<Integer, Contents> tables = new HashMap<>();
        private final List<ObjectState> told = new ArrayList<>();
        private final ShardWatcher feeds;

        Recorder(ShardWatcher feeds) {
            this.feeds = feeds;
        }

        @Override
        public boolean isFeeding(int shard) {
            return feeds.isFeeding(shard);
        }

        @Override
        public void onThread(int shard, int thread) {
            feeds.onThread(shard, thread);
        }

        @Override
        public void opened(int shard, Contents contents, long snapshot) {
            feeds.opened(shard, contents, snapshot);
            reached.put(shard, snapshot);
            tables.put(shard, contents);
        }

        @Override
        public void closed(int shard) {
            feeds.closed(shard);
            reached.remove(shard);
        }

        @Override
        public void placed(int key, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7) {
            feeds.placed(key, labelsChanged, wasPresent, oldLonE7, oldLatE7);
            var now = new ObjectState();
            tables.get(key % 64).readReport(key / 64, now);
            tables.get(key % 64).readIdAndLabels(key / 64, now);
            if (!labelsChanged) {
                told.add(now);
            }
        }

        @Override
        public void removed(int key, int oldLonE7, int oldLatE7) {
            feeds.removed(key, oldLonE7, oldLatE7);
        }

        @Override
        public void reached(int shard, long snapshot) {
            feeds.reached(shard, snapshot);
            assertThat(snapshot > reached.put(shard, snapshot)).isTrue();
            for (ObjectState now : told) {
                assertThat(now.key % 64 == shard && now.reported == snapshot).isTrue();
                var report = new Report(
                        new String(now.idBytes, now.idOffset, now.idLength, StandardCharsets.UTF_8), now.seq);
                var at = new Applied(snapshot, now.key);
                assertThat(applied.computeIfAbsent(report, first -> at)).isEqualTo(at);
            }
            told.clear();
        }

        @Override
        public void flush() {
            feeds.flush();
        }
    }
}
