package io.starling.cluster.consensus;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.KnownVoters;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftSnapshot;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's place in the Raft group, which is one of five {@link State}s, and passes each event to it.
 *
 * <pre>
 * From        To          When
 * Blank       Seated      The seeds found the group.
 * Blank       Recovering  The same, but this seed has restarted since it made up its seat's id.
 * Blank       Seatless    It hears of a group that was founded without it.
 * Seatless    Seated      The leader has granted the seat that it offered.
 * Recovering  Seated      Enough voters have compared their logs with its own.
 * Recovering  Seatless    Its seat has been removed, or the group has outgrown a disk on which it was alone.
 * Seated      Seatless    Its seat has been removed.
 * Seated      Leaving     The node is being stopped.
 * </pre>
 *
 * A node starts in the state that its disk shows, and never as {@link Seated}.
 */
public final class RaftConsensus implements Consensus {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Env env;
    private final Setup setup;
    private final Machine machine;
    private final Local local;
    private final RaftFile file;
    private final Timer alarm;
    private final Transitions moves = new Transitions();

    private State state;
    private @Nullable String announcedLeader;
    private long choresNanos;
    private boolean stopping;
    private volatile Log log;

    /**
     * What the operator has said of the node.
     *
     * @param mayVote whether it accepts an invitation. A seed is a founder regardless.
     * @param clusterIsNamed whether it was given its cluster's id, which settles any {@link Dispute}
     */
    public record Setup(List<String> seeds, boolean mayVote, boolean clusterIsNamed) {}

    /** Calls the machine only from later steps of the actor. */
    public RaftConsensus(Env env, Setup setup, Machine machine) {
        this.env = env;
        this.setup = setup;
        this.machine = machine;
        if (!setup.clusterIsNamed()) {
            Dispute.checkNone(env.disk(), "a node that it has met");
        }
        local = new Local(env, setup.seeds());
        file = local.file;
        alarm = new Timer(env, this::tick);
        log = local.group() == 0 ? Log.BLANK : Log.OF_A_GROUP;
        if (local.group() == 0) {
            state = new Blank(local, moves);
        } else if (local.seat().getId() == 0) {
            state = new Seatless(local, moves, setup.mayVote());
        } else {
            state = new Recovering(local, moves);
            startChores();
        }
        if (file.isUnreadable()) {
            log = Log.DAMAGED;
            local.warnings.once("The sequencer's log is corrupt in its first record, so this node waits for its cluster"
                    + " to give it a new one. If this was its only voter, restore a backup.");
        }
    }

    /** The voters that a sequencer's folder names, if its node has a seat. Changes nothing on the disk. */
    public static KnownVoters votersOn(Disk disk) {
        Roster roster = RaftFile.rosterOn(disk);
        return KnownVoters.newBuilder()
                .setIndex(roster.getIndex())
                .addAllNames(Rosters.voterNames(roster))
                .build();
    }

    /** Replaces a sequencer's folder by that of a member of a new group, whose machine begins with this image. */
    public static void refound(Disk disk, String node, RaftIdentity group, ByteString image) {
        disk.list().forEach(disk::delete);
        long seat = group.getFounders().getVotersList().stream()
                .filter(voter -> voter.getNode().equals(node))
                .mapToLong(Seat::getId)
                .sum();
        var file = new RaftFile(disk);
        file.become(group.toBuilder().setSeat(seat));
        if (seat != 0) {
            file.enter(1);
            file.saveSnapshot(RaftSnapshot.newBuilder()
                    .setTerm(1)
                    .setIndex(1)
                    .setRoster(group.getFounders())
                    .setImage(image)
                    .build());
        }
        file.close();
    }

    @Override
    public StoredLog stored() {
        List<ByteString> entries = LongStream.rangeClosed(file.snapshot().getIndex() + 1, file.lastIndex())
                .mapToObj(file::entry)
                .filter(RaftEntry::hasCommand)
                .map(RaftEntry::getCommand)
                .toList();
        return new StoredLog(local.seat(), file.last(), file.snapshot().getImage(), entries);
    }

    @Override
    public void onMessage(String fromNode, ConsensusMessage message) {
        if (stopping) {
            return;
        } else if (message.hasStanding()) {
            onStanding(fromNode, message.getStanding());
        } else if (message.hasRaft()) {
            onPacket(fromNode, message.getRaft());
        } else if (message.hasFound() && state instanceof Blank seed) {
            seed.found();
        }
    }

    @Override
    public void onForeign(String fromNode, Standing heard) {
        if (stopping || local.group() == 0 || heard.getGroup() == 0) {
            return;
        } else if (heard.getGroup() == local.group()) {
            onStanding(fromNode, heard); // One of the two has led from a disk older than its cluster's id.
        } else {
            onOtherGroup(fromNode, heard);
        }
    }

    @Override
    public Log log() {
        return log;
    }

    @Override
    public void propose(ByteString entry) {
        if (state instanceof Seated seated) {
            seated.member.propose(entry);
        }
    }

    @Override
    public @Nullable String leader() {
        return state instanceof Seated seated ? seated.member.leader() : announcedLeader;
    }

    @Override
    public List<String> voters() {
        return Rosters.voterNames(
                state instanceof Seated ? file.roster() : local.claim().getRoster());
    }

    @Override
    public List<String> laggingVoters() {
        return state instanceof Seated seated ? seated.member.laggingVoters() : List.of();
    }

