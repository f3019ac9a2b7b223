package io.starling.cluster.consensus;

import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.report.RaftGroupMembers;
import io.starling.cluster.consensus.RaftCodec.Endpoint;
import io.starling.cluster.consensus.Steering.Health;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.util.List;

/** What the library's internal state says of the group's seats. All but the roster is known only to a leader. */
final class Peers {
    private static final long SILENT_LIBRARY_MILLIS = 400L * RaftThread.SPEED;
    private static final int CURRENT_WITHIN_ENTRIES = 8;

    private final Seat self;
    private final RaftState state;
    private final RaftThread thread;

    Peers(Seat self, RaftState state, RaftThread thread) {
        this.self = self;
        this.state = state;
        this.thread = thread;
    }

    Roster roster() {
        RaftGroupMembers members = state.effectiveGroupMembers();
        return RaftCodec.roster(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
    }

    Health health(Seat seat) {
        if (seat.equals(self)) {
            return Health.CURRENT;
        }
        FollowerState follower = state.leaderState().getFollowerState(RaftCodec.endpoint(seat));
        if (thread.millis() - follower.responseTimestamp() > SILENT_LIBRARY_MILLIS) {
            return Health.SILENT;
        }
        return follower.matchIndex() >= Math.max(1, state.commitIndex() - CURRENT_WITHIN_ENTRIES)
                ? Health.CURRENT
                : Health.CATCHING_UP;
    }

    /** The nodes whose vote is committed and whose log is current. */
    List<String> currentVoters() {
        return roster().getVotersList().stream()
                .filter(voter -> state.committedGroupMembers().isVotingMember(RaftCodec.endpoint(voter)))
                .filter(voter -> health(voter) == Health.CURRENT)
                .map(Seat::getNode)
                .toList();
    }

    void forgetAcknowledgements(String name) {
        state.leaderState().getFollowerStates().forEach((member, follower) -> {
            if (((Endpoint) member).node().equals(name)) {
                follower.matchIndex(0);
            }
        });
    }
}
