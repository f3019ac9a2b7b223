package io.starling.cluster.consensus;

import static io.starling.model.Invariant.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.env.Disk;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.RaftRecord;
import io.starling.cluster.wire.RaftSnapshot;
import io.starling.cluster.wire.RaftVote;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that a node remembers of the group, in memory and in one file. Each flush appends one record and syncs once. A
 * snapshot or a new identity replaces the file.
 */
final class RaftFile {
    private static final int FORMAT = 1;
    private static final String NAME = "raft";
    private static final String DRAFT_NAME = "raft.new";
    /** Outlives damage to the record that names the witness. */
    private static final String FORKED_NAME = "forked";

    private static final String REMEDY =
            "Empty this node's data folder to let it rejoin its cluster, or restore a backup if it is the only node.";

    private final Disk disk;
    private final List<RaftEntry> entries = new ArrayList<>();
    private final RaftRecord.Builder unflushed = RaftRecord.newBuilder();
    private RaftIdentity identity = RaftIdentity.getDefaultInstance();
    private RaftSnapshot snapshot = RaftSnapshot.getDefaultInstance();
    private RaftVote vote = RaftVote.getDefaultInstance();
    private Roster roster = Roster.getDefaultInstance();
    private Disk.@Nullable File file;
    private long end;

    RaftFile(Disk disk) {
        this(disk, disk.list().contains(NAME) ? disk.open(NAME) : null);
        if (isUnreadable() && disk.list().contains(FORKED_NAME)) {
            checkReadable();
        } else if (file != null && !isUnreadable()) {
            file.truncate(end);
            file.sync();
        }
    }

    private RaftFile(Disk disk, Disk.@Nullable File existing) {
        this.disk = disk;
        file = existing;
        if (existing != null) {
            load(existing);
        }
    }

    /** The newest roster of a node that has a seat, and else an empty one. It only reads. */
    static Roster rosterOn(Disk disk) {
        if (!disk.list().contains(NAME)) {
            return Roster.getDefaultInstance();
        }
        try (Disk.File existing = disk.open(NAME)) {
            var read = new RaftFile(disk, existing);
            read.checkReadable();
            return read.identity.getSeat() == 0 ? Roster.getDefaultInstance() : read.roster;
        }
    }

    private void load(Disk.File existing) {
        var reader = new Records.Reader(existing, 0);
        for (ByteBuffer payload = reader.next(); payload != null; payload = reader.next()) {
            try {
                apply(RaftRecord.parseFrom(payload));
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("The sequencer's log is corrupt: a record is unreadable. " + REMEDY, e);
            }
        }
        end = reader.offset();
        if (isUnreadable()) {
            return;
        }
        check(
                identity.getFormat() == FORMAT,
                "The sequencer's log has format %d, and this version reads format %d. Run the version that wrote it.",
                identity.getFormat(),
                FORMAT);
        checkNotForked();
        // A log that ends early is a rolled-back disk, which other voters outweigh. A sole voter has none to do so.
        check(
                !(reader.torn() && roster.getVotersCount() == 1 && recordFollows(existing, end)),
                "The sequencer's log is corrupt at byte %d, and no other voter has a copy. %s",
                end,
                REMEDY);
    }

    /** Whether the first record is damaged. Nothing is then remembered, and the file stays until {@link #become}. */
    boolean isUnreadable() {
        return file != null && end == 0;
    }

    void checkReadable() {
        check(!isUnreadable(), "The sequencer's log is corrupt in its first record. %s", REMEDY);
    }

    /** A power cut can tear only the last record, since each is synced before the next is written. */
    private static boolean recordFollows(Disk.File damaged, long damageOffset) {
        for (long offset = damageOffset + 1, size = damaged.size(); offset < size; offset++) {
            if (new Records.Reader(damaged, offset).next() != null) {
                return true;
            }
        }
        return false;
    }

    private void apply(RaftRecord record) {
        if (record.hasIdentity()) {
            identity = record.getIdentity();
            snapshot = record.getSnapshot();
            vote = RaftVote.getDefaultInstance();
            entries.clear();
            roster = rosterAt(lastIndex());
        }
        if (record.hasVote()) {
            vote = record.getVote();
        }
        if (record.getTruncateFrom() != 0) {
            truncateFrom(record.getTruncateFrom());
        }
        record.getEntriesList().forEach(this::add);
    }

    private void truncateFrom(long index) {
        entries.removeIf(entry -> entry.getIndex() >= index);
        roster = rosterAt(lastIndex());
    }

    private void add(RaftEntry entry) {
        check(
                entry.getIndex() == lastIndex() + 1,
                "The sequencer's log is corrupt: entry %d follows entry %d. %s",
                entry.getIndex(),
                lastIndex(),
                REMEDY);
        entries.add(entry);
        if (entry.hasChange()) {
            roster = entry.getChange().getRoster();
        }
    }

