package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Cores;
import io.starling.cluster.manager.roles.Relays;
import io.starling.cluster.placement.Lateness;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.HostLag;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * How long a round is. A round wakes every stage on cold caches and costs each host two messages, whatever it carries.
 * So rounds are longer where there are many hosts, or a node has many packets in each, and while most hosts have little time to spare.
 * While writes stream in, they are also as long as the wait allows.
 */
final class Pace {
    /** What a caller who awaits each reply gets. Shorter rounds would hardly fit their syncs. */
    private static final long LEAST_MILLIS = 8;

    /** The cost goes with hosts over length, and the wait with the length. This gives 16 ms for 200 and 47 for 1,000. */
    private static final double MILLIS_FOR_ONE_HOST = 0.47;

    private static final double GROWTH_WITH_HOSTS = 2.0 / 3;

    /** A packet takes about 75 µs with its wake-up, so those of a round leave the busiest node most of a thread's time. */
    private static final double MILLIS_PER_PACKET = 0.125;

    /** A ledger node gets each cut, and tells the leader a few times what it has stored. */
    private static final int PACKETS_OF_A_KEEPER_AND_THE_LEADER = 4;

    /** Where hosts share a core, each must have its turn in every round, with time to spare. */
    private static final long MILLIS_PER_HOST_OF_CORE = 3;

    /** So many nodes in reserve take as much of a core as one host. */
    private static final int IDLE_NODES_PER_HOST = 8;

    private static final long MOST_MILLIS = 100;
    /** Rounds are joined in twos while most hosts have under half of this to spare, and in threes under a third. */
    private static final double AMPLE_SPARE_SHARE = 0.4;

    /** To join longer ones would save little, and a one-shot query takes several. */
    private static final long MOST_JOINED_MILLIS = 20;

    /** With the pauses of collectors, this leaves a p99 of under 50 ms where a round's work takes no time. See journal 980. */
    private static final long IDLE_STREAMING_MILLIS = 24;

    /** A round's work passes the ledger, a host and a gateway in turn, which takes about so many times the host's part. */
    private static final double WAIT_PER_HOST_WORK = 2.5;

    /** Hosts that are busier than this allows for need the cores more than 4 ms. */
    private static final long LEAST_STREAMING_MILLIS = 12;

    /** So that it seldom changes. */
    private static final long STREAMING_STEP_MILLIS = 4;

    /** A host that keeps up reports a snapshot that is at most about this old. */
    private static final long USUAL_LAG_MICROS = 150_000;

    /** Among many boxes some are always late, for reasons that fewer writes would not mend. Their feeds merge instead. */
    private static final int BOXES_PER_LATE_ONE = 10;

    /** An idle host that has not moved for so long lacks some feed altogether, and fewer writes would not bring that. */
    private static final long STARVED_MICROS = 2_000_000;

    private static final Comparator<HostLag> BY_LAG = Comparator.comparingLong(HostLag::getMicros);

    private long version = -1;
    private long roundMillis;
    private HostLag latest = HostLag.getDefaultInstance();
    /** Each host's first report of its present snapshot. */
    private Map<Peer, HostLag> reachedByHost = Map.of();

    private boolean mostAreLate;
    private double usualSpareShare = 1;

    /**
     * A multiple of the plain round, so that gateways which have yet to hear of a change still beat as a round begins.
     */
    long roundNanos(Configuration configuration) {
        if (version != configuration.version()) {
            version = configuration.version();
            roundMillis = roundMillis(configuration);
        }
        double joined = Math.min(AMPLE_SPARE_SHARE / usualSpareShare, (double) MOST_JOINED_MILLIS / roundMillis);
        return MILLISECONDS.toNanos(roundMillis) * Math.max(1, (int) joined);
    }

    /** The length at which a round and its work take as long as {@link #IDLE_STREAMING_MILLIS}, whatever the load. */
    long streamingRoundNanos() {
        double millis = IDLE_STREAMING_MILLIS / (1 + WAIT_PER_HOST_WORK * (1 - usualSpareShare));
        return MILLISECONDS.toNanos(
                Math.max(LEAST_STREAMING_MILLIS, STREAMING_STEP_MILLIS * Math.round(millis / STREAMING_STEP_MILLIS)));
    }

