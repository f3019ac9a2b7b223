package io.starling.cluster.consensus;

import static io.starling.model.Invariant.check;

import com.google.protobuf.ByteString;
import io.starling.cluster.consensus.Steering.Health;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftPacket.Kind;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.RosterChange;
import io.starling.cluster.wire.Seat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs Raft for one seat: keeps its term, stores what a leader sends, and applies what is committed. A roster holds
 * from the moment that it is in the log, and both an election and a commit take more than half of its voters.
 */
final class RaftMember {
    private static final int ENTRIES_PER_SNAPSHOT = 512;

    private final Env env;
    private final RaftFile file;
    private final Consensus.Machine machine;
    private final Timer alarm;
    private final Runnable announce;
    private final Seat self;
    private final RaftLink link;
    private final Election election;

    /** Exists while this seat leads. */
    private @Nullable Replication replication;

    /** Exists while the machine has been told so, which takes a commit in the leader's own term. */
    private @Nullable Steering steering;

    private long applied;

    /**
     * @param alarm whose task calls {@link #tick}
     * @param announce is run when nodes that have no seat yet, or no longer, should hear of a change
     */
    RaftMember(Env env, RaftFile file, Consensus.Machine machine, Floor floor, Timer alarm, Runnable announce) {
        this.env = env;
        this.file = file;
        this.machine = machine;
        this.alarm = alarm;
        this.announce = announce;
        self = Rosters.seat(env.self().node(), file.identity().getSeat());
        link = new RaftLink(env, file, self);
        election = new Election(link, floor, this::lead);
    }

    void start(boolean founder) {
        if (file.snapshot().getIndex() > 0) {
            restoreSnapshot();
        }
        if (founder || isAlone()) {
            election.canvassSoon();
        }
        setAlarm();
    }

    void close() {
        stepDown();
    }

    void onPacket(Seat from, RaftPacket packet) {
        if (packet.getTerm() < file.term()) {
            if (packet.getKind() != Kind.OUTDATED) {
                link.answer(from, RaftLink.packet(Kind.OUTDATED));
            }
            return;
        }
        enter(packet.getTerm());
        switch (packet.getKind()) {
            case APPEND -> onAppend(from, packet);
            case APPENDED, REJECTED -> onAnswer(from, packet);
            case CANVASS -> election.onCanvass(from, packet);
            case SUPPORT -> election.onSupport(from, packet);
            case VOTE_WANTED -> election.onVoteWanted(from, packet);
            case VOTE -> election.onVote(from, packet);
            case OUTDATED, UNRECOGNIZED -> {}
        }
        setAlarm();
    }

    void tick() {
        if (replication == null) {
            election.tick();
        } else {
            election.noteTick();
            replication.tick();
            if (replication.isCutOff()) {
                stepDown();
            }
            steer();
        }
        setAlarm();
    }

    private void setAlarm() {
        alarm.setBy(replication != null ? replication.dueNanos() : election.dueNanos());
    }

    /** Leaves older terms behind, unless a leader is heard. */
    void fence(int term) {
        if (!election.hearsLeader()) {
            enter(term);
        }
    }

    private void enter(int term) {
        if (term > file.term()) {
            file.enter(term);
            boolean led = replication != null;
            stepDown();
            if (led) {
                election.canvassSoon(); // The term may be only that of a failed candidate, whom nobody follows.
            }
        }
    }

    private void onAppend(Seat leader, RaftPacket packet) {
        check(replication == null, "Term %d has a second leader, %s.", file.term(), leader.getNode());
        if (packet.getSnapshot().getIndex() > applied) {
            file.saveSnapshot(packet.getSnapshot());
            restoreSnapshot();
        }
        long previous = packet.getLogIndex();
        long stored = previous + packet.getEntriesCount();
        boolean continues = holds(previous, packet.getLogTerm());
        var answer = RaftLink.packet(continues ? Kind.APPENDED : Kind.REJECTED).setEcho(packet.getEcho());
        if (continues) {
            for (RaftEntry entry : packet.getEntriesList()) {
                if (!holds(entry.getIndex(), entry.getTerm())) {
                    file.append(entry);
                }
            }
            answer.setLogIndex(stored);
        } else {
            answer.setLogIndex(previous > file.lastIndex() ? file.lastIndex() : applied);
        }
        link.answer(leader, answer);
        election.onLeader(leader, packet.getContact()); // Only now, since the sync was no silence of the leader's.
        if (continues) {
            applyUpTo(Math.min(packet.getCommitIndex(), stored));
            if (packet.getTakeOver()) {
                election.campaign();
            }
        }
    }

    /** Whether the log has this entry of the leader's, and so all before it. */
    private boolean holds(long index, int term) {
        boolean holds = index < file.snapshot().getIndex() || (index <= file.lastIndex() && file.termAt(index) == term);
        check(holds || index > applied, "The leader of term %d lacks the committed entry %d.", file.term(), index);
        return holds;
    }

    private void restoreSnapshot() {
        applied = file.snapshot().getIndex();
        machine.restore(file.snapshot().getImage());
    }

    private void applyUpTo(long index) {
        while (applied < index) {
            RaftEntry entry = file.entry(++applied);
            boolean ofThisTerm = entry.getTerm() == file.term();
            if (entry.hasCommand()) {
                machine.apply(entry.getCommand(), ofThisTerm);
            } else if (ofThisTerm && entry.hasChange() && replication != null) {
                env.execute(announce);
                env.execute(this::steer);
            } else if (ofThisTerm && replication != null) {
                steering = new Steering(self, file, replication, machine);
                machine.onLeading(true);
            }
        }
        if (replication == null) {
            compactIfDue();
        } else if (isSnapshotDue()) {
            // What the machine has just sent leaves when this turn ends, and the next proposal is furthest away then.
            env.execute(() -> {
                if (replication != null) {
                    compactIfDue();
                }
            });
        }
    }

