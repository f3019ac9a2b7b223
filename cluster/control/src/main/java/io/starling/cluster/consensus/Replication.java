package io.starling.cluster.consensus;

import io.starling.cluster.consensus.Steering.Health;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftPacket.Kind;
import io.starling.cluster.wire.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies the leader's log to the other seats, for one term. Each has one batch on its way at most, so a slow one gets
 * larger batches and no backlog. Every append tells of the commit, and none is sent only for that.
 */
final class Replication {
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int BATCH_ENTRIES = 64;
    /** A voter lags by two round trips' worth of cuts. One batch still brings an heir up to date. */
    private static final int CURRENT_WITHIN_ENTRIES = 48;

    private final Env env;
    private final RaftFile file;
    private final RaftLink link;
    private final Election election;
    private final long startNanos;
    private final long firstIndex;
    private List<Follower> followers = List.of();
    private long committed;
    private long heartbeatNanos;
    private long attempts;

    /** Appends the entry that opens the term. */
    Replication(RaftLink link, Election election, long committed) {
        this.env = link.env();
        this.file = link.file();
        this.link = link;
        this.election = election;
        this.committed = committed;
        startNanos = env.nanos();
        firstIndex = file.lastIndex() + 1;
        followRoster();
        append(RaftEntry.newBuilder());
    }

    /** The entry is on this seat's disk on return. */
    void append(RaftEntry.Builder entry) {
        file.append(entry.setTerm(file.term()).setIndex(file.lastIndex() + 1).build());
        if (entry.hasChange()) {
            // A sole voter that sent a promotion and then forgot it would think itself rolled back.
            file.flush();
            followRoster();
        }
        sendToAll();
        file.flush();
    }

    /** When {@link #tick} must run next. */
    long dueNanos() {
        return heartbeatNanos;
    }

    void tick() {
        if (env.nanos() - heartbeatNanos >= 0) {
            sendToAll();
        }
    }

    void onAnswer(Seat from, RaftPacket answer) {
        Follower follower = find(from);
        if (follower == null) {
            return;
        }
        follower.heardNanos = env.nanos();
        if (answer.getEcho() != follower.attempt) {
            return;
        } else if (answer.getKind() == Kind.REJECTED) {
            forgetAcknowledgements(follower);
            follower.sent = answer.getLogIndex();
            follower.waiting = false;
        } else {
            follower.stored = Math.max(follower.stored, answer.getLogIndex());
            follower.sent = Math.max(follower.sent, follower.stored);
            follower.waiting = follower.stored < follower.sent;
        }
        if (!follower.waiting && follower.sent < lastIndexFor(follower)) {
            send(follower, false);
        }
    }

    long committed() {
        return committed;
    }

    /** Returns the last committed entry. One of an earlier term is committed only by a later one of this term. */
    long advanceCommit() {
        List<Seat> voters = file.roster().getVotersList();
        long[] stored = new long[voters.size()];
        for (int i = 0; i < stored.length; i++) {
            Follower follower = find(voters.get(i));
            stored[i] = follower == null ? file.lastIndex() : follower.stored;
        }
        long index = reachedByMajority(stored);
        if (index >= firstIndex && index > committed) {
            committed = index;
        }
        return committed;
    }

    /** Sends the heir the rest of the log, and tells it to campaign at once. This seat must then stop leading. */
    void handOver(Seat heir) {
        Follower follower = find(heir);
        if (follower != null) {
            send(follower, true);
        }
    }

    /**
     * Forgets what the node has acknowledged, but only once for each restart: a voter goes on probing beside Raft.
     *
     * @param probe the restarted process's number, or 0 for a node that has lost its seat
     */
    void doubt(String node, long probe) {
        for (Follower follower : followers) {
            if (follower.seat.getNode().equals(node) && (probe == 0 || probe != follower.probe)) {
                follower.probe = probe;
                forgetAcknowledgements(follower);
            }
        }
    }

