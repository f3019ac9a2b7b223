package io.starling.cluster.manager.members;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the links that keep failing although the nodes at both ends run. It goes by connections, never by lateness. */
public final class Links {
    /** Its ends are in the order of their names. */
    public record Link(String one, String other) {
        public static Link between(String one, String other) {
            return one.compareTo(other) < 0 ? new Link(one, other) : new Link(other, one);
        }
    }

    private static final Comparator<Link> ORDER =
            Comparator.comparing(Link::one).thenComparing(Link::other);

    private final Configuration configuration;
    private final String leader;
    private final Map<String, List<String>> badPeers = new HashMap<>();
    private Map<Link, Long> failingSinceNanos = Map.of();
    private List<Link> bad = List.of();

    Links(Configuration configuration, String leader) {
        this.configuration = configuration;
        this.leader = leader;
    }

    public List<Link> bad() {
        return bad;
    }

    /** Whether the node's bad links are its own doing: it has twice as many as any node at their other ends. */
    public boolean isCutOff(String node) {
        List<String> peers = peersOf(node);
        return !peers.isEmpty()
                && peers.stream().allMatch(peer -> 2 * peersOf(peer).size() <= peers.size());
    }

    public boolean hasBad(String node) {
        return !peersOf(node).isEmpty();
    }

    boolean isBad(String one, String other) {
        return peersOf(one).contains(other);
    }

    /** @param patienceNanos is longer than a node remembers a failure, so that no restart or passing fault counts */
    void survey(List<Contact> answering, long patienceNanos, long nowNanos) {
        Map<Link, Long> failing = new TreeMap<>(ORDER);
        for (Contact contact : answering) {
            String node = Configuration.name(contact.node());
            for (String peer : contact.beat().getUnreachableList()) {
                if (isAnswering(node) && isAnswering(peer)) {
                    failing.put(Link.between(node, peer), nowNanos);
                }
            }
            for (String seeker : contact.beat().getSeekersList()) {
                if (!isAnswering(seeker) && !seeker.equals(leader)) {
                    failing.put(Link.between(leader, seeker), nowNanos);
                }
            }
        }
        failing.replaceAll(failingSinceNanos::getOrDefault);
        failingSinceNanos = failing;
        bad = failing.entrySet().stream()
                .filter(link -> nowNanos - link.getValue() > patienceNanos)
                .map(Map.Entry::getKey)
                .toList();
        badPeers.clear();
        for (Link link : bad) {
            if (isAnswering(link.one) && isAnswering(link.other)) {
                badPeers.computeIfAbsent(link.one, node -> new ArrayList<>()).add(link.other);
                badPeers.computeIfAbsent(link.other, node -> new ArrayList<>()).add(link.one);
            }
        }
    }

    private List<String> peersOf(String node) {
        return badPeers.getOrDefault(node, List.of());
    }

    private boolean isAnswering(String node) {
        NodeRecord member = configuration.member(node);
        return member != null && member.getHealth() != NodeRecord.Health.SILENT;
    }
}
