package io.starling.cluster.manager;

import io.starling.api.v1.DrainRequest;
import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.manager.members.Contact;
import io.starling.cluster.manager.members.Links;
import io.starling.cluster.manager.members.Membership;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.manager.roles.CopyRoom;
import io.starling.cluster.manager.roles.Feeders;
import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.manager.roles.Spread;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.state.Span;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges whether the cluster can serve, and restart, without a node and all others that are drained for good. */
final class Drains {
    private final Configuration configuration;
    private final Roll roll;
    private final Planner planner;

    Drains(Configuration configuration, Roll roll, Planner planner) {
        this.configuration = configuration;
        this.roll = roll;
        this.planner = planner;
    }

    /** Why a drain of the member must not begin. A node that is silent now, or whose disk is, may be gone for good. */
    Optional<String> refusal(NodeRecord member, CutNews news) {
        return refusal(member, news, rest(member))
                .or(() -> lackOfVotersToRestart(member, news))
                .or(() -> lackOfRoomForMaps(member, answering(rest(member))))
                .or(() -> lackOfALeader(member, answering(rest(member))));
    }

    /** A leader removes the node at the other end of its bad link. */
    private Optional<String> lackOfALeader(NodeRecord member, List<NodeRecord> rest) {
        List<Links.Link> bad = planner.membership.links().bad().stream()
                .filter(link ->
                        rest.stream().filter(node -> isAnEnd(node, link)).count() == 2)
                .toList();
        boolean anyReachesAll = rest.stream()
                .anyMatch(node -> node.getMayVote() && bad.stream().noneMatch(link -> isAnEnd(node, link)));
        return anyReachesAll || !member.getMayVote()
                ? Optional.empty()
                : bad.stream()
                        .findFirst()
                        .map(link ->
                                "every other node that may lead has a bad link, such as that between %s and %s. Mend it first, or drain one of its ends"
                                        .formatted(link.one(), link.other()));
    }

    private static boolean isAnEnd(NodeRecord node, Links.Link link) {
        return List.of(link.one(), link.other()).contains(Configuration.name(node));
    }

    /** Why just these members could not take over from it. */
    Optional<String> refusal(NodeRecord member, CutNews news, List<NodeRecord> staying) {
        List<NodeRecord> rest = answering(staying).stream()
                .filter(node -> roll.of(node).filter(Contact::hasStalledDisk).isEmpty())
                .toList();
        // A cluster whose copies would outlive the loss of a node must not be left with votes that would not.
        boolean hardy = rest.stream().filter(NodeRecord::getMayKeepCopies).count() >= Replicas.COPIES;
        int votes = hardy && member.getMayVote() ? Replicas.COPIES : 0;
        return obstacle(member, news, rest, staying.size())
                .or(() -> lack(rest, NodeRecord::getMayVote, votes, "three other nodes that may vote"))
                .or(() -> brokenLink(member, news, rest));
    }

    /** Why the absent nodes must not be retired, after which an operator may empty their folders. */
    Optional<String> refusalToRetire(DrainRequest request) {
        return planner.membership.retiredBy(request).stream()
                .map(Configuration::name)
                .filter(node -> !request.getDiskLost() && isAbsentWithLastCopy(node))
                .findFirst()
                .map(node ->
                        "%s is absent, and may have the only copy of writes or fence events of %d shards. Start it with its folder. If that is lost, use --disk-lost"
                                .formatted(node, planner.soundness.shardsThatNeed(node)));
    }

    /** The nodes that were removed for their silence, and whose drain is not over, since they may have a last copy. */
    Stream<NodeRecord> unfinished() {
        return configuration.absences().stream()
                .filter(absence -> absence.getNode().getDrain() == NodeRecord.Drain.FULL && !absence.getDiskLost())
                .map(Absence::getNode)
                .filter(node -> isAbsentWithLastCopy(Configuration.name(node)));
    }

    private boolean isAbsentWithLastCopy(String node) {
        return configuration.member(node) == null && planner.soundness.shardsThatNeed(node) > 0;
    }