    @Override
    public void steerTo(List<String> wanted) {
        if (state instanceof Seated seated) {
            seated.member.steerTo(wanted);
        }
    }

    @Override
    public void handOver(String toNode) {
        env.execute(() -> {
            if (state instanceof Seated seated) {
                seated.member.handOver(toNode);
            }
        });
    }

    @Override
    public void introduceTo(String node) {
        if (state instanceof Seated seated) {
            seated.introduceTo(node);
        }
    }

    @Override
    public void leave(Runnable done) {
        Optional<Leaving> next = state instanceof Seated seated ? seated.leaving(done) : Optional.empty();
        if (next.isPresent()) {
            leaveRaft();
            state = next.get();
            startChores();
        } else {
            done.run();
        }
    }

    private void onPacket(String from, RaftPacket packet) {
        boolean toThisSeat = packet.getToSeat() == file.identity().getSeat();
        if (state instanceof Seated seated && packet.getGroup() == local.group() && toThisSeat) {
            seated.onPacket(from, packet);
        } else if (!toThisSeat && packet.getKind() == RaftPacket.Kind.APPEND) {
            tellStanding(from); // The leader should not count on a seat that this node has lost.
        }
    }

    private void onStanding(String from, Standing heard) {
        if (!isOfThisHistory(from, heard)) {
            return;
        }
        if (heard.getGroup() != 0) {
            announcedLeader = heard.getLeads() ? from : announcedLeader;
            state.reconsiderSeat(heard);
        }
        // Each of these steps may change the state for the next.
        state.onStanding(from, heard);
        state.answer(from, heard);
    }

    /** If the sender has another history than this node, it also does what that calls for. */
    private boolean isOfThisHistory(String from, Standing heard) {
        if (!heard.getDisputedBy().isEmpty()) {
            if (heard.getGroup() == local.group() && !setup.clusterIsNamed()) {
                stopInDispute(heard.getDisputedBy());
            }
            return false;
        } else if (heard.getGroup() != 0 && local.group() != 0 && heard.getGroup() != local.group()) {
            if (local.claim().getIndex() > 0 || !heard.hasSettled()) {
                onOtherGroup(from, heard);
                return false;
            }
            moves.goSeatless(heard); // Our own founding came to nothing.
        }
        if (Forks.leadsFromOldDisk(heard, file.identity().getTold())) {
            tellStanding(from);
            return false;
        } else if (state instanceof Seated seated
                && seated.member.isAlone()
                && Forks.isOutgrown(file.roster(), heard)) {
            file.condemn(from);
        }
        return true;
    }

    private void onOtherGroup(String from, Standing heard) {
        if (!setup.clusterIsNamed() && Dispute.isRaisedBy(heard, file.identity())) {
            stopInDispute(from);
        } else {
            local.warnings.once(
                    "Node " + from + " belongs to another cluster and is ignored. Check both nodes' seeds.");
        }
    }

    private void stopInDispute(String witness) {
        Set<String> others = new TreeSet<>(voters());
        Optional.ofNullable(leader()).ifPresent(others::add);
        others.remove(local.name);
        Dispute.stop(local, others, witness);
        stopping = true;
        leaveRaft();
    }

    /** Changes nothing on the disk. */
    private void leaveRaft() {
        State former = state;
        state = new Seatless(local, moves, setup.mayVote());
        if (former instanceof Seated seated) {
            seated.close();
            machine.restore(ByteString.EMPTY);
        }
    }

    private void tellStanding(String node) {
        local.send(node, state instanceof Seated seated ? seated.standing() : local.standing());
    }

    private void startChores() {
        choresNanos = env.nanos();
        alarm.setBy(choresNanos);
    }

    private void tick() {
        if (state instanceof Seated seated) {
            seated.member.tick();
        }
        long now = env.nanos();
        if (now - choresNanos >= 0) {
            choresNanos = now + TICK_NANOS;
            state.doChores();
        }
        if (state.hasChores()) {
            alarm.setBy(now + TICK_NANOS); // A leader's heartbeats come sooner, and its chores wait for one.
        }
    }

    private final class Transitions implements State.Moves {
        @Override
        public void takeUnusedSeat(Standing group, long id, boolean founder) {
            remember(group, id);
            if (founder) {
                local.send(local.seeds, local.standing());
            }
            runRaft(Floor.NONE, null, founder);
        }

        @Override
        public void takeStoredSeat(Standing group, long id) {
            remember(group, id);
            state = new Recovering(local, this);
            startChores();
        }

        @Override
        public void resume(Floor floor, Recovery recovery) {
            runRaft(floor, recovery, false);
        }

        @Override
        public void goSeatless(Standing group) {
            leaveRaft();
            remember(group, 0);
        }

        private void runRaft(Floor floor, @Nullable Recovery recovery, boolean founder) {
            announcedLeader = null;
            var seated = new Seated(local, this, machine, alarm, floor, recovery);
            state = seated;
            seated.member.start(founder);
            startChores();
        }

        private void remember(Standing group, long seatId) {
            log = Log.OF_A_GROUP;
            file.become(RaftIdentity.newBuilder()
                    .setFounder(group.getGroup() == local.group() && Dispute.isFounder(file.identity()))
                    .setGroup(group.getGroup())
                    .setFounders(group.getFounders())
                    .setTold(group.getSettled())
                    .setSeat(seatId));
        }
    }
}
