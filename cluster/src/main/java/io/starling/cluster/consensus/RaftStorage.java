package io.starling.cluster.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.starling.cluster.wire.RaftVote;
import io.starling.cluster.wire.Seat;
import java.util.List;

/** Presents a {@link RaftFile} to the library. */
final class RaftStorage implements RaftStore {
    private final RaftFile file;
    private final RaftThread thread;

    RaftStorage(RaftFile file, RaftThread thread) {
        this.file = file;
        this.thread = thread;
    }

    RestoredRaftState restore(Seat self) {
        SnapshotEntry snapshot = null;
        if (file.snapshot().getIndex() > 0) {
            SnapshotChunk chunk = RaftCodec.decode(file.snapshot());
            snapshot = RaftCodec.MODELS
                    .createSnapshotEntryBuilder()
                    .setTerm(chunk.getTerm())
                    .setIndex(chunk.getIndex())
                    .setGroupMembersView(chunk.getGroupMembersView())
                    .setSnapshotChunks(List.of(chunk))
                    .build();
        }
        RaftVote vote = file.vote();
        return new RestoredRaftState(
                RaftCodec.MODELS
                        .createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(RaftCodec.endpoint(self))
                        .setVoting(file.firstRoster().getVotersList().contains(self))
                        .build(),
                RaftCodec.view(file.identity().getFounders()),
                RaftCodec.MODELS
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(vote.getTerm())
                        .setVotedFor(vote.hasVotedFor() ? RaftCodec.endpoint(vote.getVotedFor()) : null)
                        .build(),
                snapshot,
                file.entries().stream().map(RaftCodec::decode).toList());
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        // The seat is in the file's identity, and whether it votes follows from the log.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView founders) {
        // They are in the file's identity.
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        var vote = RaftVote.newBuilder().setTerm(state.getTerm());
        if (state.getVotedFor() != null) {
            vote.setVotedFor(RaftCodec.seat(state.getVotedFor()));
        }
        thread.guard(() -> file.saveVote(vote.build()));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        thread.guard(() -> entries.forEach(entry -> file.append(RaftCodec.encode(entry))));
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        thread.guard(() -> file.saveSnapshot(RaftCodec.encode(chunk)));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        thread.guard(() -> file.truncateFrom(index));
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // Saving the snapshot has dropped them.
    }

    @Override
    public void deleteSnapshotChunks(long index, int count) {
        // This is for partial snapshots, and one chunk is always whole.
    }

    @Override
    public void flush() {
        thread.guard(file::flush);
    }
}