    RaftIdentity identity() {
        return identity;
    }

    int term() {
        return vote.getTerm();
    }

    boolean mayVoteFor(Seat seat) {
        return !vote.hasVotedFor() || vote.getVotedFor().equals(seat);
    }

    /** Has index 0 if there is none. */
    RaftSnapshot snapshot() {
        return snapshot;
    }

    /** One of the entries after the snapshot. */
    RaftEntry entry(long index) {
        return entries.get((int) (index - snapshot.getIndex() - 1));
    }

    /** The term of the snapshot's last entry, or of a later one. */
    int termAt(long index) {
        return index == snapshot.getIndex() ? snapshot.getTerm() : entry(index).getTerm();
    }

    long lastIndex() {
        return snapshot.getIndex() + entries.size();
    }

    int lastTerm() {
        return termAt(lastIndex());
    }

    /** The newest roster in the log, committed or not. */
    Roster roster() {
        return roster;
    }

    Roster rosterAt(long index) {
        for (long earlier = index; earlier > snapshot.getIndex(); earlier--) {
            if (entry(earlier).hasChange()) {
                return entry(earlier).getChange().getRoster();
            }
        }
        return snapshot.getIndex() > 0 ? snapshot.getRoster() : identity.getFounders();
    }

    Claim last() {
        return Claim.newBuilder()
                .setTerm(lastTerm())
                .setIndex(lastIndex())
                .setRoster(roster)
                .build();
    }

    /** Starts afresh with an empty log, durably. */
    void become(RaftIdentity.Builder next) {
        replace(RaftRecord.newBuilder().setIdentity(next.setFormat(FORMAT)).build());
    }

    /** Stops the node, now and at each later start: all of its data may be from a history that its cluster lacks. */
    void condemn(String witness) {
        disk.open(FORKED_NAME).close();
        become(identity.toBuilder().setForkWitness(witness));
        checkNotForked();
    }

    private void checkNotForked() {
        check(
                identity.getForkWitness().isEmpty(),
                "This node's disk was rolled back to when it was the only voter, and it has led alone from there, while"
                        + " %s belongs to the cluster as it had grown. What this node acknowledged since is not in that"
                        + " cluster. Empty its data folder, and give it that cluster's nodes as seeds.",
                identity.getForkWitness());
    }

    /** Moves to a later term. Like a vote and an entry, that is durable only after the next {@link #flush}. */
    void enter(int term) {
        vote = RaftVote.newBuilder().setTerm(term).build();
        unflushed.setVote(vote);
    }

    void voteFor(Seat seat) {
        vote = vote.toBuilder().setVotedFor(seat).build();
        unflushed.setVote(vote);
    }

    /** Replaces any entries from its index on, which only the first entry after a flush may do. */
    void append(RaftEntry entry) {
        if (entry.getIndex() <= lastIndex()) {
            truncateFrom(entry.getIndex());
            unflushed.setTruncateFrom(entry.getIndex());
        }
        add(entry);
        unflushed.addEntries(entry);
    }

    /** Replaces the entries up to this one by the state that they led to. */
    void compact(long index, ByteString image) {
        saveSnapshot(RaftSnapshot.newBuilder()
                .setTerm(termAt(index))
                .setIndex(index)
                .setRoster(rosterAt(index))
                .setImage(image)
                .build());
    }

    /** Is durable on return. Later entries stay only if they continue the snapshot's own history. */
    void saveSnapshot(RaftSnapshot next) {
        var record =
                RaftRecord.newBuilder().setIdentity(identity).setSnapshot(next).setVote(vote);
        boolean continues = false;
        for (RaftEntry entry : entries) {
            if (continues) {
                record.addEntries(entry);
            }
            continues |= entry.getIndex() == next.getIndex() && entry.getTerm() == next.getTerm();
        }
        replace(record.build());
    }

    void flush() {
        if (unflushed.hasVote() || unflushed.getEntriesCount() > 0) {
            Disk.File open = Objects.requireNonNull(file);
            end = Records.append(open, end, ByteBuffer.wrap(unflushed.build().toByteArray()));
            open.sync();
            unflushed.clear();
        }
    }

    void close() {
        if (file != null) {
            file.close();
        }
    }

    private void replace(RaftRecord first) {
        try (Disk.File draft = disk.open(DRAFT_NAME)) {
            draft.truncate(0);
            end = Records.append(draft, 0, ByteBuffer.wrap(first.toByteArray()));
            draft.sync();
        }
        close();
        disk.rename(DRAFT_NAME, NAME);
        file = disk.open(NAME);
        unflushed.clear();
        apply(first);
    }
}
