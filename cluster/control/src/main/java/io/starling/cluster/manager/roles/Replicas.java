package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Flaps;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.memory.MemoryGauge;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Places;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.Format1End;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.ShardRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps three copies of each shard, spread over machines and zones and evenly over the ledger nodes.
 *
 * <p>A copy moves in three steps. The new one is listed, and becomes {@linkplain Soundness sound}. The old one is then marked as
 * leaving, and counts towards no commit. It is dropped once two of the others have stored all that it ever vouched for.
 */
public final class Replicas {
    public static final int COPIES = 3;

    /** Copying takes bandwidth from live writes, so only this many shards take a new copy at once. */
    private static final int REPAIRS_AT_ONCE = 16;

    private static final int MOVES_AT_ONCE = 8;

    /** Of a node's memory for data, which its regions need too. */
    private static final double EASY_SHARE = 0.25;

    private final Configuration configuration;
    private final Roll roll;
    private final Soundness soundness;
    private final LedgerNodes ledgerNodes;
    private final Feeders feeders;
    private final LoneCopies loneCopies;
    private final Map<String, Integer> copiesByNode = new HashMap<>();
    private final Map<String, Double> shareByNode = new HashMap<>();
    /** By shard, a step by which its present leavers had stopped counting. */
    private final Map<Integer, Long> leftByStep = new HashMap<>();
    /** A step by which no copy committed alone any more, or 0. */
    private long pairedByStep;
    /** The shards that are taking a new copy. */
    private int copying;

    /** The nodes that copies were still to move to, when this version of the configuration was reviewed. */
    private final Set<String> unsettled = new HashSet<>();

    private long plannedVersion;

    public Replicas(Configuration configuration, Roll roll, Soundness soundness, Flaps flaps, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.soundness = soundness;
        ledgerNodes = new LedgerNodes(configuration, roll, flaps, nowNanos);
        feeders = new Feeders(configuration, roll, nowNanos);
        loneCopies = new LoneCopies(configuration, roll);
    }

    /** Whether the member has every copy that it is meant to get, and the copies that those replace are gone. */
    public boolean hasSettled(NodeRecord member) {
        return plannedVersion >= member.getAdmission() && !unsettled.contains(Configuration.name(member));
    }

    public void plan(Reconfiguration.Builder change, CutNews news, Links links, Situation situation) {

        List<NodeRecord> chosen = ledgerNodes.choose(change, situation);
        Stream<NodeRecord> drained = configuration.members().stream()
                .filter(node -> node.getMayKeepCopies() && node.getDrain() == NodeRecord.Drain.FULL);
        List<NodeRecord> able = Spread.willingOrElse(
                chosen, Stream.concat(chosen.stream(), drained).toList());
        var room = new CopyRoom(configuration, roll, CopyRoom.serving(configuration), able, this::isGivenUp);
        plannedVersion = configuration.version();
        unsettled.clear();
        unsettled.addAll(ledgerNodes.undecided(chosen, situation));
        weigh(able);
        countCopies();
        List<Shard> next = new ArrayList<>();
        for (int number = 0; number < Shards.COUNT; number++) {
            Shard before = configuration.shards().get(number);
            Shard after = withJoining(number, before, step(number, before, able, room, news));
            Places.Apart apart = configuration
                    .places()
                    .apart(after.toBuilder()
                            .setTwoMachines(before.getTwoMachines())
                            .setTwoZones(before.getTwoZones())
                            .build());
            next.add(after.toBuilder()
                    .setTwoMachines(apart.machines())
                    .setTwoZones(apart.zones())
                    .setOneWitness(hasOneWitness(number, after))
                    .clearDetours()
                    .addAllDetours(loneCopies.detours(after, links))
                    .build());
            count(before, -1);
            count(next.get(number), 1);
        }
        feeders.order(next, copying == 0 && next.equals(configuration.shards()), situation.nowNanos());
        for (int number = 0; number < Shards.COUNT; number++) {
            if (!next.get(number).equals(configuration.shards().get(number))) {
                change.addShards(ShardRecord.newBuilder().setNumber(number).setShard(next.get(number)));
            }
        }
        if (configuration.solo() && isStoredTwice(news)) {
            change.setSolo(false);
        }
        if (configuration.format1().getStep() != 0
                && news.getStored() > configuration.format1().getStep()) {
            change.setFormat1(Format1End.getDefaultInstance());
        }
    }

    private boolean hasOneWitness(int number, Shard shard) {
        return Configuration.wholeCopies(shard).size() >= COPIES
                && soundness.sound(number).size() == 1;
    }

