package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each shard a primary that holds the cut, and a new one when it fails, stalls, rests or has too many. */
final class Primaries {
    private static final Logger LOG = LoggerFactory.getLogger(Primaries.class);
    private static final long STALL_NANOS = MILLISECONDS.toNanos(900);

    /** A copy this old has the recent changes that region hosts need in order to resume at it. */
    private static final long SEASONED_NANOS = SECONDS.toNanos(2);

    /** A node that stalled as a primary is the last choice for this long. */
    private static final long SUSPECT_NANOS = SECONDS.toNanos(30);

    /** Steps pile up in the cuts while the backups commit and the primary's own disk is stuck. */
    private static final int MOST_STEPS = 150;

    /** Evening out can wait until a restarted node has compiled its code as a backup, and then goes shard by shard. */
    private static final long WARM_NANOS = SECONDS.toNanos(8);
    /** A change of primary makes every host subscribe again, which can wait until a failover has been got over. */
    private static final long RECOVERY_NANOS = SECONDS.toNanos(3);

    /** Among many hosts each change costs much the same however many shards it moves, so moves go in rounds. */
    private static final long ROUND_NANOS = SECONDS.toNanos(2);

    private static final int EVENED_PER_ROUND = 4;

    private final ClusterState state;
    private final Roster roster;
    private final Commits commits;
    private final Newcomers newcomers;
    private final List<Watch> watches = new ArrayList<>();
    private final Map<String, Integer> ledByNode = new HashMap<>();
    private final Map<String, Long> stalledNanos = new HashMap<>();
    private long failoverNanos;
    private long promotedNanos;

    Primaries(ClusterState state, Roster roster, Commits commits, Newcomers newcomers, long nowNanos) {
        this.state = state;
        this.roster = roster;
        this.commits = commits;
        this.newcomers = newcomers;
        promotedNanos = nowNanos - ROUND_NANOS;
        failoverNanos = nowNanos;
        state.shards().forEach(shard -> watches.add(new Watch(nowNanos)));
    }

    /** Replaces the primaries that are gone or make no progress. */
    void repair(Reconfiguration.Builder change, long nowNanos) {
        ledByNode.clear();
        state.shards()
                .forEach(shard -> ledByNode.merge(shard.getShard().getPrimary().getNode(), 1, Integer::sum));
        for (ShardRecord shard : state.shards()) {
            Peer primary = shard.getShard().getPrimary();
            boolean gone = !state.isMember(primary);
            if (!watches.get(shard.getNumber()).stalled(shard, nowNanos) && !gone) {
                continue;
            }
            Optional<NodeRecord> next = holders(shard)
                    .filter(node -> !node.getPeer().equals(primary))
                    .min(preference(shard, nowNanos));
            if (next.isPresent()) {
                failoverNanos = nowNanos;
                if (!gone) {
                    stalledNanos.put(primary.getNode(), nowNanos);
                }
                promote(
                        shard,
                        next.get(),
                        gone ? "it had none" : primary.getNode() + " made no progress",
                        change,
                        nowNanos);
            }
        }
    }

    /**
     * Moves primaries off nodes that should not have them.
     *
     * @param leaving by shard, the nodes that wait to drop their copy */
    void balance(Reconfiguration.Builder change, Map<Integer, List<String>> leaving, long nowNanos) {
        Set<Integer> changed =
                change.getShardsList().stream().map(ShardRecord::getNumber).collect(Collectors.toSet());
        boolean inRounds = roster.patience().isLarge();
        boolean due = !inRounds || hasBeenStillFor(ROUND_NANOS, nowNanos);
        // Copies that are on the move take their primaries along, so a small gap may close by itself.
        int gap = inRounds && state.hasSpareCopies() ? EVENED_PER_ROUND : 1;
        int toEven = !due ? 0 : inRounds ? EVENED_PER_ROUND : 1;
        for (ShardRecord shard : state.shards()) {
            NodeRecord primary =
                    state.members().get(shard.getShard().getPrimary().getNode());
            if (primary == null || changed.contains(shard.getNumber())) {
                continue;
            }
            List<String> unwanted = leaving.getOrDefault(shard.getNumber(), List.of());
            Optional<NodeRecord> next = holders(shard)
                    .filter(node -> !node.equals(primary) && !unwanted.contains(Spread.name(node)))
                    .filter(node -> !unfit(node, nowNanos) && hasFollowed(node, shard, SEASONED_NANOS, nowNanos))
                    .min(preference(shard, nowNanos));
            if (next.isEmpty()) {
                continue;
            }
            boolean replaced = due
                    && unwanted.contains(Spread.name(primary))
                    && (!newcomers.includes(next.get().getPeer()) || state.isCrowded(shard));
            if (state.isResting(primary) || replaced) {
                promote(shard, next.get(), Spread.name(primary) + " hands it over", change, nowNanos);
            } else if ((toEven > 0 || shard.getCut().getLength() == 0)
                    && led(primary) > led(next.get()) + gap
                    && hasFollowed(next.get(), shard, WARM_NANOS, nowNanos)
                    && (shard.getCut().getLength() == 0 || nowNanos - failoverNanos > RECOVERY_NANOS)) {
                toEven -= shard.getCut().getLength() > 0 ? 1 : 0;
                promote(shard, next.get(), Spread.name(primary) + " had more than its share", change, nowNanos);
            }
        }
    }

