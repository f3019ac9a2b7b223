package io.starling.cluster.manager;

import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.manager.roles.Spread;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    List<String> problems(CutNews news) {
        List<String> waiting = configuration.members().stream()
                .filter(node -> isStopping(node) && !isGone(node))
                .map(Configuration::name)
                .toList();
        return waiting.isEmpty() || obstacle(news).isEmpty()
                ? List.of()
                : List.of("The other nodes could not serve yet without those that are stopping: "
                        + Problems.some(waiting) + ". If that lasts, bring back any node that is down, or add one.");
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
        if (planner.maps.isRepairing()) {
            return Optional.of("some road maps are still getting their third copy");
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

    void crowdOutIfTooMany(CutNews news) {
        List<NodeRecord> stopping = configuration.members().stream()
                .filter(node -> node.getDrain() == NodeRecord.Drain.BRIEF)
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
        if (couldTakeOver(staying)
                && stopping.stream()
                        .allMatch(node ->
                                planner.drains.refusal(node, news, staying).isEmpty())) {
            List<NodeRecord> holding = holdersOfPlaces(staying, stopping, news);
            for (NodeRecord node : stopping) {
                if (isGone(node) || holding.contains(node)) {
                    planner.membership.excuse(node);
                } else {
                    planner.membership.crowdOut(node);
                }
            }
        }
    }

    /**
     * A cluster of which fewer than three nodes would be left is taken to be shutting down. And only an operator's drain
     * may give one machine or zone most of the votes, or let it acknowledge the writes that have needed two.
     */
    private boolean couldTakeOver(List<NodeRecord> staying) {
        return staying.stream().filter(NodeRecord::getMayKeepCopies).count() >= Replicas.COPIES
                && bindingSpans().stream().allMatch(span -> span.of(staying.stream()) >= Spread.LEAST_HOLDERS);
    }

    /**
     * Those that stay, and the nodes of as few other places as must remain known. Nodes that stop may be restarting, so
     * these are not crowded out, and their places are awaited.
     */
    private List<NodeRecord> holdersOfPlaces(List<NodeRecord> staying, List<NodeRecord> stopping, CutNews news) {
        Comparator<NodeRecord> preference = Spread.among(news.getVotersList())
                .thenComparing(this::isGone)
                .thenComparing(Spread.among(configuration.keepers()));
        List<NodeRecord> holding = new ArrayList<>(staying);
        for (Span span : bindingSpans()) {
            List<NodeRecord> candidates = Stream.concat(
                            stopping.stream(), configuration.places().awaited(span.place))
                    .filter(span::counts)
                    .sorted(preference)
                    .toList();
            for (String place : span.placesOf(candidates.stream()).toList()) {
                if (!span.bindsFor(holding.stream())
                        && span.placesOf(holding.stream()).noneMatch(place::equals)) {
                    candidates.stream()
                            .filter(node -> span.place.of(node).equals(place))
                            .forEach(holding::add);
                }
            }
        }
        return holding;
    }

    /** Zones come first, since a node that holds one holds a machine too. */
    private List<Span> bindingSpans() {
        return Arrays.stream(Span.values())
                .filter(configuration.places()::binds)
                .sorted(Comparator.comparing(span -> span.place != Place.ZONE))
                .toList();
    }

    private boolean isGone(NodeRecord node) {
        return node.getHealth() == NodeRecord.Health.SILENT || !configuration.isMember(node.getPeer());
    }

    private boolean couldServe(CutNews news, Predicate<NodeRecord> runs, IntFunction<List<NodeRecord>> copies) {
        // A node that an operator drains is no part of the majority that must remain.
        List<NodeRecord> counted = planner.census.counted().stream()
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL || isGone(node))
                .toList();
        return 2 * counted.stream().filter(runs).count() > planner.census.sizeWith(counted.size(), news.getSnapshot())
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

    static boolean isStopping(NodeRecord node) {
        return node.getDrain() == NodeRecord.Drain.BRIEF || node.getLeaving();
    }
}
