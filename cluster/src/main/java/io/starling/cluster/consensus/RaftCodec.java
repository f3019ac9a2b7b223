package io.starling.cluster.consensus;

import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftPacket.Kind;
import io.starling.cluster.wire.RaftSnapshot;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.RosterChange;
import io.starling.cluster.wire.Seat;
import java.util.Collection;
import java.util.List;

/** Converts between MicroRaft's objects and our messages. A snapshot is always one chunk, sent by the leader. */
final class RaftCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
    static final String GROUP = "sequencer";

    /** The operation of a leader's first entry. */
    static final Object NEW_TERM = "new term";

    /** A {@link Seat}, as the library sees it. */
    record Endpoint(String node, long id) implements RaftEndpoint {
        @Override
        public Object getId() {
            return node;
        }
    }

    private RaftCodec() {}

    static Endpoint endpoint(Seat seat) {
        return new Endpoint(seat.getNode(), seat.getId());
    }

    static Seat seat(RaftEndpoint endpoint) {
        return Rosters.seat(((Endpoint) endpoint).node(), ((Endpoint) endpoint).id());
    }

    static Roster roster(long index, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        var roster = Roster.newBuilder().setIndex(index);
        for (RaftEndpoint member : members) {
            if (voters.contains(member)) {
                roster.addVoters(seat(member));
            } else {
                roster.addLearners(seat(member));
            }
        }
        return roster.build();
    }

    private static Roster roster(RaftGroupMembersView view) {
        return roster(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
    }

    static RaftGroupMembersView view(Roster roster) {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(roster.getIndex())
                .setMembers(endpoints(Rosters.everyone(roster)))
                .setVotingMembers(endpoints(roster.getVotersList()))
                .build();
    }

    private static List<RaftEndpoint> endpoints(List<Seat> seats) {
        return seats.stream().<RaftEndpoint>map(RaftCodec::endpoint).toList();
    }

    static MembershipChangeMode mode(RosterChange.Mode mode) {
        return switch (mode) {
            case ADD_LEARNER -> MembershipChangeMode.ADD_LEARNER;
            case PROMOTE -> MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
            case REMOVE -> MembershipChangeMode.REMOVE_MEMBER;
            case UNRECOGNIZED -> throw new IllegalArgumentException("A roster change is of an unknown kind");
        };
    }

    static RaftEntry encode(LogEntry entry) {
        var encoded = RaftEntry.newBuilder().setTerm(entry.getTerm()).setIndex(entry.getIndex());
        if (entry.getOperation() instanceof ByteString command) {
            encoded.setCommand(command);
        } else if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            encoded.getChangeBuilder()
                    .setSeat(seat(change.getEndpoint()))
                    .setRoster(roster(entry.getIndex(), change.getMembers(), change.getVotingMembers()))
                    .setMode(
                            switch (change.getMode()) {
                                case ADD_LEARNER -> RosterChange.Mode.ADD_LEARNER;
                                case ADD_OR_PROMOTE_TO_FOLLOWER -> RosterChange.Mode.PROMOTE;
                                case REMOVE_MEMBER -> RosterChange.Mode.REMOVE;
                            });
        }
        return encoded.build();
    }

    static LogEntry decode(RaftEntry entry) {
        Object operation = entry.hasCommand() ? entry.getCommand() : NEW_TERM;
        if (entry.hasChange()) {
            RaftGroupMembersView view = view(entry.getChange().getRoster());
            operation = MODELS.createUpdateRaftGroupMembersOpBuilder()
                    .setMode(mode(entry.getChange().getMode()))
                    .setEndpoint(endpoint(entry.getChange().getSeat()))
                    .setMembers(view.getMembers())
                    .setVotingMembers(view.getVotingMembers())
                    .build();
        }
        return MODELS.createLogEntryBuilder()
                .setTerm(entry.getTerm())
                .setIndex(entry.getIndex())
                .setOperation(operation)
                .build();
    }

    static RaftSnapshot encode(SnapshotChunk chunk) {
        return RaftSnapshot.newBuilder()
                .setTerm(chunk.getTerm())
                .setIndex(chunk.getIndex())
                .setRoster(roster(chunk.getGroupMembersView()))
                .setImage((ByteString) chunk.getOperation())
                .build();
    }

    static SnapshotChunk decode(RaftSnapshot snapshot) {
        return MODELS.createSnapshotChunkBuilder()
                .setTerm(snapshot.getTerm())
                .setIndex(snapshot.getIndex())
                .setGroupMembersView(view(snapshot.getRoster()))
                .setOperation(snapshot.getImage())
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .build();
    }

    /** Leaves the group and the seats unset. */
    static RaftPacket.Builder encode(RaftMessage message) {
        var packet = RaftPacket.newBuilder().setTerm(message.getTerm());
        if (message instanceof AppendEntriesRequest m) {
            m.getLogEntries().forEach(entry -> packet.addEntries(encode(entry)));
            return packet.setKind(Kind.APPEND)
                    .setLogTerm(m.getPreviousLogTerm())
                    .setLogIndex(m.getPreviousLogIndex())
                    .setCommitIndex(m.getCommitIndex())
                    .setFlow(m.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesSuccessResponse m) {
            return packet.setKind(Kind.APPENDED)
                    .setLogIndex(m.getLastLogIndex())
                    .setFlow(m.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesFailureResponse m) {
            return packet.setKind(Kind.REJECTED)
                    .setLogIndex(m.getExpectedNextIndex())
                    .setFlow(m.getFlowControlSequenceNumber());
        } else if (message instanceof InstallSnapshotRequest m) {
            packet.getSnapshotBuilder()
                    .setTerm(m.getSnapshotTerm())
                    .setIndex(m.getSnapshotIndex())
                    .setRoster(roster(m.getGroupMembersView()));
            if (m.getSnapshotChunk() != null) {
                packet.setSnapshot(encode(m.getSnapshotChunk()));
            }
            return packet.setKind(Kind.SNAPSHOT).setFlow(m.getFlowControlSequenceNumber());
        } else if (message instanceof InstallSnapshotResponse m) {
            return packet.setKind(Kind.SNAPSHOT_WANTED)
                    .setLogIndex(m.getSnapshotIndex())
                    .setFlow(m.getFlowControlSequenceNumber());
        } else if (message instanceof PreVoteRequest m) {
            return packet.setKind(Kind.PRE_VOTE_WANTED)
                    .setLogTerm(m.getLastLogTerm())
                    .setLogIndex(m.getLastLogIndex());
        } else if (message instanceof PreVoteResponse m) {
            return packet.setKind(Kind.PRE_VOTE).setGranted(m.isGranted());
        } else if (message instanceof VoteRequest m) {
            return packet.setKind(Kind.VOTE_WANTED)
                    .setLogTerm(m.getLastLogTerm())
                    .setLogIndex(m.getLastLogIndex())
                    .setSticky(m.isSticky());
        } else if (message instanceof VoteResponse m) {
            return packet.setKind(Kind.VOTE).setGranted(m.isGranted());
        }
        var m = (TriggerLeaderElectionRequest) message;
        return packet.setKind(Kind.TAKE_OVER).setLogTerm(m.getLastLogTerm()).setLogIndex(m.getLastLogIndex());
    }

    static RaftMessage decode(Endpoint sender, RaftPacket packet) {
        RaftMessage.RaftMessageBuilder<?> message = switch (packet.getKind()) {
            case APPEND ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setPreviousLogTerm(packet.getLogTerm())
                        .setPreviousLogIndex(packet.getLogIndex())
                        .setCommitIndex(packet.getCommitIndex())
                        .setLogEntries(packet.getEntriesList().stream()
                                .map(RaftCodec::decode)
                                .toList())
                        .setFlowControlSequenceNumber(packet.getFlow());
            case APPENDED ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setLastLogIndex(packet.getLogIndex())
                        .setFlowControlSequenceNumber(packet.getFlow());
            case REJECTED ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setExpectedNextIndex(packet.getLogIndex())
                        .setFlowControlSequenceNumber(packet.getFlow());
            case SNAPSHOT -> decodeSnapshot(sender, packet);
            case SNAPSHOT_WANTED ->
                MODELS.createInstallSnapshotResponseBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setSnapshotIndex(packet.getLogIndex())
                        .setFlowControlSequenceNumber(packet.getFlow());
            case PRE_VOTE_WANTED ->
                MODELS.createPreVoteRequestBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setLastLogTerm(packet.getLogTerm())
                        .setLastLogIndex(packet.getLogIndex());
            case PRE_VOTE ->
                MODELS.createPreVoteResponseBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setGranted(packet.getGranted());
            case VOTE_WANTED ->
                MODELS.createVoteRequestBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setLastLogTerm(packet.getLogTerm())
                        .setLastLogIndex(packet.getLogIndex())
                        .setSticky(packet.getSticky());
            case VOTE ->
                MODELS.createVoteResponseBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setGranted(packet.getGranted());
            case TAKE_OVER ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setSender(sender)
                        .setTerm(packet.getTerm())
                        .setLastLogTerm(packet.getLogTerm())
                        .setLastLogIndex(packet.getLogIndex());
            case UNRECOGNIZED -> throw new IllegalArgumentException("A Raft message is of an unknown kind");
        };
        return message.build();
    }

    private static InstallSnapshotRequest.InstallSnapshotRequestBuilder decodeSnapshot(
            Endpoint sender, RaftPacket packet) {
        RaftSnapshot snapshot = packet.getSnapshot();
        return MODELS.createInstallSnapshotRequestBuilder()
                .setSender(sender)
                .setSenderLeader(true)
                .setTerm(packet.getTerm())
                .setSnapshotTerm(snapshot.getTerm())
                .setSnapshotIndex(snapshot.getIndex())
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(snapshot.hasImage() ? decode(snapshot) : null)
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(view(snapshot.getRoster()))
                .setFlowControlSequenceNumber(packet.getFlow());
    }
}
