package io.starling.cluster.sequencer;

import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CopiesAt;
import io.starling.cluster.wire.HeldBatch;
import io.starling.cluster.wire.Holdings;
import io.starling.cluster.wire.Step;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the ledger nodes have said is on their disks, and so what a cut may commit and what may be forgotten. */
final class Disks {
    /** How long the third copy of a shard may lag before the others stop keeping what it needs. */
    private static final long KEPT_MICROS = 2_000_000;

    private final ClusterState state;
    private final Map<String, Disk> byNode = new HashMap<>();
    /** What has been found since the last entry. */
    private final Map<Long, Long> durableLengths = new HashMap<>();

    private List<Quorum> quorums = List.of();

    private record Name(long writer, long number) {}

    private static final class Disk {
        final long incarnation;
        final Holdings holdings;
        final Map<Name, Long> shardsByBatch = new HashMap<>();

        Disk(long incarnation, Holdings holdings) {
            this.incarnation = incarnation;
            this.holdings = holdings;
            for (HeldBatch batch : holdings.getBatchesList()) {
                shardsByBatch.put(new Name(batch.getWriter(), batch.getNumber()), batch.getShards());
            }
        }

        long stored(int shard) {
            for (CopiesAt copies : holdings.getStoredList()) {
                if (Masks.has(copies.getShards(), shard)) {
                    return copies.getStep();
                }
            }
            return Quorum.NONE;
        }
    }

    Disks(ClusterState state) {
        this.state = state;
        onReconfigured();
    }

    void onReconfigured() {
        Configuration configuration = state.configuration();
        byNode.entrySet()
                .removeIf(node -> !configuration.keepers().contains(node.getKey())
                        || !configuration.isMember(node.getKey(), node.getValue().incarnation));
        quorums = configuration.shards().stream()
                .map(shard -> new Quorum(shard, configuration))
                .toList();
    }

    void onCommitted() {
        durableLengths.clear();
    }

    /** Takes the word of a member. */
    void onHoldings(String node, long incarnation, Holdings holdings) {
        byNode.put(node, new Disk(incarnation, holdings));
    }

    /** How far the writer's log is durable in every shard, given that it is up to {@code length}. */
    long durableLength(long writer, long length) {
        long durable = Math.max(length, durableLengths.getOrDefault(writer, 0L));
        while (isDurable(new Name(writer, durable + 1))) {
            durableLengths.put(writer, ++durable);
        }
        return durable;
    }

    /** The last step that is durable in every shard. */
    long stored() {
        long step = state.number();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int own = shard;
            step = Math.min(step, quorums.get(shard).reached(node -> {
                Disk disk = byNode.get(node);
                return disk == null ? Quorum.NONE : disk.stored(own);
            }));
        }
        return Math.max(step, state.commit().getStored());
    }

    /** The last step that need not be kept for anybody. */
    long kept(long stored) {
        long before = state.commit().getKept();
        long step = stored;
        for (String node : state.configuration().keepers()) {
            Disk disk = byNode.get(node);
            step = Math.min(step, disk == null ? before : disk.holdings.getNeedsAfter());
        }
        for (Step old : state.stepsFrom(Math.max(step, before) + 1)) {
            if (old.getNumber() > stored || old.getSnapshot() > state.snapshot() - KEPT_MICROS) {
                break;
            }
            step = old.getNumber();
        }
        return Math.max(step, before);
    }

    /** A snapshot that most ledger nodes have applied. */
    long appliedSnapshot() {
        long[] applied = byNode.values().stream()
                .mapToLong(disk -> disk.holdings.getApplied())
                .toArray();
        Arrays.sort(applied);
        long step = applied.length == 0 ? state.number() : applied[applied.length / 2];
        return state.stepsFrom(step + 1).stream()
                .findFirst()
                .map(next -> next.getSnapshot() - 1)
                .orElse(state.snapshot());
    }

    private boolean isDurable(Name batch) {
        Map<String, Long> held = new HashMap<>();
        byNode.forEach((node, disk) -> held.put(node, disk.shardsByBatch.getOrDefault(batch, 0L)));
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int own = shard;
            if (quorums.get(shard).reached(node -> Masks.has(held.getOrDefault(node, 0L), own) ? 1 : Quorum.NONE)
                    != 1) {
                return false;
            }
        }
        return true;
    }
}
