package io.starling.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RaftPacket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Nodes whose leader proposes a number at once and then every 10 ms. Two histories fail the run, and so do two leaders of one term. */
final class Group {
    static final List<String> ALL = List.of("a", "b", "c", "d", "e", "f");

    final World world;

    final Map<String, Replica> replicas = new TreeMap<>();

    /** Of each node, the last voters that it knew of who were more than one. */
    final Map<String, List<String>> lastCompany = new HashMap<>();

    final List<Long> history = new ArrayList<>();
    List<String> seeds;
    List<String> wanted;
    int elections;
    long periodNanos = World.millis(10);
    private final Map<String, String> leadersByTerm = new HashMap<>();
    private long committedNanos;
    private long longestGapNanos;
    private final long seed;

    Group(long seed, List<String> seeds) {
        this.seed = seed;
        this.world = new World(seed);
        this.seeds = seeds;
        this.wanted = seeds;
    }

    /** Starts the nodes, and runs until the first of them, which are the seeds, have founded the group. */
    static Group running(long seed, int voters) {
        var group = new Group(seed, ALL.subList(0, voters));
        ALL.forEach(group::start);
        assertThat(group.settlesWithin(700)).as("founded").isTrue();
        return group;
    }

    static LongStream seeds() {
        long first = Long.getLong("raft.first", 0);
        return LongStream.range(first, first + Long.getLong("raft.seeds", 20));
    }

    /** Ends every partition and pause, and starts the nodes that are down. */
    void mend() {
        world.network().heal();
        world.nodes().forEach(SimNode::resume);
        ALL.stream().filter(name -> !world.node(name).up()).forEach(this::start);
    }

    /** The longest time without a commit, since the last call. */
    long longestGapMillis() {
        long longest = Math.max(longestGapNanos, world.nanos() - committedNanos);
        longestGapNanos = 0;
        return longest / World.millis(1);
    }

    void start(String name) {
        replicas.put(name, world.node(name).boot().spawn(Address.SEQUENCER, Replica::new));
    }

    void leave(String name, Runnable done) {
        Consensus consensus = replicas.get(name).consensus;
        world.node(name).env(Address.SEQUENCER).execute(() -> consensus.leave(done));
    }

    Optional<String> leader() {
        return replicas.entrySet().stream()
                .filter(entry ->
                        entry.getValue().leading && world.node(entry.getKey()).up())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    boolean commitsWithin(long millis) {
        int before = history.size();
        return world.runUntil(() -> history.size() > before + 1, World.millis(millis));
    }

    /** Runs until the wanted nodes are the voters, one of them leads, and all have applied a new entry. */
    boolean settlesWithin(long millis) {
        int before = history.size();
        return world.runUntil(
                () -> wanted.stream().map(replicas::get).allMatch(r -> r.applied > before + 1 && r.votersAreWanted())
                        && leader().filter(wanted::contains).isPresent(),
                World.millis(millis));
    }

    @Override
    public String toString() {
        var text = new StringBuilder("wanted " + wanted);
        replicas.forEach((name, r) -> text.append("\n%s: applied %d, leader %s, voters %s"
                .formatted(name, r.applied, r.consensus.leader(), r.consensus.voters())));
        return text.toString();
    }

    final class Replica implements Actor, Consensus.Machine {
        final Consensus consensus;
        private final Env env;
        int applied;
        boolean leading;
        Runnable onApply = () -> {};

        Replica(Env env) {
            this.env = env;
            consensus = new RaftConsensus(watched(env), new RaftConsensus.Setup(seeds, true, false), this);
            proposeLater();
            env.schedule(World.millis(450), this::found);
        }

        /** As an operator does, until the group has had a leader. */
        private void found() {
            if (elections == 0) {
                consensus.onMessage(
                        "operator", ConsensusMessage.newBuilder().setFound(true).build());
                env.schedule(World.millis(50), this::found);
            }
        }

        private void proposeLater() {
            env.schedule(periodNanos, () -> {
                propose();
                proposeLater();
            });
        }

        private void propose() {
            if (leading) {
                consensus.steerTo(wanted);
                consensus.propose(bytes(env.random().nextLong()));
            }
        }

        boolean votersAreWanted() {
            return consensus.voters().size() == wanted.size()
                    && consensus.voters().containsAll(wanted);
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            consensus.onMessage(from.node(), message.getConsensus());
            if (consensus.voters().size() > 1) {
                lastCompany.put(env.self().node(), consensus.voters());
            }
        }

        @Override
        public void apply(ByteString entry, boolean ofThisTerm) {
            onApply.run();
            long number = entry.asReadOnlyByteBuffer().getLong();
            if (applied == history.size()) {
                history.add(number);
                longestGapNanos = Math.max(longestGapNanos, world.nanos() - committedNanos);
                committedNanos = world.nanos();
            } else if (history.get(applied) != number) {
                throw new IllegalStateException("Seed " + seed + ": entry " + applied + " was replaced");
            }
            applied++;
        }

        @Override
        public ByteString image() {
            return bytes(applied);
        }

        @Override
        public void restore(ByteString image) {
            applied = image.isEmpty() ? 0 : (int) image.asReadOnlyByteBuffer().getLong();
        }

        @Override
        public void onLeading(boolean now) {
            if (now == leading) {
                throw new IllegalStateException("Told twice that leading is " + now);
            }
            leading = now;
            elections += now ? 1 : 0;
            propose();
        }
    }

    private Env watched(Env env) {
        return new ForwardingEnv(env) {
            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                RaftPacket packet = message.getConsensus().getRaft();
                if (message.getConsensus().hasRaft() && packet.getKind() == RaftPacket.Kind.APPEND) {
                    String process = self().node() + " " + incarnation();
                    String first = leadersByTerm.putIfAbsent(packet.getGroup() + " " + packet.getTerm(), process);
                    if (first != null && !first.equals(process)) {
                        throw new IllegalStateException("Term " + packet.getTerm() + " has two leaders");
                    }
                }
                super.send(to, message, traffic);
            }
        };
    }

    private static ByteString bytes(long number) {
        return ByteString.copyFrom(ByteBuffer.allocate(8).putLong(0, number));
    }
}