    Health health(Seat seat) {
        Follower follower = find(seat);
        if (follower == null) {
            return Health.CURRENT;
        } else if (env.nanos() - follower.heardNanos > patienceNanos()) {
            return Health.SILENT;
        }
        return follower.stored >= Math.max(follower.owed, committed - CURRENT_WITHIN_ENTRIES)
                ? Health.CURRENT
                : Health.CATCHING_UP;
    }

    boolean hasStored(Seat seat, long index) {
        Follower follower = find(seat);
        return follower == null || follower.stored >= index;
    }

    /** Whether the majority has been silent for long. The others do not wait for this to elect a successor. */
    boolean isCutOff() {
        return election.silenceNanos() > patienceNanos();
    }

    private long patienceNanos() {
        return 4 * election.timeoutNanos();
    }

    private void sendToAll() {
        heartbeatNanos = env.nanos() + HEARTBEAT_NANOS;
        election.onLeader(link.self(), contact());
        for (Follower follower : followers) {
            send(follower, false);
        }
    }

    /** While a batch is on its way, this sends no entries. The answer then shows whether the batch was lost. */
    private void send(Follower follower, boolean takeOver) {
        RaftPacket.Builder packet = RaftLink.packet(Kind.APPEND)
                .setEcho(follower.attempt)
                .setCommitIndex(committed)
                .setContact(contact())
                .setTakeOver(takeOver);
        long previous = Math.max(follower.sent, file.snapshot().getIndex());
        packet.setLogIndex(previous).setLogTerm(file.termAt(previous));
        if (!follower.waiting || takeOver) {
            if (previous > follower.sent) {
                packet.setSnapshot(file.snapshot());
            }
            long last = Math.max(previous, Math.min(lastIndexFor(follower), previous + BATCH_ENTRIES));
            for (long index = previous + 1; index <= last; index++) {
                packet.addEntries(file.entry(index));
            }
            follower.waiting = last > follower.sent;
            follower.sent = last;
        }
        link.ask(follower.seat, packet);
    }

    /**
     * A learner gets only committed entries. It cannot stand, yet an earlier leader may count it as a voter. With a log
     * that no voter's matches, it would refuse them all.
     */
    private long lastIndexFor(Follower follower) {
        return file.roster().getLearnersList().contains(follower.seat) ? committed : file.lastIndex();
    }

    /** When a majority was last heard, counted from the start of the term. */
    private long contact() {
        List<Seat> voters = file.roster().getVotersList();
        long[] heard = new long[voters.size()];
        for (int i = 0; i < heard.length; i++) {
            Follower follower = find(voters.get(i));
            heard[i] = (follower == null ? env.nanos() : follower.heardNanos) - startNanos;
        }
        return reachedByMajority(heard);
    }

    private static long reachedByMajority(long[] values) {
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }

    private void forgetAcknowledgements(Follower follower) {
        follower.attempt = ++attempts;
        follower.stored = 0;
        follower.owed = Math.max(firstIndex, committed);
    }

    private void followRoster() {
        List<Follower> next = new ArrayList<>();
        for (Seat seat : Rosters.everyone(file.roster())) {
            Follower follower = find(seat);
            if (follower != null) {
                next.add(follower);
            } else if (!seat.equals(link.self())) {
                follower = new Follower(seat, Math.max(firstIndex - 1, committed), env.nanos());
                forgetAcknowledgements(follower);
                next.add(follower);
            }
        }
        followers = next;
    }

    /** Null for the leader's own seat, and for one that the roster lacks. */
    private @Nullable Follower find(Seat seat) {
        for (Follower follower : followers) {
            if (follower.seat.getId() == seat.getId() && follower.seat.getNode().equals(seat.getNode())) {
                return follower;
            }
        }
        return null;
    }

    private static final class Follower {
        final Seat seat;

        /** Changes when its acknowledgements are forgotten, so that answers to earlier appends do not count. */
        long attempt;

        /** The last entry that it has acknowledged. */
        long stored;

        /** It is not current before it has stored this entry, which it may have acknowledged and lost. */
        long owed;

        long sent;
        boolean waiting;
        long heardNanos;
        long probe;

        Follower(Seat seat, long sent, long nowNanos) {
            this.seat = seat;
            this.sent = sent;
            this.heardNanos = nowNanos;
        }
    }
}