    /**
     * Whole milliseconds, so that it seldom changes. It follows from the replicated state alone, so a new leader keeps it.
     * Silent and lately lost hosts count too, since the rest have no time for more rounds just then.
     */
    private static long roundMillis(Configuration configuration) {
        List<NodeRecord> nodes = configuration.recentMembers();
        long boxes = configuration.regions().stream()
                .map(RegionRecord::getPath)
                .distinct()
                .count();
        long able = Cores.hostsAmong(nodes);
        // Each host that is not in reserve has a box or more.
        long hosts = Math.min(able, boxes);
        long sharing = hosts + (able - hosts) / IDLE_NODES_PER_HOST;
        int cores = Cores.of(nodes);
        long forHosts = Math.round(MILLIS_FOR_ONE_HOST * Math.pow((double) hosts, GROWTH_WITH_HOSTS));
        long forCores = MILLIS_PER_HOST_OF_CORE * Math.max(0, sharing - cores) / Math.max(1, cores);
        long forRoles = (long) (MILLIS_PER_PACKET * mostPackets(configuration));
        return Math.min(MOST_MILLIS, Math.max(LEAST_MILLIS + forCores, Math.max(forHosts, forRoles)));
    }

    /** Those of one round, in and out, at the node that has the most. Gateways talk to hosts and ledger nodes. */
    private static int mostPackets(Configuration configuration) {
        int gateways = configuration.gateways().size();
        int keepers = configuration.keepers().size();
        Set<String> owners = configuration.regions().stream()
                .map(region -> region.getRegion().getOwner().getNode())
                .collect(Collectors.toSet());
        int hosts = Math.min(owners.size(), Relays.GROUPS_PER_CENTRAL_NODE * (gateways + keepers));
        int most = 2 * gateways + PACKETS_OF_A_KEEPER_AND_THE_LEADER * keepers;
        for (NodeRecord node : configuration.members()) {
            String name = Configuration.name(node);
            int peers = (Configuration.isGateway(node) ? hosts + keepers : 0)
                    + (configuration.keepers().contains(name) ? gateways : 0)
                    + (owners.contains(name) ? gateways : 0);
            most = Math.max(most, 2 * peers);
        }
        return most;
    }

    /** The report of the latest box's quickest host, by which writes are paced. */
    HostLag latest() {
        return latest;
    }

    Lateness lateness() {
        return latest.getMicros() <= USUAL_LAG_MICROS
                ? Lateness.NONE
                : mostAreLate ? Lateness.MOST_HOSTS : Lateness.SOME_BOX;
    }

    static long lateMicros(Contact node, long timeOffsetMicros) {
        return Math.max(0, node.lagMicros(timeOffsetMicros) - USUAL_LAG_MICROS);
    }

    void onReports(List<HostReport> hosts) {
        double[] spare = hosts.stream()
                .filter(host -> host.getRegionsCount() > 0)
                .mapToDouble(host -> Math.max(0, 1 - host.getBusy()))
                .sorted()
                .toArray();
        usualSpareShare = spare.length == 0 ? 1 : spare[spare.length / 2];
    }

    void review(Configuration configuration, Roll roll, long timeOffsetMicros) {
        Map<Peer, HostLag> lagByHost = new HashMap<>();
        Map<Peer, HostLag> reached = new HashMap<>();
        List<HostReport> reports = new ArrayList<>();
        for (NodeRecord member : configuration.members()) {
            Contact node = roll.of(member).orElse(null);
            if (node != null && member.getHealth() != NodeRecord.Health.SILENT) {
                HostReport host = node.host();
                if (host != null) {
                    reports.add(host);
                    HostLag lag = HostLag.newBuilder()
                            .setSnapshot(host.getSnapshot())
                            .setMicros(node.lagMicros(timeOffsetMicros))
                            .build();
                    HostLag first = reachedByHost.getOrDefault(member.getPeer(), lag);
                    first = first.getSnapshot() == lag.getSnapshot() ? first : lag;
                    reached.put(member.getPeer(), first);
                    if (!host.getMostlyIdle() || lag.getMicros() - first.getMicros() < STARVED_MICROS) {
                        // A host that its queries make late ends the dearest, and refusing writes would not help it.
                        lagByHost.put(member.getPeer(), host.getMostlyQueries() ? HostLag.getDefaultInstance() : lag);
                    }
                }
            }
        }
        reachedByHost = reached;
        onReports(reports);
        Map<String, HostLag> lagByBox = new HashMap<>();
        for (RegionRecord record : configuration.regions()) {
            HostLag lag = lagByHost.get(record.getRegion().getOwner());
            if (lag != null && record.getRegion().getPhase() == Region.Phase.SERVING) {
                lagByBox.merge(record.getPath(), lag, BinaryOperator.minBy(BY_LAG));
            }
        }
        latest = lagByBox.values().stream()
                .sorted(BY_LAG.reversed())
                .skip(lagByBox.size() / BOXES_PER_LATE_ONE)
                .findFirst()
                .orElse(HostLag.getDefaultInstance());
        long late = lagByHost.values().stream()
                .filter(lag -> lag.getMicros() > USUAL_LAG_MICROS)
                .count();
        // The two hosts of one box are most of a cluster of three.
        mostAreLate = late == lagByHost.size() || (late > 2 && 2 * late > lagByHost.size());
    }
}
