package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Distance;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MemberMessage;
import io.starling.cluster.wire.OwnMajority;
import io.starling.cluster.wire.Poll;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells a gateway when its own links cut it off: it does not reach most members, or two copies of some shard, though the
 * leader does. It asks the other nodes' agents, so a ledger or a host that is merely late does not count. Over long
 * links their answers also back its {@link Lease}. They are no majority of a large cluster, so it asks the leader too.
 */
final class Reach {
    private static final long PING_NANOS = MILLISECONDS.toNanos(150);

    /** The leader's proof is two trips old when it arrives, which leaves little of a lease. */
    private static final long ASK_NANOS = MILLISECONDS.toNanos(50);

    /** Pings are counted, and not time, so that a pause of this node loses nobody. */
    private static final int MOST_UNANSWERED = 4;

    private final Env env;
    private final Platform platform;
    private final Map<String, Peer> peers = new TreeMap<>();
    private List<Shard> shards = List.of();
    private List<Region> regions = List.of();
    private List<Peer> witnesses = List.of();
    private Optional<Distance> distance = Optional.empty();
    private String told = "";
    private String toldOfHosts = "";
    private String leader = "";
    private boolean asking;
    private OptionalLong provedNanos = OptionalLong.empty();
    private long polledNanos;
    private boolean standsBy;

    private static final class Peer {
        /** When it last answered the leader. */
        long aliveNanos;

        int unanswered;
        long firstUnansweredNanos;
        /** When the last timed ping that it has answered was sent. */
        OptionalLong answeredNanos = OptionalLong.empty();

        Peer(long nowNanos) {
            aliveNanos = nowNanos;
        }

        boolean isAlive(long nowNanos) {
            return nowNanos - aliveNanos < Lease.TERM_NANOS;
        }

        boolean isSilent() {
            return unanswered >= MOST_UNANSWERED;
        }

        /** One that has died is out of everybody's reach, so it must have run since it fell silent here. */
        boolean isOutOfReach() {
            return isSilent() && aliveNanos - firstUnansweredNanos > PING_NANOS;
        }
    }

    Reach(Env env, Platform platform) {
        this.env = env;
        this.platform = platform;
    }

    void start() {
        env.repeat(PING_NANOS, this::tick);
    }

    void onView(View view) {
        shards = view.getShardsList();
        // The callers of a sole gateway have nowhere else to go for the rest of the map.
        regions = view.getGatewaysCount() > 1 ? view.getRegionsList() : List.of();
        standsBy = !view.getStandby().isEmpty();
    }

    void onPoll(String from, Poll poll) {
        if (poll.getWitnessAgesCount() == 0 && !standsBy) {
            return; // A gateway that was removed rejoins with the links that it had.
        }
        polledNanos = env.nanos();
        distance = poll.hasDistance() ? Optional.of(poll.getDistance()) : Optional.empty();
        leader = from;
        if (!asking) {
            askLeader();
        }
        Map<String, Long> ages = new HashMap<>(poll.getKeeperAgesMap());
        ages.putAll(poll.getWitnessAgesMap());
        peers.keySet().retainAll(ages.keySet());
        ages.forEach((node, ageNanos) -> {
            Peer peer = peers.computeIfAbsent(node, unused -> new Peer(polledNanos));
            // That a new leader has yet to hear a peer is no sign of its death, and so no excuse for its silence here.
            if (ageNanos >= 0) {
                peer.aliveNanos = polledNanos - ageNanos;
            }
        });
        witnesses = poll.getWitnessAgesMap().keySet().stream().map(this::peer).toList();
    }

    void onPing(Address from, MemberMessage ping) {
        var pong = MemberMessage.newBuilder().setPong(true);
        send(from.node(), ping.hasPingedNanos() ? pong.setPingedNanos(ping.getPingedNanos()) : pong);
    }

    void onPong(Address from, MemberMessage pong) {
        Peer peer = peers.get(from.node());
        if (from.slot() == Address.MANAGER) {
            prove(pong.getPingedNanos());
        } else if (peer != null) {
            peer.unanswered = 0;
            if (pong.hasPingedNanos()) {
                peer.answeredNanos = OptionalLong.of(pong.getPingedNanos());
                distance.ifPresent(this::proveByWitnesses);
            }
        }
    }

    private void askLeader() {
        asking = distance.isPresent();
        if (asking) {
            var ping = MemberMessage.newBuilder().setPing(true).setPingedNanos(env.nanos());
            env.send(
                    new Address(leader, Address.MANAGER),
                    Envelope.newBuilder().setMember(ping).build());
            env.schedule(ASK_NANOS, this::askLeader);
        }
    }

