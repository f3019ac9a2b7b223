package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Flaps;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.members.Shortages;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/** Chooses the nodes that keep copies. */
final class LedgerNodes {
    /** Two in each of three zones. */
    private static final int LEAST = 6;

    private static final double SHARE = 1.0 / 4;

    /** Much of a ledger thread's time goes on messages, of which more nodes make no fewer. */
    private static final double MOST_BUSY = 0.7;
    /** A node under more load wakes more threads, and seems little busier. This is for every two cores. */
    private static final double MOST_ROWS_PER_SECOND = 1_500_000;
    /** Of a node's memory for data, which its regions need too. */
    private static final double MOST_FULL = 0.5;

    /** A disk that takes less for a sync is only slow, and moving its copies would add to the work. */
    private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(8);

    private final Configuration configuration;
    private final Roll roll;
    private final Flaps flaps;
    private final Headcount headcount;
    private Set<String> chosen;

    LedgerNodes(Configuration configuration, Roll roll, Flaps flaps, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.flaps = flaps;
        headcount = new Headcount(configuration, LEAST, SHARE, nowNanos);
        chosen = Set.copyOf(configuration.keepers());
    }

    /** Those of these nodes that would keep copies, if enough were needed. */
    static List<NodeRecord> candidates(Collection<NodeRecord> nodes) {
        List<NodeRecord> able = nodes.stream()
                .filter(node -> node.getMayKeepCopies() && node.getDrain() != NodeRecord.Drain.FULL)
                .toList();
        return areEnoughPinned(able) ? pinned(able) : able;
    }

    /** Nodes that may do nothing else are there to keep copies, and are used alone once they are on three machines. */
    private static boolean areEnoughPinned(List<NodeRecord> able) {
        return Spread.count(pinned(able), NodeRecord::getMachine) >= 3;
    }

    private static List<NodeRecord> pinned(List<NodeRecord> able) {
        return able.stream()
                .filter(node -> node.getHosts() == 0 && node.getApi().isEmpty())
                .toList();
    }

    List<NodeRecord> choose(Reconfiguration.Builder change, Situation situation) {
        List<NodeRecord> able = candidates(configuration.members());
        if (areEnoughPinned(able)) {
            return able;
        }
        List<NodeRecord> holders = configuration.membersAmong(configuration.keepers());
        // With a zone for each copy, only as many more nodes in every zone are of any help.
        int step = Spread.count(configuration.recentMembers(), NodeRecord::getZone) == Replicas.COPIES
                ? Replicas.COPIES
                : 1;
        double rows = Replicas.COPIES * writesPerSecond() / Math.max(1, holders.size());
        boolean othersHaveTime = new Leisure(configuration, roll).ofOthers(able, holders);
        int needed = Math.min(
                Shards.COUNT,
                headcount.review(
                        configuration.ledgerNodes(),
                        step,
                        holders,
                        able,
                        node -> load(node, rows, othersHaveTime),
                        lackMemory(holders),
                        situation));
        if (needed != configuration.ledgerNodes()) {
            change.setLedgerNodes(needed);
        }
        int count = Math.min(Shards.COUNT, headcount.widen(needed, step, holders, able, situation));
        Set<String> newGateways = Set.copyOf(Spread.names(
                change.getJoinedList().stream().filter(Configuration::isGateway).toList()));
        List<NodeRecord> nodes = Spread.pick(
                able,
                count,
                node -> Spread.Fitness.of(node, configuration.keepers(), this::keepsUp)
                        .restingIf(cannotStore(node)),
                situation.kept(chosen),
                Comparator.<NodeRecord, Boolean>comparing(
                                node -> node.getHosts() == 0 && !node.getApi().isEmpty())
                        .thenComparing(Spread.LARGEST)
                        .thenComparing(
                                node -> Configuration.isGateway(node) || newGateways.contains(Configuration.name(node)))
                        .thenComparing(Spread.among(chosen))
                        .thenComparing(Spread.among(configuration.keepers()))
                        .thenComparing(situation.votersLast()),
                // Commits take two zones, even if all nodes of the second are slow.
                new Spread.Limits(count, configuration.places().binds(Span.KEEPING_ZONES) ? count - 1 : count));
        chosen = Set.copyOf(Spread.names(nodes));
        return nodes;
    }

    /** The nodes of a zone without a ledger node, some of which may be chosen once nodes have stopped coming. */
    List<String> undecided(List<NodeRecord> nodes, Situation situation) {
        if (situation.calm() || Place.ZONE.spanOf(nodes) == Place.ENOUGH) {
            return List.of();
        }
        List<String> zones = nodes.stream().map(NodeRecord::getZone).distinct().toList();
        return Spread.names(candidates(configuration.members()).stream()
                .filter(node -> !zones.contains(node.getZone()))
                .toList());
    }

    /** A keeper that is slow to read its disk is waited for, since it has its copies already. */
    boolean cannotStore(NodeRecord node) {
        boolean keeps = configuration.keepers().contains(Configuration.name(node));
        return flaps.includes(node)
                || roll.of(node)
                        .filter(contact -> {
                            LedgerReport report = contact.beat().getLedger();
                            return Math.max(report.getSyncNanos(), report.getFullNanos()) > HUNG_NANOS
                                    || (!keeps && contact.hasLostDisk());
                        })
                        .isPresent();
    }

    private boolean keepsUp(NodeRecord node) {
        return roll.of(node)
                .filter(contact -> contact.beat().getLedger().getCopiesList().stream()
                        .allMatch(copy -> contact.isUpToDate(copy.getShard())))
                .isPresent();
    }

    private double load(NodeRecord node, double rowsPerSecond, boolean othersHaveTime) {
        return roll.of(node)
                .map(contact -> DoubleStream.of(
                                Headcount.ofTime(
                                        Math.max(
                                                rowsPerSecond / (MOST_ROWS_PER_SECOND * Math.max(1, node.getHosts())),
                                                contact.beat().getLedger().getBusy() / MOST_BUSY),
                                        othersHaveTime),
                                contact.memory().ledgerShare() / MOST_FULL,
                                Headcount.ofFull(contact.beat().getLedger().getDiskSaturated()
                                        || Shortages.hasFullLink(contact.beat())))
                        .max()
                        .orElseThrow())
                .orElse(0.0);
    }

    private boolean lackMemory(List<NodeRecord> holders) {
        long full = holders.stream()
                .flatMap(node -> roll.of(node).stream())
                .filter(contact -> contact.memory().ledgerShare() > MOST_FULL)
                .count();
        return 2 * full > holders.size();
    }

    private double writesPerSecond() {
        return configuration.gateways().stream()
                .flatMap(gateway -> roll.of(gateway).stream())
                .mapToDouble(gateway -> gateway.beat().getWrites().getPerSecond())
                .sum();
    }
}