    /** Once the node is gone, one end of a bad link may be out of the next leader's reach. */
    private Optional<String> brokenLink(NodeRecord member, CutNews news, List<NodeRecord> rest) {
        for (Links.Link link : planner.membership.links().bad()) {
            List<NodeRecord> ends = configuration.membersAmong(List.of(link.one(), link.other()));
            if (ends.size() == 2
                    && rest.containsAll(ends)
                    && ends.stream().allMatch(end -> isNeeded(end, member, news, rest))) {
                return Optional.of("the link between %s and %s is bad, and the rest would need both. Mend it first"
                        .formatted(link.one(), link.other()));
            }
        }
        return Optional.empty();
    }

    private boolean isNeeded(NodeRecord node, NodeRecord drained, CutNews news, List<NodeRecord> rest) {
        return obstacle(
                        drained,
                        news,
                        rest.stream().filter(other -> !other.equals(node)).toList())
                .isPresent();
    }

    /** Why a drain that has begun cannot end. A node that is silent is given the time to return. */
    Optional<String> obstacle(NodeRecord member, CutNews news) {
        return obstacle(member, news, rest(member))
                .or(() -> lackOfVotersToRestart(member, news))
                .or(() -> lackOfRoomForMaps(member, rest(member)));
    }

    boolean isDrained(NodeRecord member, CutNews news, String leader, List<String> wantedVoters) {
        String name = Configuration.name(member);
        if (member.getDrain() == NodeRecord.Drain.NONE
                || name.equals(leader)
                || !planner.regions.hasEmptied(member)
                || configuration.shards().stream()
                        .anyMatch(shard -> Feeders.of(shard).contains(name))) {
            return false;
        }
        if (member.getDrain() == NodeRecord.Drain.BRIEF) {
            return news.getVotersList().contains(name) || !wantedVoters.contains(name);
        }
        return configuration.hasLeft(member)
                && !planner.maps.needs(name)
                && roll.of(member)
                        .flatMap(contact -> Membership.untoldDrain(member, contact))
                        .isEmpty()
                && !news.getVotersList().contains(name)
                && !news.getLaggingVotersList().contains(name)
                && lackOfMajority(news, answering(rest(member)), rest(member).size())
                        .isEmpty()
                && (!member.getMayVote() || otherVotersCanRestart(member, news))
                && (!member.getMayKeepCopies() || otherCopiesCanCommit())
                && (!member.getCrowdedOut() || planner.stops.obstacle(news).isEmpty());
    }

    private List<NodeRecord> rest(NodeRecord member) {
        return configuration.members().stream()
                .filter(node -> !node.equals(member) && stays(node) && !node.getLeaving())
                .toList();
    }

    private static List<NodeRecord> answering(List<NodeRecord> nodes) {
        return nodes.stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                .toList();
    }

    private Optional<String> lackOfMajority(CutNews news, List<NodeRecord> rest, int staying) {
        int size = planner.census.sizeWith(staying, news.getSnapshot());
        return 2 * rest.size() > size
                ? Optional.empty()
                : Optional.of(
                        "the %d nodes that would be left are no majority of the %d that the cluster has had in the last ten minutes. Add a node first, or wait"
                                .formatted(rest.size(), size));
    }

    private Optional<String> obstacle(NodeRecord member, CutNews news, List<NodeRecord> rest) {
        return obstacle(member, news, rest, rest(member).size());
    }

    private Optional<String> obstacle(NodeRecord member, CutNews news, List<NodeRecord> rest, int staying) {
        String name = Configuration.name(member);
        int votes = member.getMayVote() || news.getVotersList().contains(name) ? Spread.LEAST_HOLDERS : 0;
        int copies = member.getMayKeepCopies() || configuration.keepers().contains(name) ? Spread.LEAST_HOLDERS : 0;
        int hosts = member.getHosts() > 0 ? 1 : 0;
        int ports = member.getApi().isEmpty() ? 0 : 1;
        return lack(rest, NodeRecord::getMayVote, votes, "two other nodes that may vote")
                .or(() -> lack(rest, NodeRecord::getMayKeepCopies, copies, "two other nodes that may keep copies"))
                .or(() -> lack(rest, node -> node.getHosts() > 0, hosts, "another node that may own regions"))
                .or(() -> lack(rest, node -> !node.getApi().isEmpty(), ports, "another node with a public port"))
                .or(() -> lackOfMajority(news, rest, staying))
                .or(() -> lackOfRoom(member, rest))
                .or(() -> lackOfPlaces(member, rest));
    }

