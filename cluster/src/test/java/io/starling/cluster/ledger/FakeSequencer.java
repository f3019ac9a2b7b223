package io.starling.cluster.ledger;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Shards;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardCut;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WritesReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The least that keeps the sequencer's side of the contract. It sees every node at once, and never fails. */
final class FakeSequencer {
    /** The chance that a ledger misses a cut. */
    double cutLoss;

    /** Makes no cuts and changes nothing, as during an election. */
    boolean stalled;

    long snapshot;
    WritesReport writes = WritesReport.getDefaultInstance();

    private final World world;
    private final Map<String, Agent> agents = new TreeMap<>();
    private final List<ShardState> shards = new ArrayList<>();
    private View view = View.getDefaultInstance();

    private static final class ShardState {
        final Shard.Builder placement = Shard.newBuilder();
        final TreeMap<Long, Long> snapshotsByLength = new TreeMap<>();
        long length;
        long lengthEpoch;
        long floor;
        String avoided = "";
    }

    private final class Agent implements Actor {
        final Env env;
        final Peer peer;
        final boolean gateway;
        LedgerReport report = LedgerReport.getDefaultInstance();
        long viewSent;

        Agent(Env env, boolean gateway) {
            this.env = env;
            this.gateway = gateway;
            peer = Peer.newBuilder()
                    .setNode(env.self().node())
                    .setIncarnation(env.incarnation())
                    .build();
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            if (message.getReport().hasLedger()) {
                report = message.getReport().getLedger();
            } else if (message.getReport().hasWrites()) {
                writes = message.getReport().getWrites();
            }
        }
    }

