package io.starling.cluster.manager;

import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Judges the nodes that have said that they stop. They keep their copies and votes, since most are back in seconds. But
 * if the others could not serve without them, as when a cluster is scaled down, they hand those over too.
 */
final class Stops {
    private final Configuration configuration;
    private final Planner planner;

    Stops(Configuration configuration, Planner planner) {
        this.configuration = configuration;
        this.planner = planner;
    }

    /** Why they should not go yet. */
    Optional<String> obstacle(CutNews news) {
        return couldServe(news, node -> !isStopping(node) && isUpToDate(node, news), planner.soundness::sound)
                ? Optional.empty()
                : Optional.of("the nodes that stay could not serve alone. Bring back any that is down, or add one");
    }

    /** The repair that should end before another node stops. */
    Optional<String> repair() {
        for (NodeRecord member : configuration.members()) {
            if (member.getHealth() == NodeRecord.Health.SILENT) {
                return Optional.of(
                        Configuration.name(member) + " does not answer, and has yet to return or be removed");
            }
        }
        for (String keeper : configuration.keepers()) {
            if (configuration.member(keeper) == null) {
                return Optional.of(keeper + " is absent, and has yet to return or have its copies replaced");
            }
        }
        if (IntStream.range(0, Shards.COUNT).anyMatch(this::regainsCopy)) {
            return Optional.of("some shards are still getting their third copy");
        }
        return planner.regions.round.restoring()
                ? Optional.of("some boxes of the map are still getting their second region")
                : Optional.empty();
    }

    private boolean regainsCopy(int shard) {
        List<String> replicas = configuration.shards().get(shard).getReplicasList();
        return planner.soundness.sound(shard).size()
                < Math.min(Replicas.COPIES, configuration.membersAmong(replicas).size());
    }

    /** A cluster of which fewer than three nodes would be left is taken to be shutting down. */
    void crowdOutIfTooMany(CutNews news) {
        List<NodeRecord> stopping = configuration.members().stream()
                .filter(node ->
                        node.getDrain() == NodeRecord.Drain.BRIEF && node.getHealth() != NodeRecord.Health.SILENT)
                .toList();
        if (stopping.isEmpty()
                || couldServe(
                        news,
                        node -> !isStopping(node),
                        shard -> configuration.committers(configuration.shards().get(shard)))
                || !planner.hasHeardAll()) {
            return;
        }
        List<NodeRecord> staying = configuration.members().stream()
                .filter(node -> planner.membership.drainOf(node) == NodeRecord.Drain.NONE)
                .toList();
        if (couldKeepAllCopies(staying)
                && keepEveryPlace(staying)
                && stopping.stream()
                        .allMatch(node ->
                                planner.drains.refusal(node, news, staying).isEmpty())) {
            stopping.forEach(planner.membership::crowdOut);
        }
    }

    /** Only an operator's drain may let one machine or zone acknowledge the writes that have needed two. */
    private boolean couldKeepAllCopies(List<NodeRecord> staying) {
        List<NodeRecord> keepers =
                staying.stream().filter(NodeRecord::getMayKeepCopies).toList();
        return keepers.size() >= Replicas.COPIES
                && configuration.shards().stream()
                        .allMatch(shard -> configuration.places().apart(shard).holdsForTwoOf(keepers));
    }

    /** Nodes that stop may be restarting, which is no reason to give a machine or zone most of the votes. */
    private boolean keepEveryPlace(List<NodeRecord> staying) {
        return Arrays.stream(Span.values())
                .allMatch(span -> span.bindsFor(staying.stream()) || !span.bindsFor(configuration.members().stream()));
    }

    private boolean couldServe(CutNews news, Predicate<NodeRecord> runs, IntFunction<List<NodeRecord>> copies) {
        List<NodeRecord> counted = configuration.members().stream()
                .filter(node -> !node.getLeaving())
                .toList();
        int size = Math.max(counted.size(), planner.membership.recentSize(news.getSnapshot()));
        return 2 * counted.stream().filter(runs).count() > size
                && 2
                                * configuration.membersAmong(news.getVotersList()).stream()
                                        .filter(runs)
                                        .count()
                        > news.getVotersCount()
                && IntStream.range(0, Shards.COUNT)
                        .allMatch(shard -> configuration
                                .places()
                                .apart(configuration.shards().get(shard))
                                .holdsForTwoOf(copies.apply(shard).stream()
                                        .filter(runs)
                                        .toList()));
    }

    private static boolean isUpToDate(NodeRecord node, CutNews news) {
        return node.getHealth() != NodeRecord.Health.SILENT
                && !news.getLaggingVotersList().contains(Configuration.name(node));
    }

    private static boolean isStopping(NodeRecord node) {
        return node.getDrain() == NodeRecord.Drain.BRIEF || node.getLeaving();
    }
}
