package io.starling.cluster.manager;

import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.Spread;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Places;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says whether any one node may be stopped now. It objects to whatever has made the cluster weaker than its layout allows,
 * and never to the layout itself, since a cluster of one node or two machines must be restarted too.
 */
final class NextStop {
    private final Configuration configuration;
    private final Roll roll;
    private final Planner planner;
    private final CutNews news;

    NextStop(Configuration configuration, Roll roll, Planner planner, CutNews news) {
        this.configuration = configuration;
        this.roll = roll;
        this.planner = planner;
        this.news = news;
    }

    /** What to wait for, once no {@linkplain Stops#repair repair} is under way. */
    Optional<String> obstacle() {
        return stopping()
                .or(this::unfitNode)
                .or(this::flappingNode)
                .or(this::stalledDisk)
                .or(this::crowdedCopies)
                .or(this::weakVoter)
                .or(this::bareMajority)
                .or(this::badLink);
    }

    private Optional<String> stopping() {
        return configuration.members().stream()
                .filter(Stops::isStopping)
                .map(node -> Configuration.name(node) + " is stopping")
                .findFirst();
    }

    /** Commits or callers would have to wait for it. */
    private Optional<String> unfitNode() {
        return configuration.members().stream()
                .filter(node -> node.getWithdrawn() || (isSlow(node) && isNeeded(node)))
                .map(node -> Configuration.name(node) + " is too slow to stand in for another node")
                .findFirst();
    }

    /** It has no duties, but a majority may count on it. */
    private Optional<String> flappingNode() {
        return configuration.members().stream()
                .filter(node -> planner.membership.flaps().includes(node))
                .map(node -> Configuration.name(node) + " keeps falling silent or restarting")
                .findFirst();
    }

    private boolean isSlow(NodeRecord node) {
        return node.getHealth() == NodeRecord.Health.SLOW
                || news.getTrailingList().contains(Configuration.name(node));
    }

    private boolean isNeeded(NodeRecord node) {
        String name = Configuration.name(node);
        return news.getVotersList().contains(name) || configuration.keepers().contains(name);
    }

    private Optional<String> weakVoter() {
        return news.getVotersList().stream()
                .filter(voter -> configuration.member(voter) == null
                        || news.getLaggingVotersList().contains(voter))
                .map(voter -> "the voter " + voter + " is absent, or not up to date")
                .findFirst();
    }

    private Optional<String> bareMajority() {
        int counted = planner.census.counted().size();
        int size = planner.census.sizeWith(counted, news.getSnapshot());
        return size > counted && 2 * (counted - 1) <= size
                ? Optional.of(
                        "the other nodes would be no majority of the " + size + " that the cluster has lately had")
                : Optional.empty();
    }

    private Optional<String> stalledDisk() {
        return configuration.keepers().stream()
                .filter(node -> roll.of(node).filter(Contact::hasStalledDisk).isPresent())
                .map(node -> "the disk of " + node + " stores no writes")
                .findFirst();
    }

    private Optional<String> badLink() {
        return planner.membership.links().bad().stream()
                .map(link -> "the link between " + link.one() + " and " + link.other() + " is bad")
                .findFirst();
    }

    /** As while a third zone is away, and its copies have gone to the other two. */
    private Optional<String> crowdedCopies() {
        return Stream.of(Span.KEEPING_ZONES, Span.KEEPING_MACHINES)
                .filter(this::knowsThree)
                .map(span -> span.place)
                .filter(place -> configuration.shards().stream().anyMatch(shard -> isCrowded(shard, place)))
                .map(place -> "some shards have two of their copies "
                        + (place == Place.ZONE ? "in one zone" : "on one machine"))
                .findFirst();
    }

    /** Its commits take two places, so they would wait for a node that is alone in its own. */
    private boolean isCrowded(Shard shard, Place place) {
        Places.Apart apart = configuration.places().apart(shard);
        return (place == Place.ZONE ? apart.zones() : apart.machines())
                && Spread.isLopsided(configuration.membersAmong(shard.getReplicasList()), place::of);
    }

    private boolean knowsThree(Span span) {
        return span.of(Stream.concat(
                        configuration.members().stream(), configuration.places().awaited(span.place)))
                == Place.ENOUGH;
    }
}