    /** Small nodes may be filled in place of such a member, as if it were lost. In an outage all read their disks. */
    private boolean isGivenUp(NodeRecord member) {
        return roll.of(member)
                .filter(contact -> contact.hasLostDisk()
                        && (contact.hasStalledDisk() || configuration.outage().isEmpty()))
                .isPresent();
    }

    private Shard step(int number, Shard shard, List<NodeRecord> able, CopyRoom room, CutNews news) {
        List<String> replicas = shard.getReplicasList();

        if (shard.getLeavingCount() > 0 && canCommit(shard, syncing(answering(shard)))) {
            unsettled.addAll(replicas);
            if (news.getStored() < leftByStep.computeIfAbsent(number, key -> news.getStep())) {
                return shard;
            }
            leftByStep.remove(number);
            List<NodeRecord> heirs = configuration.committers(shard).stream()
                    .filter(node -> soundness.hasAllOf(shard.getLeavingList(), node, number))
                    .toList();
            return shardOn(canCommit(shard, heirs) ? without(replicas, shard.getLeavingList()) : replicas);
        }
        leftByStep.remove(number);
        List<NodeRecord> wanted = wanted(number, shard, withRoom(shard, able, room));
        List<String> missing = without(Spread.names(wanted), replicas);
        List<String> surplus = without(replicas, Spread.names(wanted));
        List<String> leaving = leaving(number, replicas, surplus);
        unsettled.addAll(missing);
        if (replicas.isEmpty()) {
            return shardOn(missing);
        } else if (!missing.isEmpty() && mayAdd(number, shard, missing.get(0))) {
            copying++;
            return shardOn(replicas).toBuilder().addReplicas(missing.get(0)).build();
        } else if (missing.isEmpty()
                && !leaving.isEmpty()
                && wanted.size() == Math.min(COPIES, able.size())
                && canCommit(shard, syncing(wanted))
                && soundness.canReplace(wanted, leaving, number)) {
            unsettled.addAll(replicas);
            return shardOn(replicas).toBuilder().addAllLeaving(leaving).build();
        }
        return shard.getLeavingCount() > 0 ? shardOn(replicas) : shard;
    }

    /**
     * A drained node's copy goes even if only two nodes are left. Any other stays until it is replaced. Lost disks go first,
     * since the other copies wait for their events until then. Next go those that take no part in comparisons: while one is listed,
     * clones of one source are never confirmed, and no copy that works may go before that.
     */
    private List<String> leaving(int number, List<String> replicas, List<String> surplus) {
        List<String> lost =
                surplus.stream().filter(configuration.places()::hasLostDisk).toList();
        if (!lost.isEmpty()) {
            return lost;
        }
        List<String> mute = surplus.stream()
                .filter(node -> !soundness.canCompare(node, number))
                .limit(Math.max(0, replicas.size() - COPIES))
                .toList();
        if (!mute.isEmpty()) {
            return mute;
        }
        List<String> drained =
                surplus.stream().filter(configuration.places()::isDrained).toList();
        return Stream.concat(drained.stream(), without(surplus, drained).stream())
                .limit(Math.max(drained.size(), replicas.size() - COPIES))
                .toList();
    }

    /** The copy of a silent node waits for it, unless the shard cannot commit meanwhile. */
    private List<NodeRecord> wanted(int number, Shard shard, List<NodeRecord> able) {
        List<String> replicas = shard.getReplicasList();
        List<String> holders = canCommit(shard) ? replicas : Spread.names(answering(shard));
        // A copy moves only to a node that would still be lighter than the one that it leaves.
        Comparator<NodeRecord> lightest = Comparator.comparingDouble(node -> {
            String name = Configuration.name(node);
            return (copiesByNode.getOrDefault(name, 0) + (replicas.contains(name) ? -0.5 : 1))
                    / shareByNode.getOrDefault(name, 1.0);
        });
        Comparator<NodeRecord> awaited =
                Comparator.comparing(node -> Spread.isFit(node) || !holders.contains(Configuration.name(node)));
        Places.Apart apart = configuration.places().apart(shard);
        return Spread.pick(
                able,
                COPIES,
                node -> fitness(node, holders, number, shard),
                List.of(),
                awaited.thenComparing(lightest),
                new Spread.Limits(apart.machines() ? COPIES - 1 : COPIES, apart.zones() ? COPIES - 1 : COPIES));
    }

