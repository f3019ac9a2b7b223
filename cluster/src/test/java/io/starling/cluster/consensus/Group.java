package io.starling.cluster.consensus;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Nodes whose leader proposes a number every 10 ms. Any two that apply different histories fail the run. */
final class Group {
    final World world;

    /** Nodes that start as a sole seed does without leave to found. */
    final Set<String> seedless = new HashSet<>();

    final Map<String, Replica> replicas = new TreeMap<>();
    final List<Long> history = new ArrayList<>();
    List<String> seeds;
    List<String> wanted;
    int elections;
    private final long seed;

    Group(long seed, List<String> seeds) {
        this.seed = seed;
        this.world = new World(seed);
        this.seeds = seeds;
        this.wanted = seeds;
    }

    void start(String name) {
        replicas.put(name, world.node(name).boot().spawn(Address.SEQUENCER, Replica::new));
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
        int applied;
        boolean leading;
        Runnable onApply = () -> {};

        Replica(Env env) {
            consensus = new RaftConsensus(env, seedless.contains(env.self().node()) ? List.of() : seeds, true, this);
            env.repeat(World.millis(10), () -> {
                if (leading) {
                    consensus.steerTo(wanted);
                    consensus.propose(bytes(env.random().nextLong()));
                }
            });
        }

        boolean votersAreWanted() {
            return consensus.voters().size() == wanted.size()
                    && consensus.voters().containsAll(wanted);
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            consensus.onMessage(from.node(), message.getConsensus());
        }

        @Override
        public void apply(ByteString entry, boolean ofThisTerm) {
            onApply.run();
            long number = entry.asReadOnlyByteBuffer().getLong();
            if (applied == history.size()) {
                history.add(number);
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
        }
    }

    private static ByteString bytes(long number) {
        return ByteString.copyFrom(ByteBuffer.allocate(8).putLong(0, number));
    }
}
