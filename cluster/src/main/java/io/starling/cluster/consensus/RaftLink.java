package io.starling.cluster.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import io.starling.cluster.consensus.RaftCodec.Endpoint;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftPacket.Kind;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Carries the library's messages, and amends the exchanges in which its own rules fall short. */
final class RaftLink {
    /** The library follows each commit with an empty append. So soon after another, the next entry can tell of it. */
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Env env;
    private final RaftIdentity identity;
    private Claim floor;
    private final Map<String, Long> appendedNanos = new HashMap<>();
    private final Map<Endpoint, RaftPacket> withheld = new LinkedHashMap<>();

    /** No log that is older than {@code floor} gets this node's help in an election, its own included. */
    RaftLink(Env env, RaftIdentity identity, Claim floor) {
        this.env = env;
        this.identity = identity;
        this.floor = floor;
    }

    Claim floor() {
        return floor;
    }

    void lowerFloor(Claim lower) {
        if (Rosters.behind(lower, floor)) {
            floor = lower;
        }
    }

    void send(RaftNodeImpl node, RaftEndpoint target, RaftMessage message) {
        var to = (Endpoint) target;
        RaftPacket.Builder packet = RaftCodec.encode(message);
        if (belowFloor(packet.getKind(), packet.getLogTerm(), packet.getLogIndex())) {
            return;
        } else if (packet.getKind() == Kind.APPEND) {
            Long lastNanos = appendedNanos.get(to.node());
            if (packet.getFlow() == 0 && lastNanos != null && env.nanos() - lastNanos < QUIET_NANOS) {
                return;
            }
            appendedNanos.put(to.node(), env.nanos());
        } else if (packet.getKind() == Kind.REJECTED) {
            long last = node.state().log().lastLogOrSnapshotIndex();
            packet.setRetryAfterIndex(
                    last < packet.getLogIndex() - 1 ? last : node.state().commitIndex());
        } else if (packet.getKind() == Kind.SNAPSHOT && node.state().leaderState() == null) {
            return;
        }
        packet.setGroup(identity.getGroup()).setFromSeat(identity.getSeat()).setToSeat(to.id());
        env.send(
                new Address(to.node(), Address.SEQUENCER),
                Envelope.newBuilder()
                        .setConsensus(ConsensusMessage.newBuilder().setRaft(packet))
                        .build());
    }

    void receive(RaftNodeImpl node, String from, RaftPacket packet) {
        var sender = new Endpoint(from, packet.getFromSeat());
        int term = node.state().term();
        if (belowFloor(packet.getKind(), packet.getLogTerm(), packet.getLogIndex())) {
            return;
        } else if (packet.getKind() == Kind.REJECTED && packet.getTerm() == term) {
            rewind(node, sender, packet);
        } else if (packet.getKind() == Kind.PRE_VOTE && packet.getTerm() > term + 1) {
            // The library ignores this term, so the longest log could be refused for its term for ever.
            node.toFollower(packet.getTerm());
        } else if (packet.getKind() == Kind.APPENDED && packet.getTerm() == term && isEvenVoter(node, sender)) {
            awaitMajority(node, sender, packet);
        } else {
            node.handle(RaftCodec.decode(sender, packet));
        }
    }

    private static boolean isEvenVoter(RaftNodeImpl node, Endpoint sender) {
        return node.state().leaderState() != null
                && node.state().votingMemberCount() % 2 == 0
                && node.state().isVotingMember(sender);
    }

    /** The library commits with half of an even roster, so it hears of an entry only once a majority has it. */
    private void awaitMajority(RaftNodeImpl node, Endpoint sender, RaftPacket acknowledgement) {
        RaftState state = node.state();
        withheld.put(sender, acknowledgement);
        withheld.entrySet()
                .removeIf(held -> held.getValue().getTerm() != state.term() || !state.isVotingMember(held.getKey()));
        long[] lengths = state.remoteVotingMembers().stream()
                .mapToLong(voter -> withheld.containsKey(voter)
                        ? withheld.get(voter).getLogIndex()
                        : state.leaderState().getFollowerState(voter).matchIndex())
                .sorted()
                .toArray();
        long safe = Math.max(state.commitIndex(), lengths[lengths.length / 2]);
        for (Endpoint voter : List.copyOf(withheld.keySet())) {
            RaftPacket held = withheld.get(voter);
            if (held != null && held.getLogIndex() <= safe) {
                withheld.remove(voter);
                node.handle(RaftCodec.decode(voter, held));
            }
        }
    }

    /** The library steps back one entry a round trip, and never past an acknowledgement that a disk has forgotten. */
    private static void rewind(RaftNodeImpl node, Endpoint sender, RaftPacket rejection) {
        LeaderState leader = node.state().leaderState();
        FollowerState follower = leader == null ? null : leader.getFollowerStateOrNull(sender);
        if (follower != null && rejection.getLogIndex() == follower.nextIndex()) {
            follower.responseReceived(rejection.getFlow(), node.getClock().millis());
            follower.matchIndex(0);
            follower.nextIndex(rejection.getRetryAfterIndex() + 1);
            follower.resetRequestBackoff();
            node.sendAppendEntriesRequest(sender);
        }
    }

    private boolean belowFloor(Kind kind, int logTerm, long logIndex) {
        return (kind == Kind.PRE_VOTE_WANTED || kind == Kind.VOTE_WANTED) && Rosters.behind(logTerm, logIndex, floor);
    }
}
