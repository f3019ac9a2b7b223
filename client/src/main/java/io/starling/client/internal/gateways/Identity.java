package io.starling.client.internal.gateways;

import io.starling.client.internal.transport.Addresses;
import io.starling.client.internal.transport.Loop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one cluster that a client uses in its life, since another may run at a lost node's address. It is the one whose id
 * was given, or else the one that half of the given servers name at the start, where no address may disagree. The only
 * one that is up may be the stranger's.
 */
final class Identity {
    /** No node is of this cluster, so a call that names it has no effect. */
    static final String UNSETTLED = "unsettled";

    /** How long the first answer waits for the other addresses, which may be down. */
    private static final long GRACE_NANOS = 500 * Loop.MILLI;

    private final Loop loop;
    private @Nullable String pinned;
    private boolean certain;
    private boolean allTried;
    private long firstAnswerNanos;
    private boolean answered;
    private @Nullable String conflict;
    private volatile @Nullable String doubt;

    Identity(Loop loop, @Nullable String given) {
        this.loop = loop;
        this.pinned = given;
        this.certain = given != null;
    }

    /** Takes the given servers, and their addresses. */
    void review(List<Gateway> given, List<Server> servers) {
        if (certain) {
            return;
        }
        Map<String, String> named = new TreeMap<>();
        given.stream().filter(each -> each.cluster != null).forEach(each -> named.put(each.address, each.cluster));
        allTried = servers.stream().allMatch(server -> server.lookedUp)
                && given.stream().allMatch(each -> each.probed || named.containsKey(each.address));
        firstAnswerNanos = answered ? firstAnswerNanos : loop.now();
        answered = !named.isEmpty();
        if (!answered) {
            return;
        }
        String cluster = pinned != null ? pinned : named.values().iterator().next();
        if (!named.values().stream().allMatch(cluster::equals)) {
            conflict =
                    "The servers are of different clusters: " + named + ". Give only those of one, or the id of yours";
            return;
        }
        conflict = null;
        allTried |= loop.awakeNanosSince(firstAnswerNanos) >= GRACE_NANOS;
        long speakers = servers.stream()
                .filter(server -> hasSpoken(server, named.keySet()))
                .count();
        if (pinned != null || (allTried && 2 * speakers >= servers.size())) {
            pinned = cluster;
            certain = named.size() > 1 || (servers.size() == 1 && given.size() == 1);
        }
        doubt = pinned != null
                ? null
                : "Only " + named
                        + " answered, which may be another cluster. Give the id of yours, or only servers that run";
    }

    /** It takes half of its IPv4 or of its IPv6 addresses, since it may listen on one kind. */
    private static boolean hasSpoken(Server server, Set<String> speakers) {
        return server.addresses.stream()
                .collect(Collectors.partitioningBy(
                        address -> Addresses.dialed(address).startsWith("[")))
                .values()
                .stream()
                .anyMatch(kind -> !kind.isEmpty()
                        && 2 * kind.stream().filter(speakers::contains).count() >= kind.size());
    }

    /** Why the cluster that has answered is not used, or null. Any thread may ask. */
    @Nullable
    String doubt() {
        return doubt;
    }

    /** The cluster that calls must name. */
    String meant() {
        return pinned != null && conflict == null ? pinned : UNSETTLED;
    }

    boolean isSettled() {
        return !meant().equals(UNSETTLED);
    }

    /** Whether a little more waiting would tell nothing new. */
    boolean isSurveyed() {
        return pinned != null || conflict != null || allTried;
    }

    /** Until then the addresses that have been silent must be asked on. */
    boolean isCertain() {
        return certain;
    }

    /** Why no cluster can be chosen, or null. */
    @Nullable
    String conflict() {
        return conflict;
    }
}