    private Spread.Fitness fitness(NodeRecord node, List<String> holders, int number, Shard shard) {
        Spread.Fitness fitness = Spread.Fitness.of(node, holders, holder -> soundness.isUpToDate(holder, number));
        return fitness.restingIf(loneCopies.isStalled(node, shard) || ledgerNodes.cannotStore(node));
    }

    private List<NodeRecord> withRoom(Shard shard, List<NodeRecord> able, CopyRoom room) {
        // A silent or stalled copy is waited for at first, since what is put on a node in its place stays there.
        boolean urgent = !canCommit(shard, room.reliable(configuration.committers(shard)));
        return able.stream()
                .filter(node -> shard.getReplicasList().contains(Configuration.name(node))
                        || room.mayTake(node, copiesByNode.getOrDefault(Configuration.name(node), 0), urgent))
                .toList();
    }

    private boolean mayAdd(int number, Shard shard, String node) {
        int answering = answering(shard).size();
        int limit = !canCommit(shard) ? Shards.COUNT : answering < COPIES ? REPAIRS_AT_ONCE : MOVES_AT_ONCE;
        // A leftover copy must be gone first, or its report might vouch for data that the node is about to delete.
        return copying < limit
                && (answering < COPIES || !canCommit(shard) || !isCopying(number, shard))
                && roll.of(node)
                        .filter(contact -> contact.beat().hasLedger()
                                && contact.copy(number).isEmpty())
                        .isPresent();
    }

    /** A shard's first copies are whole from the start, since it is empty. */
    private Shard withJoining(int number, Shard before, Shard next) {
        List<String> joining = before.getReplicasCount() == 0
                ? List.of()
                : without(next.getReplicasList(), Configuration.wholeCopies(before));
        return next.toBuilder()
                .clearJoining()
                .addAllJoining(without(joining, Spread.names(soundness.upToDate(number))).stream()
                        .sorted()
                        .toList())
                .build();
    }

    private boolean isStoredTwice(CutNews news) {
        if (configuration.shards().stream()
                .anyMatch(shard -> Configuration.wholeCopies(shard).size() < 2)) {
            return false;
        }
        // Until this step, `stored` may have rested on the first copy alone.
        pairedByStep = pairedByStep == 0 ? news.getStep() + 1 : pairedByStep;
        return news.getStored() >= pairedByStep;
    }

    /** Nodes get equal shares, but less in proportion if that would take too much of their memory. */
    private void weigh(List<NodeRecord> able) {
        List<NodeMemory> memories = able.stream()
                .flatMap(node -> roll.of(node).stream())
                .map(Contact::memory)
                .toList();
        double evenBytes = COPIES * MemoryGauge.tableBytes(memories) / Math.max(1, able.size());
        shareByNode.clear();
        memories.forEach(node -> shareByNode.put(node.name(), Math.min(1, EASY_SHARE / node.shareOf(evenBytes))));
    }

    private void countCopies() {
        copiesByNode.clear();
        copying = 0;
        for (int number = 0; number < Shards.COUNT; number++) {
            Shard shard = configuration.shards().get(number);
            count(shard, 1);
            copying += isCopying(number, shard) ? 1 : 0;
        }
    }

    private void count(Shard shard, int sign) {
        without(shard.getReplicasList(), shard.getLeavingList())
                .forEach(node -> copiesByNode.merge(node, sign, Integer::sum));
    }

    /** A node that is too slow for its copies must not hold up the moves that would relieve it. */
    private boolean isCopying(int number, Shard shard) {
        return answering(shard).stream()
                .anyMatch(node -> node.getHealth() == NodeRecord.Health.FIT
                        && !ledgerNodes.cannotStore(node)
                        && !soundness.isUpToDate(node, number));
    }

    /** The members whose copies count, unless they are silent or stalled. */
    private List<NodeRecord> answering(Shard shard) {
        return configuration.committers(shard).stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT && !loneCopies.isStalled(node, shard))
                .toList();
    }

    private List<NodeRecord> syncing(List<NodeRecord> nodes) {
        return nodes.stream().filter(soundness::syncs).toList();
    }

    private boolean canCommit(Shard shard) {
        return canCommit(shard, answering(shard));
    }

    private boolean canCommit(Shard shard, List<NodeRecord> nodes) {
        return configuration.places().apart(shard).holdsForTwoOf(nodes);
    }

    private static Shard shardOn(List<String> replicas) {
        return Shard.newBuilder().addAllReplicas(replicas).build();
    }

    private static List<String> without(List<String> nodes, Collection<String> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
    }
}
