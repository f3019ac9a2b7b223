package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.HostStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.ShardStatus;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.Vitals;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Describes the cluster as its leader sees it. */
final class StatusReport {
    private static final long LATE_MS = 250;
    private static final int MOST_PROBLEMS = 40;

    private final ClusterState state;
    private final Roster roster;
    private final Planner planner;
    private final List<String> voters;
    private final String leader;
    private final long nowNanos;
    private final List<String> problems = new ArrayList<>();
    private final Set<String> working = new HashSet<>();
    private final Set<String> keeping = new HashSet<>();

    StatusReport(
            ClusterState state, Roster roster, Planner planner, List<String> voters, String leader, long nowNanos) {
        this.state = state;
        this.roster = roster;
        this.planner = planner;
        this.voters = voters;
        this.leader = leader;
        this.nowNanos = nowNanos;
    }

    ClusterStatus build(List<String> laggingVoters, List<String> memoryProblems) {
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setClusterId(Long.toHexString(state.cluster()))
                .setLeader(leader)
                .setSnapshot(state.snapshot())
                .setPaceMicros((int) NANOSECONDS.toMicros(planner.pace.nanos()));
        if (!state.outage().isEmpty()) {
            problems.add(state.outage());
        }
        problems.addAll(memoryProblems);
        state.shards().forEach(shard -> status.addShards(describe(shard)));
        long thin = status.getShardsList().stream()
                .filter(shard -> shard.getCopies() < Replicas.COPIES)
                .count();
        if (thin > 0 && !state.solo()) {
            problems.add(thin + " shards have fewer than " + Replicas.COPIES + " up-to-date copies.");
        }
        voters.stream()
                .filter(voter -> !state.hasMember(voter))
                .forEach(voter -> problems.add("Voter " + voter + " is down."));
        // The group hears of a newly wanted voter only at the next round of balancing.
        Stream<String> unseated =
                planner.voters.wanted(voters, nowNanos).stream().filter(node -> !voters.contains(node));
        Stream.concat(laggingVoters.stream(), unseated)
                .distinct()
                .filter(state::hasMember)
                .forEach(voter -> problems.add("Voter " + voter + " is not up to date yet."));
        reviewSpread();
        problems.addAll(planner.regions.round.problems());
        working.addAll(planner.regions.round.undrained());
        state.regions().values().forEach(region -> status.addRegions(describe(region)));
        state.members().values().forEach(member -> status.addNodes(describe(member)));
        return status.addAllProblems(problems.subList(0, Math.min(problems.size(), MOST_PROBLEMS)))
                .build();
    }

    /** A cluster on one machine is not meant to outlive it. */
    private void reviewSpread() {
        if (Spread.machines(state.members().values()) == 1) {
            return;
        }
        String remedy = " If that lasts, add a node on another machine.";
        long crowded = state.shards().stream().filter(state::isCrowded).count();
        if (crowded > 0) {
            problems.add(crowded + " shards have half of their copies or more on one machine." + remedy);
        }
        if (Spread.isShort(state.membersAmong(voters))) {
            problems.add("One machine has half of the votes or more." + remedy);
        }
    }

    private ShardStatus describe(ShardRecord record) {
        Shard shard = record.getShard();
        String primary = shard.getPrimary().getNode();
        ShardStatus.Builder status = ShardStatus.newBuilder()
                .setEpoch(shard.getEpoch())
                .setLength(record.getCut().getLength());
        shard.getReplicasList().stream()
                .sorted(Comparator.comparing(node -> !node.equals(primary)))
                .forEach(status::addReplicas);
        working.add(primary);
        keeping.addAll(shard.getReplicasList());
        for (Presence follower : roster.followers(record)) {
            status.setCopies(status.getCopies() + 1);
            status.setIds(
                    Math.max(status.getIds(), follower.copy(record.getNumber()).getIds()));
        }
        return status.build();
    }

    private RegionStatus describe(RegionRecord record) {
        Region region = record.getRegion();
        RegionReport report = planner.regions.reportOf(region);
        return RegionStatus.newBuilder()
                .setId(region.getId())
                .setOwner(region.getOwner().getNode())
                .setHost(region.getHost())
                .setPhase(region.getPhase().name().toLowerCase(Locale.ROOT))
                .setWest(Degrees.fromE7(region.getBounds().getWest()))
                .setSouth(Degrees.fromE7(region.getBounds().getSouth()))
                .setEast(Degrees.fromE7(region.getBounds().getEast()))
                .setNorth(Degrees.fromE7(region.getBounds().getNorth()))
                .setObjects(report.getObjects())
                .setQueries(report.getQueries())
                .setBusy(report.getBusy())
                .setShare(region.getShare())
                .build();
    }

    private NodeStatus describe(NodeRecord member) {
        String name = Spread.name(member);
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setName(name)
                .setApi(member.getApi())
                .setStandby(member.getDuty() != NodeRecord.Duty.LISTED)
                .setMachine(member.getMachine())
                .setZone(member.getZone())
                .setVoter(voters.contains(name))
                .setDraining(member.getDrain() != NodeRecord.Drain.NONE)
                .setDrained(isDrained(member))
                .setSilentMs((int) Math.max(0, NANOSECONDS.toMillis(roster.silentNanos(name, nowNanos))));
        if (member.getSlowUntil() > state.snapshot()) {
            problems.add("Node " + name + " has been slow or silent, so it gets no work for now.");
        }
        if (member.getWaiting() && (member.getSlowUntil() == 0 || member.getDuty() == NodeRecord.Duty.STANDBY)) {
            problems.add("Node " + name + " has joined under load, and waits for its turn to take work.");
        }
        Presence presence = roster.of(name);
        if (presence != null) {
            addReports(presence, status);
        }
        return status.build();
    }

    private void addReports(Presence presence, NodeStatus.Builder status) {
        Vitals vitals = presence.vitals;
        status.setCpuMicros(vitals.getCpuMicros())
                .setResidentBytes(vitals.getResidentBytes())
                .setMessagesSent(vitals.getMessagesSent());
        if (vitals.hasGateway()) {
            status.setGateway(vitals.getGateway());
        }
        if (presence.writes.getShedding()) {
            problems.add("Gateway " + status.getName() + " refuses some writes, because the cluster is overloaded.");
        }
        for (int number = 0; number < presence.record.getHosts(); number++) {
            Presence.Host host = presence.hosts.get(number);
            long behindMs = host == null ? 0 : NANOSECONDS.toMillis(host.lagNanos());
            status.addHosts(HostStatus.newBuilder()
                    .setBusy(host == null ? 0 : host.report().getBusy())
                    .setCpu(host == null ? 0 : host.report().getCpu())
                    .setBehindMs((int) behindMs));
            if (behindMs > LATE_MS) {
                problems.add("Region host " + number + " of " + status.getName() + " is " + behindMs + " ms behind.");
            }
        }
    }

    private boolean isDrained(NodeRecord member) {
        String name = Spread.name(member);
        if (member.getDrain() == NodeRecord.Drain.NONE || working.contains(name) || name.equals(leader)) {
            return false;
        }
        // What no other node could take stays where it is.
        boolean copiesToMove = keeping.contains(name) && !planner.replicas.isIrreplaceable(name);
        boolean voteToMove = voters.contains(name)
                && !planner.voters.wanted(voters, nowNanos).contains(name);
        return member.getDrain() == NodeRecord.Drain.BRIEF || (!copiesToMove && !voteToMove);
    }
}
