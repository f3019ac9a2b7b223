package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Level;
import io.starling.cluster.manager.members.Census;
import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Membership;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Gateways;
import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.manager.roles.Situation;
import io.starling.cluster.manager.roles.Soundness;
import io.starling.cluster.manager.roles.Voters;
import io.starling.cluster.maps.MapPlanner;
import io.starling.cluster.memory.Fullness;
import io.starling.cluster.memory.MemoryGauge;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.placement.Lateness;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Decides each change of configuration: first who the members are, and then a few times a second what they do. */
final class Planner {
    private static final long ROUND_NANOS = MILLISECONDS.toNanos(200);
    /** When nodes start or return together, the time for the slower ones to arrive before work is given out. */
    private static final long GATHER_NANOS = SECONDS.toNanos(3);

    final Census census;
    final Membership membership;
    final Soundness soundness;
    final Replicas replicas;
    final Voters voters;
    final Regions regions;
    final Drains drains;
    final Stops stops;
    final Upgrades upgrades;
    final MapPlanner maps;
    final Pace pace = new Pace();
    Fullness fullness = Fullness.UNKNOWN;

    private final Configuration configuration;
    private final Roll roll;

    private final Views views;
    private final Gateways gateways;
    private final Outage outage;
    private final MemoryGauge memory = new MemoryGauge();
    private final RandomGenerator random;
    private final long startNanos;
    private final boolean restarted;
    private final String self;
    private long membersChangedNanos;
    private long roundNanos;
    private boolean roundWasLast = true;

    Planner(
            Configuration configuration,
            Roll roll,
            Views views,
            MapPlanner maps,
            String self,
            long incarnation,
            Level level,
            RandomGenerator random,
            long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.views = views;
        this.self = self;
        this.random = random;
        startNanos = nowNanos;
        membersChangedNanos = nowNanos;
        roundNanos = nowNanos - ROUND_NANOS;
        restarted = !configuration.isMember(self, incarnation);
        census = new Census(configuration);
        membership = new Membership(configuration, roll, self, nowNanos);
        soundness = new Soundness(configuration, roll);
        replicas = new Replicas(configuration, roll, soundness, membership.flaps(), nowNanos);
        voters = new Voters(configuration, self, membership.flaps()::includes);
        regions = new Regions(configuration, roll, maps, nowNanos);
        gateways = new Gateways(configuration, roll, membership.laggards(), membership.flaps(), nowNanos);
        outage = new Outage(configuration, roll);
        drains = new Drains(configuration, roll, this);
        stops = new Stops(configuration, this);
        upgrades = new Upgrades(configuration, roll, level);
        this.maps = maps;
    }

    /** Whether each member has been heard from, or found to be silent. */
    boolean hasHeardAll() {
        return configuration.members().stream()
                .allMatch(member -> member.getHealth() == NodeRecord.Health.SILENT
                        || roll.of(member).isPresent());
    }

    /** Returns an empty change when all can stay as it is. Who should vote or lead goes into the advice. */
    Reconfiguration plan(CutNews news, Advice.Builder advice, long timeMicros, long nowNanos) {
        Reconfiguration.Builder change = Reconfiguration.newBuilder();
        upgrades.plan(nowNanos).ifPresent(change::setLevel);
        if (configuration.cluster() == 0) {
            return change.setCluster(random.nextLong() | 1)
                    .setSolo(news.getVotersCount() == 1)
                    .build();
        } else if (change.getLevel() != 0) {
            return change.build(); // By itself, so that it admits no node of the earlier release.
        }
        // Rounds come quicker while the cluster does not serve. Nodes that keep coming and going must not hold them up.
        long periodNanos = configuration.outage().isEmpty() ? ROUND_NANOS : ROUND_NANOS / 5;
        boolean due = nowNanos - roundNanos >= periodNanos && isAssembled(news, nowNanos);
        if (!due || roundWasLast) {
            planMembers(change, news, timeMicros, nowNanos);
        }
        roundWasLast = due && change.getJoinedCount() + change.getRemovedCount() == 0;
        if (roundWasLast) {
            planDuties(change, news, advice, nowNanos);
        }
        return change.build();
    }