    private void proveByWitnesses(Distance far) {
        long now = env.nanos();
        witnesses.stream()
                .flatMapToLong(peer -> peer.answeredNanos.stream())
                .map(nanos -> now - nanos)
                .filter(ageNanos -> ageNanos >= 0) // Any other was timed by an earlier process of this name.
                .sorted()
                .skip(far.getMajority() - 1)
                .findFirst()
                .ifPresent(ageNanos -> prove(now - ageNanos));
    }

    /** Takes a time at which most members were in touch. */
    private void prove(long nanos) {
        if (distance.isPresent()
                && env.nanos() - nanos >= 0
                && (provedNanos.isEmpty() || nanos - provedNanos.getAsLong() > 0)) {
            provedNanos = OptionalLong.of(nanos);
            var own = OwnMajority.newBuilder()
                    .setNanos(nanos)
                    .setTripNanos(distance.get().getTripNanos());
            tell(Address.WRITES, Report.newBuilder().setOwnMajority(own));
            tell(Address.QUERIES, Report.newBuilder().setOwnMajority(own));
        }
    }

    private void tell(int slot, Report.Builder report) {
        env.send(
                new Address(env.self().node(), slot),
                Envelope.newBuilder().setReport(report).build());
    }

    private void tick() {
        long now = env.nanos();
        if (now - polledNanos > Lease.TERM_NANOS) {
            // Polls may be lost while the cuts get through, and then nothing excuses a peer's silence.
            peers.values().forEach(peer -> peer.aliveNanos = now);
        }
        String verdict = verdict(now);
        if (!verdict.equals(told)) {
            told = verdict;
            tell(Address.WRITES, Report.newBuilder().setCutOff(verdict));
        }
        String ofHosts = verdictOnHosts();
        if (!ofHosts.equals(toldOfHosts)) {
            toldOfHosts = ofHosts;
            tell(Address.QUERIES, Report.newBuilder().setCutOff(ofHosts));
        }
        peers.forEach((node, peer) -> {
            if (peer.unanswered == 0) {
                peer.firstUnansweredNanos = now;
            }
            peer.unanswered = Math.min(peer.unanswered + 1, MOST_UNANSWERED);
            var ping = MemberMessage.newBuilder().setPing(true);
            send(node, distance.isPresent() ? ping.setPingedNanos(now) : ping);
        });
    }

    /**
     * Where some connection has failed, the link may lose only large packets. If so, a padded message makes its own
     * connection fail too, so the padding stays until the link is mended, even if no more batches are sent.
     */
    private void send(String node, MemberMessage.Builder message) {
        if (platform.unreachable().contains(node)) {
            message.setPadding(ByteString.copyFrom(new byte[platform.packetBytes()]));
        }
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setMember(message).build());
    }

    private String verdict(long nowNanos) {
        if (peers.values().stream().noneMatch(Peer::isOutOfReach)) {
            return "";
        }
        for (Shard shard : shards) {
            List<String> alive = shard.getReplicasList().stream()
                    .filter(node -> peers.containsKey(node) && peer(node).isAlive(nowNanos))
                    .toList();
            List<String> lost =
                    alive.stream().filter(node -> peer(node).isOutOfReach()).toList();
            if (alive.size() >= 2 && alive.size() - lost.size() < 2) {
                return "The node is cut off from " + String.join(" and ", lost)
                        + ", so it reaches no majority of some shard's copies. Try another node.";
            }
        }
        return witnesses.stream().anyMatch(Peer::isOutOfReach)
                        && witnesses.stream().filter(Peer::isSilent).count() > witnesses.size() / 2
                ? "The node is cut off from most nodes of its cluster. Try another node."
                : "";
    }

    /** Unless empty, why new callers should go elsewhere, though the gateway can still take writes. */
    private String verdictOnHosts() {
        Set<String> lost = Maps.filterValues(peers, Peer::isOutOfReach).keySet();
        return hostsOfABoxAmong(lost)
                .map(hosts -> "The node is cut off from " + String.join(" and ", hosts)
                        + ", so it reaches no host of some part of the map. Try another node.")
                .orElse("");
    }

    /** The leader is told of only so many, and says of those whether they run. */
    List<String> worstFirst(List<String> unreachable) {
        return hostsOfABoxAmong(Set.copyOf(unreachable))
                .map(hosts -> Stream.concat(hosts.stream(), unreachable.stream())
                        .distinct()
                        .toList())
                .orElse(unreachable);
    }

    /** Those of some box that has no other host. */
    private Optional<List<String>> hostsOfABoxAmong(Set<String> nodes) {
        if (nodes.isEmpty()) {
            return Optional.empty();
        }
        return regions.stream()
                .filter(region -> region.getPhase() == Region.Phase.SERVING)
                .collect(groupingBy(
                        Region::getBounds,
                        LinkedHashMap::new,
                        mapping(region -> region.getOwner().getNode(), toList())))
                .values()
                .stream()
                .filter(nodes::containsAll)
                .findFirst();
    }

    private Peer peer(String node) {
        return Objects.requireNonNull(peers.get(node));
    }
}
