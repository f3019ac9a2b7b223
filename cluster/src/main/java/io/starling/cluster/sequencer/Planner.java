package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.ShardRecord;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides each entry's change of configuration. It makes one kind of change at a time, the most urgent first. */
final class Planner {
    private static final Logger LOG = LoggerFactory.getLogger(Planner.class);
    private static final long REPAIR_NANOS = MILLISECONDS.toNanos(25);
    private static final long BALANCE_NANOS = MILLISECONDS.toNanos(250);
    private static final long TAKE_OVER_NANOS = MILLISECONDS.toNanos(1_500);

    /** A new leader is busy compiling, and is not judged by that. */
    private static final long LEAST_TERM_NANOS = MILLISECONDS.toNanos(10_000);

    /** After a loss or a change of primaries, the hosts need this long to resume their feeds and catch up. */
    private static final long CALM_NANOS = MILLISECONDS.toNanos(1_500);

    /** Each step of a recovery waits for a feed, so for this long a cluster that is no crowd is fed more often. */
    private static final long HURRY_NANOS = MILLISECONDS.toNanos(1_500);

    private static final int HURRY_TIMES = 4;

    final Pace pace;
    final Regions regions;
    final Replicas replicas;
    final Voters voters;

    private final ClusterState state;
    private final Roster roster;
    private final Consensus consensus;
    private final Primaries primaries;
    private final Newcomers newcomers;
    private final Silences silences;
    private final Stragglers stragglers;
    private final Gateways gateways;
    private final long startNanos;
    private long repairedNanos;
    private long balancedNanos;
    private long repairedVersion;

    /** When the leader was last new, removed a member, or lacked a region. */
    private long lossNanos;

    Planner(
            ClusterState state,
            Roster roster,
            Commits commits,
            Consensus consensus,
            NodeSettings settings,
            long nowNanos) {
        this.state = state;
        this.roster = roster;
        this.consensus = consensus;
        pace = new Pace(MICROSECONDS.toNanos(settings.feedMicros()));
        newcomers = new Newcomers(state);
        replicas = new Replicas(state, roster, commits, newcomers, nowNanos);
        primaries = new Primaries(state, roster, commits, newcomers, nowNanos);
        regions = new Regions(state, roster, nowNanos);
        silences = new Silences(state, roster, consensus);
        stragglers = new Stragglers(state, roster);
        gateways = new Gateways(state, roster, nowNanos);
        voters = new Voters(state, roster, consensus, settings.name());
        startNanos = nowNanos;
        repairedNanos = nowNanos;
        lossNanos = nowNanos;
        balancedNanos = nowNanos - BALANCE_NANOS;
    }

    /** The time between the hosts' feeds, or 0 if they are fed at every cut. */
    long feedNanos(long nowNanos) {
        boolean hurry = nowNanos - lossNanos < HURRY_NANOS && roster.patience().extraPeriods() == 0;
        return pace.feedNanos() / (hurry ? HURRY_TIMES : 1);
    }

    /** Returns an empty change when all can stay as it is. */
    Reconfiguration plan(long nowNanos) {
        Reconfiguration.Builder change = Reconfiguration.newBuilder();
        roster.plan(change, silences.overdue(nowNanos), nowNanos);
        if (change.getRemovedCount() > 0) {
            lossNanos = nowNanos;
        }
        newcomers.admit(change);
        gateways.admit(change);
        Relays.admit(state, change);
        // In a large cluster changes are gathered, since each sends every gateway the whole map.
        int extraPeriods = roster.patience().extraPeriods();
        boolean due = (extraPeriods == 0 && state.version() != repairedVersion)
                || nowNanos - repairedNanos > (1 + 2 * extraPeriods) * REPAIR_NANOS;
        // While nodes keep joining, repairs go on between their entries.
        boolean joinsOnly = change.getRemovedCount() == 0
                && change.getJoinedList().stream().noneMatch(node -> state.hasMember(Spread.name(node)));
        if (!joinsOnly || !due || roster.gathering(nowNanos) || isFounding()) {
            return change.build();
        }
        repairedNanos = nowNanos;
        repairedVersion = state.version();
        newcomers.refresh(regions.holdObjects(), nowNanos);
        primaries.repair(change, nowNanos);
        regions.plan(change, consensus.voters(), nowNanos);
        reviewOutage(change, nowNanos);
        if (nowNanos - balancedNanos > BALANCE_NANOS) {
            balancedNanos = nowNanos;
            balance(change, nowNanos);
        }
        return change.build();
    }

    /** Follows each full heartbeat of the leader's own node. */
    void onOwnVitals(Presence own, long nowNanos) {
        if (roster.patience().crowded() || nowNanos - startNanos < LEAST_TERM_NANOS) {
            return;
        }
        List<Presence> heard = consensus.voters().stream()
                .map(roster::of)
                .filter(Objects::nonNull)
                .toList();
        stragglers.successorOf(own, heard).ifPresent(consensus::handOver);
    }

    private boolean isFounding() {
        return state.lastRegion() == 0 && !state.members().keySet().containsAll(consensus.voters());
    }

    private void balance(Reconfiguration.Builder change, long nowNanos) {
        List<Presence> present = roster.present();
        pace.review(roster.workingHosts());
        if (!roster.patience().crowded()) {
            boolean calm = nowNanos - lossNanos > CALM_NANOS && primaries.hasBeenStillFor(CALM_NANOS, nowNanos);
            stragglers.plan(present, consensus.voters(), pace.nanos(), calm, change);
        }
        newcomers.plan(present, change);
        boolean newGateways = gateways.plan(change, consensus.voters(), nowNanos);
        voters.steer(newcomers, nowNanos);
        // The ledger would pick the same spare nodes, and have to leave them again.
        if (change.getShardsCount() == 0 && !newGateways) {
            primaries.balance(change, replicas.plan(change, consensus.voters(), nowNanos), nowNanos);
        }
        if (regions.round.holes()) {
            lossNanos = nowNanos;
        }
    }

    /** The first rounds over a large map are slow, since that code has never run here, and the city is waiting. */
    boolean isTakingOver(long nowNanos) {
        return nowNanos - startNanos < roster.patience().extraPeriods() * TAKE_OVER_NANOS;
    }

    private void reviewOutage(Reconfiguration.Builder change, long nowNanos) {
        List<ShardRecord> unserved = primaries.unserved(nowNanos);
        String outage = "";
        if (unserved.stream().anyMatch(shard -> shard.getShard().getEpoch() == 0)) {
            outage = "The cluster is starting.";
        } else if (!unserved.isEmpty()) {
            outage =
                    "No member has the committed data of %d of the %d shards. Shard %d is kept by %s; one of them must return with its disk, or finish reading it."
                            .formatted(
                                    unserved.size(),
                                    Shards.COUNT,
                                    unserved.get(0).getNumber(),
                                    String.join(", ", unserved.get(0).getShard().getReplicasList()));
        } else if (regions.round.holes() && (!state.outage().isEmpty() || servesNothing())) {
            outage = "The regions are loading.";
        }
        if (!outage.equals(state.outage())) {
            LOG.info(outage.isEmpty() ? "The cluster serves" : "The cluster does not serve: {}", outage);
            change.setOutage(outage);
        }
    }

    private boolean servesNothing() {
        return state.members().values().stream().allMatch(node -> node.getHosts() == 0)
                || state.regions().values().stream()
                        .noneMatch(record -> state.isMember(record.getRegion().getOwner()));
    }
}