    FakeSequencer(World world, List<String> ledgers) {
        this.world = world;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            var state = new ShardState();
            for (int i = 0; i < 3; i++) {
                state.placement.addReplicas(ledgers.get((shard + i) % ledgers.size()));
            }
            shards.add(state);
        }
        world.after(0, this::tick);
    }

    void join(SimNode node, boolean gateway) {
        agents.put(node.name(), node.spawn(Address.AGENT, env -> new Agent(env, gateway)));
    }

    /** Makes each shard that this live node leads choose another primary. */
    void handOver(String node) {
        shards.forEach(state -> state.avoided = node);
    }

    /** Moves every copy of one node to another, where that has none and two others are up to date. */
    void move(String from, String to) {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            ShardState state = shards.get(shard);
            List<String> replicas = new ArrayList<>(state.placement.getReplicasList());
            if (holders(shard).size() == 3
                    && !state.placement.getPrimary().getNode().equals(from)
                    && !replicas.contains(to)
                    && replicas.remove(from)) {
                state.placement.clearReplicas().addAllReplicas(replicas).addReplicas(to);
            }
        }
    }

    long[] lengths() {
        return shards.stream().mapToLong(state -> state.length).toArray();
    }

    /**
     * Describes a shard that lacks a primary, three live copies of these lengths, or so many copies of the newest cut.
     */
    Optional<String> trouble(long[] lengths, int leastHolders) {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            ShardState state = shards.get(shard);
            boolean behind = state.placement.getReplicasCount() < 3;
            for (String node : state.placement.getReplicasList()) {
                CopyReport copy = copy(node, shard);
                behind |= !world.node(node).up()
                        || copy.getEpoch() != state.placement.getEpoch()
                        || copy.getStepped() < lengths[shard];
            }
            if (behind || holders(shard).size() < leastHolders || !isLive(state.placement.getPrimary())) {
                var text =
                        new StringBuilder("length " + state.length + ", floor " + state.floor + "\n" + state.placement);
                for (String node : state.placement.getReplicasList()) {
                    text.append(node).append(" has ").append(copy(node, shard));
                }
                return Optional.of(text.toString());
            }
        }
        return Optional.empty();
    }

    private void tick() {
        world.after(World.millis(10), this::tick);
        if (stalled) {
            return;
        }
        agents.keySet().removeIf(node -> !world.node(node).up());
        snapshot = SimNode.EPOCH_MICROS + world.nanos() / 1000;
        var next = View.newBuilder().setVersion(view.getVersion());
        var cut = Cut.newBuilder().setSnapshot(snapshot).setFloor(snapshot).setIndexed(snapshot);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            elect(shard);
            next.addShards(shards.get(shard).placement);
            cut.addShards(commit(shard));
        }
        agents.values().stream().filter(agent -> agent.gateway).forEach(agent -> next.addGateways(agent.peer));
        if (!next.build().equals(view)) {
            view = next.setVersion(view.getVersion() + 1).build();
        }
        agents.values().forEach(agent -> tell(agent, cut));
    }

    private void tell(Agent agent, Cut.Builder cut) {
        var to = new Address(agent.peer.getNode(), agent.gateway ? Address.WRITES : Address.LEDGER);
        if (!agent.gateway && world.random().nextDouble() < cutLoss) {
            return;
        }
        if (agent.viewSent != view.getVersion()) {
            agent.viewSent = view.getVersion();
            agent.env.send(to, Envelope.newBuilder().setView(view).build());
        }
        agent.env.send(
                to,
                Envelope.newBuilder()
                        .setCut(cut.setAskedNanos(agent.env.nanos()))
                        .build());
    }

    private void elect(int shard) {
        ShardState state = shards.get(shard);
        Peer primary = state.placement.getPrimary();
        if (!isLive(primary) || primary.getNode().equals(state.avoided)) {
            List<String> holders = holders(shard);
            holders.remove(state.avoided);
            if (!holders.isEmpty()) {
                state.placement
                        .setEpoch(state.placement.getEpoch() + 1)
                        .setStart(state.length)
                        .setStartEpoch(state.lengthEpoch)
                        .setPrimary(agents.get(holders.get(shard % holders.size())).peer);
            } else if (!isLive(primary)) {
                state.placement.clearPrimary();
            }
        }
        state.avoided = "";
    }

    private ShardCut commit(int shard) {
        ShardState state = shards.get(shard);
        List<CopyReport> current = holders(shard).stream()
                .map(node -> copy(node, shard))
                .filter(copy -> copy.getEpoch() == state.placement.getEpoch())
                .toList();
        long[] synced =
                current.stream().mapToLong(CopyReport::getSynced).sorted().toArray();
        if (synced.length >= 2 && state.placement.hasPrimary()) {
            long stepped = copy(state.placement.getPrimary().getNode(), shard).getStepped();
            for (CopyReport copy : current) {
                stepped = Math.min(stepped, copy.getStepped());
            }
            state.floor = Math.max(state.floor, stepped);
            state.snapshotsByLength.headMap(state.floor, true).clear();
            if (synced[synced.length - 2] > state.length) {
                state.length = synced[synced.length - 2];
                state.lengthEpoch = state.placement.getEpoch();
                state.snapshotsByLength.put(state.length, snapshot);
            }
        }
        return ShardCut.newBuilder()
                .setLength(state.length)
                .setFloor(state.floor)
                .addAllStepLengths(state.snapshotsByLength.keySet())
                .addAllStepSnapshots(state.snapshotsByLength.values())
                .build();
    }

    private List<String> holders(int shard) {
        ShardState state = shards.get(shard);
        List<String> holders = new ArrayList<>();
        for (String node : state.placement.getReplicasList()) {
            CopyReport copy = copy(node, shard);
            if (agents.containsKey(node)
                    && world.node(node).up()
                    && copy.getEpoch() >= state.lengthEpoch
                    && copy.getSynced() >= state.length
                    && copy.getStepped() >= state.floor) {
                holders.add(node);
            }
        }
        return holders;
    }

    private CopyReport copy(String node, int shard) {
        Agent agent = agents.get(node);
        for (CopyReport copy : agent == null ? List.<CopyReport>of() : agent.report.getCopiesList()) {
            if (copy.getShard() == shard) {
                return copy;
            }
        }
        return CopyReport.getDefaultInstance();
    }

    private boolean isLive(Peer peer) {
        Agent agent = agents.get(peer.getNode());
        return agent != null
                && agent.peer.equals(peer)
                && world.node(peer.getNode()).up();
    }
}