    private void planMembers(Reconfiguration.Builder change, CutNews news, long timeMicros, long nowNanos) {
        stops.crowdOutIfTooMany(news);
        membership.plan(change, news, views.relays()::relayOf, upgrades.isUncommitted(), timeMicros, nowNanos);
        gateways.admit(change, nowNanos);
        if (Stream.concat(
                        configuration.membersAmong(change.getRemovedList()).stream(),
                        change.getJoinedList().stream().filter(this::comesOrGoes))
                .anyMatch(node -> !membership.flaps().includes(node))) {
            membersChangedNanos = nowNanos;
        }
        if (restarted && roll.of(self).isEmpty() && isAllNew(change)) {
            change.setOutage(Configuration.STARTING);
        }
    }

    private boolean comesOrGoes(NodeRecord next) {
        NodeRecord before = configuration.member(Configuration.name(next));
        return before == null
                || !before.getPeer().equals(next.getPeer())
                || (before.getHealth() == NodeRecord.Health.SILENT) != (next.getHealth() == NodeRecord.Health.SILENT);
    }

    private void planDuties(Reconfiguration.Builder change, CutNews news, Advice.Builder advice, long nowNanos) {
        roundNanos = nowNanos;
        pace.review(configuration, roll, news.getTimeOffsetMicros());
        if (pace.lateness() == Lateness.MOST_HOSTS) {
            membership.overload().onMostLate(nowNanos);
        }
        fullness = memory.review(
                configuration.members().stream().map(this::memoryOf).toList());
        Situation situation = situation(news, nowNanos);
        gateways.plan(change, situation);
        replicas.plan(change, news, membership.links(), situation);
        views.relays().plan(change, situation);
        regions.plan(change, views.relays(), pace.lateness(), situation);
        outage.review(change, regions.round);
        maps.plan(change, news.getSnapshot(), nowNanos);
        advice.addAllVoters(voters.wanted(situation));
        Optional<String> successor = voters.successor(
                membership.links(), news.getVotersList(), advice.getVotersList(), news.getLaggingVotersList());
        if (successor.isPresent() && voters.awaitsBetter(successor.get(), membership.links(), advice.getVotersList())) {
            advice.addVoters(self);
            return;
        }
        successor
                .or(() -> voters.betterConnected(
                        roll,
                        membership.links(),
                        advice.getVotersList().stream()
                                .filter(news.getVotersList()::contains)
                                .toList(),
                        news.getLaggingVotersList()))
                .ifPresent(advice::setSuccessor);
    }

    Situation situation(CutNews news, long nowNanos) {
        boolean calm = (nowNanos - membersChangedNanos > GATHER_NANOS && !regions.round.holes())
                || configuration.gateways().stream()
                        .flatMap(gateway -> roll.of(gateway).stream())
                        .allMatch(gateway -> gateway.beat().getWrites().getPerSecond() == 0);
        return new Situation(self, news.getVotersList(), calm, nowNanos);
    }

    private NodeMemory memoryOf(NodeRecord member) {
        return roll.of(member)
                .map(Contact::memory)
                .orElseGet(() -> NodeMemory.unheard(Configuration.name(member), member.getHosts()));
    }

    /** Whether no process that owns a region is left, as after a restart of all nodes. */
    private boolean isAllNew(Reconfiguration.Builder change) {
        return change.getJoinedCount() > 0
                && configuration.regions().stream()
                        .noneMatch(region ->
                                roll.of(region.getRegion().getOwner().getNode()).isPresent());
    }

    private boolean isAssembled(CutNews news, long nowNanos) {
        if (configuration.keepers().isEmpty()) {
            return configuration.membersAmong(news.getVotersList()).size() == news.getVotersCount();
        }
        boolean anySilent = configuration.members().stream()
                .anyMatch(member -> roll.of(member).isEmpty());
        return hasHeardAll() && !(restarted && anySilent && nowNanos - startNanos < GATHER_NANOS);
    }
}
