package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.HostStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.ShardStatus;
import io.starling.cluster.manager.members.Census;
import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.members.Shortages;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.Bounds;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.Vitals;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes the cluster as its leader sees it. */
final class StatusReport {
    private static final long STALLED_NANOS = SECONDS.toNanos(2);

    private final Configuration configuration;
    private final Roll roll;
    private final Planner planner;
    private final CutNews news;
    private final String leader;
    private final long nowNanos;
    private final List<String> wantedVoters;
    private final Shortages shortages;

    StatusReport(Configuration configuration, Roll roll, Planner planner, CutNews news, String leader, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.planner = planner;
        this.news = news;
        this.leader = leader;
        this.nowNanos = nowNanos;
        shortages = new Shortages(roll.answering(nowNanos));
        wantedVoters = planner.voters.wanted(planner.situation(news, nowNanos));
    }

    ClusterStatus build() {
        Optional<String> repair = planner.stops.repair();
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setClusterId(Long.toHexString(configuration.cluster()))
                .setLeader(leader)
                .setLevel(configuration.level())
                .setVersion(configuration.version())
                .setUpgradeObstacle(planner.upgrades.obstacle().orElse(""))
                .setUnsettled(repair.orElse(""))
                .setStopObstacle(repair.or(new NextStop(configuration, roll, planner, news)::obstacle)
                        .orElse(""))
                .addAllSources(news.getSourcesList())
                .setClockGapMicros(news.getClockGapMicros())
                .addAllDowntimes(news.getDowntimesList())
                .setSnapshot(news.getSnapshot())
                .setPaceMicros((int) NANOSECONDS.toMicros(news.getPaceNanos()));
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            status.addShards(describe(shard));
        }
        status.addAllRegions(describeRegions());
        configuration.members().forEach(member -> status.addNodes(describe(member)));
        planner.drains.unfinished().forEach(node -> status.addNodes(describeUnfinished(node)));
        status.addAllLost(describeLost());
        var fences = new FenceSummary(roll, news.getSnapshot(), nowNanos);
        status.setFences(fences.status());
        var fullDisks = new FullDisks(configuration, roll, nowNanos);
        fullDisks.refusal().ifPresent(status::addProblems);
        List<String> problems = new Problems(configuration, roll, planner.membership, news)
                .of(
                        status,
                        wantedVoters,
                        Stream.of(
                                        new DifferingCopies(configuration, roll).problems(),
                                        planner.soundness.problems(),
                                        planner.stops.problems(news),
                                        stalledDisks(),
                                        fullDisks.problems(),
                                        fences.problems(),
                                        planner.fullness.problems(),
                                        planner.regions.problems(),
                                        planner.maps.problems(),
                                        complaints())
                                .flatMap(List::stream)
                                .toList());
        return status.addAllProblems(problems).build();
    }

    /** A loss lasts until the node is replaced, and an absence for as long as the cluster waits for the node. */
    private List<NodeStatus> describeLost() {
        Map<String, NodeStatus.Builder> lost = new LinkedHashMap<>();
        configuration.absences().stream()
                .map(Absence::getNode)
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL)
                .forEach(node -> lost.put(Configuration.name(node), describeLost(node, Census.LOSS_MICROS)));
        for (Loss loss : configuration.losses()) {
            lost.put(
                    Configuration.name(loss.getNode()),
                    describeLost(
                            loss.getNode(),
                            loss.getSnapshot() == 0 ? Census.LOSS_MICROS : news.getSnapshot() - loss.getSnapshot()));
        }
        return lost.values().stream()
                .filter(node -> configuration.member(node.getName()) == null)
                .map(NodeStatus.Builder::build)
                .toList();
    }

    private NodeStatus.Builder describeLost(NodeRecord node, long goneMicros) {
        return identify(node)
                .setVoter(news.getVotersList().contains(Configuration.name(node)))
                .setSilentMs(Ints.saturatedCast(Math.max(0, goneMicros / 1000)));
    }

    private List<String> complaints() {
        return roll.answering(nowNanos).stream()
                .filter(contact -> !contact.beat().getVitals().getComplaint().isEmpty())
                .map(contact -> "Node " + Configuration.name(contact.node()) + " "
                        + contact.beat().getVitals().getComplaint() + ".")
                .toList();
    }

    private List<String> stalledDisks() {
        return roll.answering(nowNanos).stream()
                .filter(contact -> contact.beat().getLedger().getSyncNanos() > STALLED_NANOS)
                .map(contact -> "The disk of " + Configuration.name(contact.node())
                        + " takes seconds for a sync, or has stopped.")
                .toList();
    }

    private ShardStatus describe(int shard) {
        ShardStatus.Builder status = ShardStatus.newBuilder()
                .addAllReplicas(configuration.shards().get(shard).getReplicasList());
        for (NodeRecord node : planner.soundness.sound(shard)) {
            status.setCopies(status.getCopies() + 1);
            roll.of(node)
                    .flatMap(contact -> contact.copy(shard))
                    .ifPresent(copy -> status.setIds(Math.max(status.getIds(), copy.getIds()))
                            .setLength(Math.max(status.getLength(), copy.getStep())));
        }
        return status.build();
    }

    /** A region that has not reported to this leader has as many objects as its twins. */
    private List<RegionStatus> describeRegions() {
        Map<Region, RegionReport> reports = new LinkedHashMap<>();
        configuration.regions().forEach(each -> reports.computeIfAbsent(each.getRegion(), planner.regions::reportOf));
        Map<Bounds, Long> objects = new HashMap<>();
        reports.forEach((region, report) -> objects.merge(region.getBounds(), (long) report.getObjects(), Math::max));
        List<RegionStatus> regions = new ArrayList<>();
        reports.forEach((region, report) -> regions.add(describe(region, report)
                .setObjects(
                        report.getId() == region.getId()
                                ? report.getObjects()
                                : objects.getOrDefault(region.getBounds(), 0L))
                .build()));
        return regions;
    }

    private static RegionStatus.Builder describe(Region region, RegionReport report) {
        return RegionStatus.newBuilder()
                .setId(region.getId())
                .setOwner(region.getOwner().getNode())
                .setHost(region.getHost())
                .setPhase(region.getPhase().name().toLowerCase(Locale.ROOT))
                .setShare(region.getShare())
                .setWest(Degrees.fromE7(region.getBounds().getWest()))
                .setSouth(Degrees.fromE7(region.getBounds().getSouth()))
                .setEast(Degrees.fromE7(region.getBounds().getEast()))
                .setNorth(Degrees.fromE7(region.getBounds().getNorth()))
                .setQueries(report.getQueries())
                .setBusy(report.getBusy());
    }

    private static NodeStatus.Builder identify(NodeRecord node) {
        return NodeStatus.newBuilder()
                .setName(Configuration.name(node))
                .setApi(node.getApi())
                .setRelease(node.getRelease())
                .setNewestLevel(node.getNewestLevel())
                .setMachine(node.getMachine())
                .setZone(node.getZone());
    }

    /** Whoever waits for a drain may take it for done once the node is no longer listed. */
    private NodeStatus.Builder describeUnfinished(NodeRecord absent) {
        return identify(absent)
                .setStandby(true)
                .setDraining(true)
                .setSilentMs(Ints.saturatedCast(
                        NANOSECONDS.toMillis(roll.silentNanos(Configuration.name(absent), nowNanos))));
    }

    private NodeStatus describe(NodeRecord member) {
        String name = Configuration.name(member);
        NodeStatus.Builder status = identify(member)
                .setStandby(member.getDuty() != NodeRecord.Duty.LISTED)
                .setVoter(news.getVotersList().contains(name))
                .setDraining(member.getDrain() != NodeRecord.Drain.NONE)
                .setDrained(planner.drains.isDrained(member, news, leader, wantedVoters))
                .setProcess((int) member.getPeer().getIncarnation())
                .addAllShortOf(shortages.of(name))
                .setCaughtUp(isCaughtUp(member))
                .setStopping(member.getDrain() == NodeRecord.Drain.BRIEF || member.getLeaving())
                .setSilentMs((int) NANOSECONDS.toMillis(roll.silentNanos(name, nowNanos)));
        if (member.getDrain() == NodeRecord.Drain.FULL && !status.getDrained()) {
            planner.drains.obstacle(member, news).ifPresent(status::setDrainObstacle);
        } else if (member.getDrain() == NodeRecord.Drain.BRIEF) {
            planner.stops.obstacle(news).ifPresent(status::setDrainObstacle);
        }
        roll.of(name).ifPresent(contact -> addReports(contact, status));
        return status.build();
    }

    private void addReports(Contact contact, NodeStatus.Builder status) {
        Vitals vitals = contact.beat().getVitals();
        status.setCpuMicros(vitals.getCpuMicros())
                .setResidentBytes(vitals.getResidentBytes())
                .setMessagesSent(vitals.getMessagesSent());
        if (vitals.hasGateway()) {
            status.setGateway(vitals.getGateway());
        }
        // A host's threads work as one, so its report stands for each.
        HostStatus thread = HostStatus.newBuilder()
                .setBusy(contact.beat().getHost().getBusy())
                .setCpu(contact.beat().getHost().getCpu())
                .setBehindMs((int) (Pace.lateMicros(contact, news.getTimeOffsetMicros()) / 1000))
                .build();
        status.addAllHosts(Collections.nCopies(contact.node().getHosts(), thread));
    }

    private boolean isCaughtUp(NodeRecord member) {
        String name = Configuration.name(member);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            if (configuration.shards().get(shard).getReplicasList().contains(name)
                    && !planner.soundness.sound(shard).contains(member)) {
                return false;
            }
        }
        return planner.replicas.hasSettled(member)
                && !planner.regions.isFilling(member)
                && !planner.maps.isFetching(member)
                && (news.getVotersList().contains(name)
                        ? !news.getLaggingVotersList().contains(name)
                        : !wantedVoters.contains(name));
    }
}