    /** Whether no shard has had a new primary for this long. */
    boolean hasBeenStillFor(long nanos, long nowNanos) {
        return nowNanos - promotedNanos >= nanos;
    }

    /** The shards that have lacked a primary for a while, because no member holds their cut. */
    List<ShardRecord> unserved(long nowNanos) {
        return state.shards().stream()
                .filter(shard -> !state.isMember(shard.getShard().getPrimary()))
                .filter(shard ->
                        !state.outage().isEmpty() || nowNanos - watches.get(shard.getNumber()).ledNanos > STALL_NANOS)
                .toList();
    }

    private Stream<NodeRecord> holders(ShardRecord shard) {
        return commits.holders(shard).stream().map(state.members()::get);
    }

    private Comparator<NodeRecord> preference(ShardRecord shard, long nowNanos) {
        return Comparator.<NodeRecord, Boolean>comparing(node -> unfit(node, nowNanos))
                .thenComparing(node -> !hasFollowed(node, shard, SEASONED_NANOS, nowNanos))
                .thenComparing(node -> newcomers.includes(node.getPeer()))
                .thenComparingInt(this::led);
    }

    private boolean unfit(NodeRecord node, long nowNanos) {
        Long stalled = stalledNanos.get(Spread.name(node));
        return state.isResting(node)
                || roster.silentNanos(Spread.name(node), nowNanos) > roster.timeoutNanos() / 2
                || (stalled != null && nowNanos - stalled < SUSPECT_NANOS);
    }

    private boolean hasFollowed(NodeRecord node, ShardRecord shard, long forNanos, long nowNanos) {
        Long since = watches.get(shard.getNumber()).followingNanos.get(node.getPeer());
        return shard.getCut().getLength() == 0 || (since != null && nowNanos - since > forNanos);
    }

    private int led(NodeRecord node) {
        return ledByNode.getOrDefault(Spread.name(node), 0);
    }

    private void promote(
            ShardRecord shard, NodeRecord node, String reason, Reconfiguration.Builder change, long nowNanos) {
        promotedNanos = nowNanos;
        Shard before = shard.getShard();
        if (before.getEpoch() != 0) {
            LOG.info("Shard {} gets {} as its primary, since {}", shard.getNumber(), Spread.name(node), reason);
        }
        ledByNode.merge(before.getPrimary().getNode(), -1, Integer::sum);
        ledByNode.merge(Spread.name(node), 1, Integer::sum);
        change.addShards(shard.toBuilder()
                .setShard(before.toBuilder()
                        .setEpoch(before.getEpoch() + 1)
                        .setStart(shard.getCut().getLength())
                        .setStartEpoch(shard.getLengthEpoch())
                        .setPrimary(node.getPeer())));
    }

    /** Follows one shard's progress. */
    private final class Watch {
        /** Since when each copy has kept up. */
        final Map<Peer, Long> followingNanos = new HashMap<>();

        long ledNanos;
        private long progressNanos;
        private long reviewedNanos;
        private long epoch;
        private long length;

        Watch(long nowNanos) {
            ledNanos = nowNanos;
            progressNanos = nowNanos;
            reviewedNanos = nowNanos;
        }

        boolean stalled(ShardRecord shard, long nowNanos) {
            List<Peer> following = new ArrayList<>();
            for (String node : shard.getShard().getReplicasList()) {
                Presence presence = roster.of(node);
                if (presence != null && (presence.follows(shard) || commits.holdsCut(node, shard))) {
                    following.add(presence.record.getPeer());
                    followingNanos.putIfAbsent(presence.record.getPeer(), nowNanos);
                }
            }
            followingNanos.keySet().retainAll(following);

            Peer primary = shard.getShard().getPrimary();
            ledNanos = state.isMember(primary) ? nowNanos : ledNanos;
            boolean stepsPileUp = shard.getCut().getStepLengthsCount() > MOST_STEPS;
            boolean moved =
                    shard.getShard().getEpoch() != epoch || (shard.getCut().getLength() != length && !stepsPileUp);
            epoch = shard.getShard().getEpoch();
            length = shard.getCut().getLength();
            // A primary is not to blame while it has no backup, or while the leader itself was not cutting.
            if (moved
                    || following.size() < 2
                    || nowNanos - reviewedNanos > STALL_NANOS / 2
                    || isIdle(shard, nowNanos)) {
                progressNanos = nowNanos;
            }
            reviewedNanos = nowNanos;
            return nowNanos - progressNanos > STALL_NANOS;
        }

        private boolean isIdle(ShardRecord shard, long nowNanos) {
            Presence presence = roster.of(shard.getShard().getPrimary().getNode());
            if (presence == null) {
                return false;
            }
            CopyReport copy = presence.copy(shard.getNumber());
            return copy.getEpoch() == epoch
                    && copy.getAppended() <= length
                    && nowNanos - presence.ledgerNanos < roster.timeoutNanos();
        }
    }
}