    /** An awaited place keeps its vote and counts for commits, so the rest may be too few without it. */
    private Optional<String> lackOfPlaces(NodeRecord member, List<NodeRecord> rest) {
        return member.getMayKeepCopies()
                ? lackOfPlaces(rest, Spread.LEAST_HOLDERS, Span.KEEPING_MACHINES, Span.KEEPING_ZONES)
                : Optional.empty();
    }

    /** A node that is crowded out stops anyway, so it is better that it hands its vote over. */
    private Optional<String> lackOfVotersToRestart(NodeRecord member, CutNews news) {
        return member.getMayVote()
                        && !member.getCrowdedOut()
                        && configuration.membersAmong(news.getVotersList()).size()
                                < Consensus.neededForRestart(news.getVotersCount())
                ? lackOfPlaces(rest(member), Place.ENOUGH, Span.VOTING_MACHINES, Span.VOTING_ZONES)
                : Optional.empty();
    }

    private Optional<String> lackOfPlaces(List<NodeRecord> rest, int least, Span... spans) {
        Predicate<Span> binds = span -> span.bindsFor(
                Stream.concat(rest.stream(), configuration.places().awaited(span.place)));
        return Stream.of(spans).anyMatch(span -> binds.test(span) && span.of(rest.stream()) < least)
                ? Optional.of(
                        "the rest would depend on the absent machine or zone that status names. Bring it back, replace it or drain it first")
                : Optional.empty();
    }

    private static Optional<String> lack(List<NodeRecord> rest, Predicate<NodeRecord> role, int least, String needed) {
        long left = rest.stream().filter(role).count();
        return left < least
                ? Optional.of("it takes %s, and the cluster has %s in service. Add a node first"
                        .formatted(needed, left == 0 ? "none" : left == 1 ? "one" : "two"))
                : Optional.empty();
    }

    /** It names no map, since that belongs to a space. */
    private Optional<String> lackOfRoomForMaps(NodeRecord member, List<NodeRecord> rest) {
        return lackOfRoomForMaps(member, rest, node -> node.getHosts() > 0, "that may own regions")
                .or(() -> lackOfRoomForMaps(member, rest, node -> !node.getApi().isEmpty(), "with a public port"));
    }

    private Optional<String> lackOfRoomForMaps(
            NodeRecord member, List<NodeRecord> rest, Predicate<NodeRecord> role, String named) {
        return role.test(member)
                        && planner.maps.hasMapBeyond(
                                member, rest.stream().filter(role).toList())
                ? Optional.of(
                        "it has a road map that no other node in service %s can take, as status shows. Add a node with room for the map first"
                                .formatted(named))
                : Optional.empty();
    }

    private Optional<String> lackOfRoom(NodeRecord member, List<NodeRecord> rest) {
        if (member.getHosts() == 0 && !configuration.keepers().contains(Configuration.name(member))) {
            return Optional.empty();
        }
        return new CopyRoom(configuration, roll, rest).suffices()
                ? Optional.empty()
                : Optional.of("the other nodes have no room: its data would fill the memory of one or more of them."
                        + " Add a node or memory first, in its zone if it has one");
    }

    /** A node that is crowded out does not wait for an absent voter. */
    private boolean otherVotersCanRestart(NodeRecord member, CutNews news) {
        List<NodeRecord> present = configuration.membersAmong(news.getVotersList());
        long ready = present.stream()
                .filter(node -> stays(node) && !news.getLaggingVotersList().contains(Configuration.name(node)))
                .count();
        return ready >= Consensus.neededForRestart(news.getVotersCount())
                || (member.getCrowdedOut() && ready == present.size());
    }

    private boolean otherCopiesCanCommit() {
        return IntStream.range(0, Shards.COUNT)
                .allMatch(shard -> planner.soundness.sound(shard).stream()
                                .filter(this::stays)
                                .count()
                        >= Spread.LEAST_HOLDERS);
    }

    private boolean stays(NodeRecord node) {
        return planner.membership.drainOf(node) != NodeRecord.Drain.FULL;
    }
}
