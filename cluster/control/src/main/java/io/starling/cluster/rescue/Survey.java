package io.starling.cluster.rescue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.CopyRemains;
import io.starling.cluster.wire.LogRemains;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.NodeRemains;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Step;
import io.starling.model.ClusterId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the survivors have between them, and so what may be lost. */
final class Survey {
    /** By name. */
    final List<Survivor> survivors;

    /** By the newest of their Raft logs. It is empty if none has one. */
    final ClusterState state;

    final LostEvents lostEvents;

    private final long cluster;
    private final Roster roster;
    private final boolean hasEveryCut;
    private final NavigableMap<Long, Step> steps = new TreeMap<>();

    Survey(long cluster, List<Survivor> survivors) {
        this.cluster = cluster;
        this.survivors = survivors;
        lostEvents = LostEvents.among(survivors);
        LogRemains newest = survivors.stream()
                .map(Survivor::log)
                .max(Comparator.comparingInt((LogRemains log) -> log.getEnd().getTerm())
                        .thenComparingLong(log -> log.getEnd().getIndex()))
                .orElseThrow();
        state = ClusterState.of(newest.getState());
        roster = newest.getEnd().getRoster();
        long votes = survivors.stream()
                .filter(node -> roster.getVotersList().contains(node.log().getSeat()))
                .count();
        survivors.forEach(node -> node.ledger().getStepsList().forEach(step -> steps.put(step.getNumber(), step)));
        boolean overtaken = copies().anyMatch(copy -> copy.getSnapshot() > state.snapshot())
                || steps.values().stream().anyMatch(step -> step.getSnapshot() > state.snapshot());
        hasEveryCut = 2 * votes > roster.getVotersCount() && !overtaken;
        // The lost voters may have overruled the last cut, if they were a majority. Its writes were then refused.
        boolean lastHolds = 2 * votes >= roster.getVotersCount() && !overtaken;
        state.stepsFrom(0).stream()
                .filter(step -> lastHolds || step.getNumber() < state.number())
                .forEach(step -> steps.putIfAbsent(step.getNumber(), step));
    }

    /** The same for as long as the cluster and its survivors are. It is never 0. */
    long plan() {
        long hash = UUID.nameUUIDFromBytes((cluster + " " + names()).getBytes(UTF_8))
                .getLeastSignificantBits();
        return Integer.toUnsignedLong((int) hash | Integer.MIN_VALUE);
    }

    List<String> names() {
        return survivors.stream().map(Survivor::name).toList();
    }

    List<Survivor> holders() {
        return survivors.stream().filter(Survivor::hasCopies).toList();
    }

    /** Every node that the answer names. */
    static Stream<String> namedBy(LogRemains log) {
        Reconfiguration all = log.getState().getEntry().getReconfiguration();
        return Stream.concat(
                Streams.concat(
                                all.getJoinedList().stream(),
                                all.getLosses().getLossesList().stream().map(Loss::getNode),
                                all.getAbsences().getAbsencesList().stream().map(Absence::getNode))
                        .map(Configuration::name),
                log.getEnd().getRoster().getVotersList().stream().map(Seat::getNode));
    }

    static Stream<String> namedBy(NodeRemains agent) {
        return Stream.concat(agent.getVotersList().stream(), agent.getMembersList().stream());
    }

    /** The seeds and voters that are no survivors. */
    List<String> goneVoters() {
        return gone(Stream.concat(
                roster.getVotersList().stream().map(Seat::getNode),
                survivors.stream().flatMap(node -> node.agent().getVotersList().stream())));
    }

    /** The committed steps that are known, from the first that one of this node's copies lacks. */
    Collection<Step> stepsFor(Survivor node) {
        return steps.tailMap(
                        node.ledger().getCopiesList().stream()
                                .mapToLong(CopyRemains::getStep)
                                .min()
                                .orElse(Long.MAX_VALUE),
                        false)
                .values();
    }

    /** The newest copy of the shard. */
    Optional<CopyRemains> best(int shard) {
        return survivors.stream()
                .flatMap(node -> node.copy(shard).stream())
                .max(Comparator.comparingLong(CopyRemains::getSnapshot));
    }