    private void compactIfDue() {
        if (isSnapshotDue()) {
            file.compact(applied, machine.image());
        }
    }

    /**
     * A snapshot takes several syncs, so each seat makes its own at another time. A roster of two gets one at once: it
     * tells a {@link Survivor} after a restart that the roster was committed.
     */
    private boolean isSnapshotDue() {
        Roster roster = file.roster();
        if (roster.getVotersCount() == 2
                && roster.getIndex() > file.snapshot().getIndex()
                && roster.getIndex() <= applied) {
            return true;
        }
        int sooner = Math.floorMod(self.getId() >> 1, ENTRIES_PER_SNAPSHOT / 4);
        return applied - file.snapshot().getIndex() >= ENTRIES_PER_SNAPSHOT - sooner;
    }

    private void lead() {
        replication = new Replication(link, election, applied);
        commitIfAlone();
    }

    private void stepDown() {
        replication = null;
        election.forgetLeader();
        if (steering != null) {
            steering = null;
            machine.onLeading(false);
        }
    }

    void propose(ByteString command) {
        if (replication != null && steering != null) {
            replication.append(RaftEntry.newBuilder().setCommand(command));
            commitIfAlone();
        }
    }

    private void onAnswer(Seat from, RaftPacket answer) {
        if (replication != null) {
            replication.onAnswer(from, answer);
            commit();
        }
    }

    /** No answer will come. The machine, which may be the caller, must not be called before a later step. */
    private void commitIfAlone() {
        if (isAlone()) {
            env.execute(this::commit);
        }
    }

    private void commit() {
        if (replication != null) {
            applyUpTo(replication.advanceCommit());
        }
    }

    void steerTo(List<String> wanted) {
        if (steering != null && steering.want(wanted)) {
            env.execute(announce);
            env.execute(this::steer);
        }
    }

    void onOffer(Seat offer, long rosterIndex) {
        if (steering != null) {
            steering.onOffer(offer, rosterIndex);
            steer();
        }
    }

    private void steer() {
        if (replication == null || steering == null) {
            return;
        }
        Optional<Seat> heir = steering.heir();
        if (heir.isPresent()) {
            replication.handOver(heir.get());
            stepDown();
            return;
        }
        Optional<Roster.Builder> next = steering.next();
        if (next.isPresent()) {
            Roster.Builder roster = next.get().setIndex(file.lastIndex() + 1);
            replication.append(
                    RaftEntry.newBuilder().setChange(RosterChange.newBuilder().setRoster(roster)));
            commitIfAlone();
        }
    }

    /** Must be a step of its own, since it calls the machine. */
    void handOver(String node) {
        for (Seat voter : file.roster().getVotersList()) {
            if (replication != null && steering != null && voter.getNode().equals(node) && steering.mayInherit(voter)) {
                replication.handOver(voter);
                stepDown();
            }
        }
    }

    /** Makes this seat the only voter, in a term after this one, unless its log may lack something. */
    void goOnAlone(int afterTerm) {
        if (!election.mayStand()) {
            return;
        }
        enter(Math.max(Math.max(afterTerm, file.term()), election.spentTerm()) + 1);
        long index = file.lastIndex() + 1;
        var roster = Roster.newBuilder()
                .setIndex(index)
                .setTerm(file.term())
                .setOutlived(true)
                .addVoters(self);
        file.voteFor(self);
        file.append(RaftEntry.newBuilder()
                .setTerm(file.term())
                .setIndex(index)
                .setChange(RosterChange.newBuilder().setRoster(roster))
                .build());
        file.flush();
        election.canvassSoon();
        setAlarm();
    }

    long applied() {
        return applied;
    }

    /** The node has restarted or lost its seat, so what it once acknowledged may be gone. */
    void doubt(String node, long probe) {
        if (replication != null) {
            replication.doubt(node, probe);
        }
    }

    void lower(Floor floor) {
        election.lower(floor);
    }

    boolean leads() {
        return replication != null;
    }

    @Nullable
    String leader() {
        Seat leader = election.leader();
        return leader == null ? null : leader.getNode();
    }

    /** Whether this seat is the only voter, so that it needs nothing from a node without a seat. */
    boolean isAlone() {
        return file.roster().getVotersCount() == 1 && file.roster().getVoters(0).equals(self);
    }

    boolean wants(String node) {
        return steering != null && steering.wanted().contains(node);
    }

    /** The newest committed entry, if this seat has committed in its own term and no change of roster is under way. */
    Optional<Claim> settled() {
        return steering != null && steering.isSettled()
                ? Optional.of(file.last().toBuilder().setIndex(applied).build())
                : Optional.empty();
    }

    List<String> laggingVoters() {
        return steering == null ? List.of() : steering.lagging();
    }

    /** The seeds, members and wanted nodes that do not follow this node. */
    Set<String> outOfTouch(List<String> seeds) {
        Set<String> nodes = new TreeSet<>(seeds);
        if (steering != null) {
            nodes.addAll(steering.wanted());
        }
        for (Seat seat : Rosters.everyone(file.roster())) {
            if (replication != null && replication.health(seat) == Health.CURRENT) {
                nodes.remove(seat.getNode());
            } else {
                nodes.add(seat.getNode());
            }
        }
        nodes.remove(self.getNode());
        return nodes;
    }
}