    /** That copy's snapshot, or 0. */
    long reach(int shard) {
        return best(shard).map(CopyRemains::getSnapshot).orElse(0L);
    }

    /** The nodes that have that copy. */
    List<String> keepers(int shard) {
        Optional<CopyRemains> best = best(shard);
        return survivors.stream()
                .filter(node -> best.isPresent() && node.copy(shard).equals(best))
                .map(Survivor::name)
                .toList();
    }

    /** The nodes that have any copy of the shard. */
    List<String> holdersNewestFirst(int shard) {
        Stream<String> all =
                survivors.stream().filter(node -> node.copy(shard).isPresent()).map(Survivor::name);
        return Stream.concat(keepers(shard).stream(), all).distinct().toList();
    }

    /** The holder whose catalog is furthest. */
    Optional<Survivor> cataloguer() {
        return holders().stream()
                .max(Comparator.comparingLong(node -> node.ledger().getCatalogStep()));
    }

    /** One whose copies have met spaces or fences that no survivor's catalog has. The next spaces would get their objects. */
    Optional<Survivor> withLostCatalog() {
        long step = cataloguer().map(node -> node.ledger().getCatalogStep()).orElse(0L);
        return survivors.stream()
                .filter(node -> node.ledger().getMetCatalogStep() > step)
                .findFirst();
    }

    long lastStep() {
        return copies().mapToLong(CopyRemains::getStep)
                .reduce(Math.max(state.number(), steps.isEmpty() ? 0 : steps.lastKey()), Math::max);
    }

    long lastSnapshot() {
        return LongStream.concat(
                        copies().mapToLong(CopyRemains::getSnapshot),
                        steps.values().stream().mapToLong(Step::getSnapshot))
                .reduce(state.snapshot(), Math::max);
    }

    RecoverReply.Builder report() {
        return RecoverReply.newBuilder()
                .setPlan(Plan.of(this).text())
                .setFormerClusterId(ClusterId.text(cluster))
                .addAllSurvivors(names())
                .addAllGone(gone(
                        survivors.stream().flatMap(node -> Stream.concat(namedBy(node.agent()), namedBy(node.log())))))
                .setLastSnapshot(lastSnapshot())
                .addAllShards(
                        IntStream.range(0, Shards.COUNT).mapToObj(this::fateOf).toList());
    }

    private ShardFate fateOf(int shard) {
        CopyRemains best = best(shard).orElse(null);
        if (best == null) {
            return ShardFate.newBuilder().setLoss(ShardFate.Loss.ALL).build();
        }
        long step = best.getStep();
        long snapshot = best.getSnapshot();
        for (Step next = steps.get(step + 1); next != null && isEmpty(next); next = steps.get(step + 1)) {
            step = next.getNumber();
            snapshot = next.getSnapshot();
        }
        var ofWrites = hasEveryCut && step == state.number() && !mayLackLeaves(shard)
                ? ShardFate.Loss.NONE
                : ShardFate.Loss.LATER_WRITES;
        return ShardFate.newBuilder()
                .setLoss(lostEvents.through(shard) == 0 ? ofWrites : ShardFate.Loss.OLDER_EVENTS)
                .setEventsLostThrough(lostEvents.through(shard))
                .setSnapshot(snapshot)
                .setIds(best.getIds())
                .addAllNodes(keepers(shard))
                .build();
    }

    /** A visit that does not name its channel ends without an event if the new catalog has forgotten its fence. */
    private boolean mayLackLeaves(int shard) {
        List<String> keepers = keepers(shard);
        return survivors.stream()
                .anyMatch(node ->
                        keepers.contains(node.name()) && Masks.has(node.ledger().getUnnamedVisits(), shard));
    }

    private static boolean isEmpty(Step step) {
        return step.getWritersList().stream().allMatch(run -> run.getThrough() == run.getAfter());
    }

    private Stream<CopyRemains> copies() {
        return survivors.stream().flatMap(node -> node.ledger().getCopiesList().stream());
    }

    private List<String> gone(Stream<String> nodes) {
        Set<String> here = Set.copyOf(names());
        return nodes.distinct().filter(node -> !here.contains(node)).sorted().toList();
    }
}
