package io.starling.cluster.consensus;

import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The node runs Raft, as a voter or a learner, until a leader's committed roster no longer lists it. */
final class Seated implements State {
    final RaftMember member;

    private final Local local;
    private final RaftFile file;
    private final Moves moves;

    /** After a restart the comparison of logs goes on, for as long as it may lower the member's floor. */
    private @Nullable Recovery recovery;

    /** Exists while this is one of two voters, and hears no leader. */
    private @Nullable Survivor survivor;

    private boolean closed;

    Seated(Local local, Moves moves, Consensus.Machine machine, Timer alarm, Floor floor, @Nullable Recovery recovery) {
        this.local = local;
        this.moves = moves;
        this.recovery = recovery;
        file = local.file;
        member = new RaftMember(local.env, file, machine, floor, alarm, this::announce);
    }

    void close() {
        closed = true;
        member.close();
    }

    /** None for a learner, for one of one or two voters, or while the log may lack something that it once had. */
    Optional<Leaving> leaving(Runnable done) {
        Floor floor = recovery == null ? Floor.NONE : recovery.lowerFloor();
        List<Seat> voters = file.roster().getVotersList();
        return voters.size() > 2 && voters.contains(local.seat()) && !Rosters.behind(file.last(), floor.log())
                ? Optional.of(new Leaving(local, Math.max(file.term(), floor.spentTerm()), done))
                : Optional.empty();
    }

    void onPacket(String from, RaftPacket packet) {
        noteGrowth(); // Before any answer can commit an entry among more voters.
        Seat sender = Rosters.seat(from, packet.getFromSeat());
        if (!member.isAlone() || Rosters.seats(file.roster(), sender)) {
            long applied = member.applied();
            member.onPacket(sender, packet);
            if (member.applied() > applied) {
                local.freshness.onCommit();
            }
        }
    }

    private void noteGrowth() {
        int voters = file.roster().getVotersCount();
        if (member.isAlone()) {
            local.growth.onAlone();
        } else if (!local.growth.isCurrent() && voters >= 2 && (voters == 2 || local.isSoleFounder())) {
            local.growth.write(local.group(), file.roster()); // Whoever outlived a partner grows again through two.
            if (local.hasNoOtherSeed()) {
                local.growth.askToKeep(local.group());
            }
        }
    }

    @Override
    public void reconsiderSeat(Standing heard) {
        if (local.isRemovedBy(heard)) {
            moves.goSeatless(heard);
        }
    }

    @Override
    public void onStanding(String from, Standing heard) {
        if (recovery != null) {
            recovery.onStanding(from, heard, heard.getEcho() == local.env.incarnation());
            lowerFloor(recovery);
        }
        if (heard.getProbe() != 0 || !isSeated(from, heard)) {
            member.doubt(from, isSeated(from, heard) ? heard.getProbe() : 0);
        }
        if (survivor != null) {
            survivor.onStanding(from, heard);
        }
        if (heard.getOffer() != 0) {
            Seat offered =
                    Rosters.seatFor(from, heard.getOffer(), local.env.random().nextLong());
            member.onOffer(offered, heard.getOfferRoster());
        }
    }

    @Override
    public void answer(String from, Standing heard) {
        if (heard.getProbe() != 0) {
            member.fence(heard.getFence());
            local.answerProbe(from, heard, standing());
        } else if (heard.getSeat() != 0 && !heard.getLeads() && !isSeated(from, heard)) {
            introduceTo(from); // It was removed, and misses the leader.
        }
    }

    void introduceTo(String node) {
        if (member.leads() && !node.equals(local.name)) {
            local.send(node, standing());
        }
    }

    @Override
    public boolean hasChores() {
        return true;
    }

    @Override
    public void doChores() {
        announce();
        outliveLostPartner();
        if (recovery != null) {
            recovery.probe(local, standing());
            lowerFloor(recovery);
        }
    }

    private void lowerFloor(Recovery comparison) {
        Floor floor = comparison.lowerFloor();
        member.lower(floor);
        if (!Rosters.behind(file.last(), floor.log()) && file.term() >= floor.spentTerm()) {
            recovery = null;
        }
    }

    private void outliveLostPartner() {
        if (member.leader() != null || !Survivor.isOneOfTwo(local.seat(), file.roster())) {
            survivor = null;
            return;
        } else if (survivor == null || !survivor.isCurrent()) {
            survivor = new Survivor(file, local.seat(), member.applied(), local.env.random());
        }
        OptionalInt term = survivor.verdict();
        if (term.isPresent() && local.hasListened() && local.freshness.isKnown()) {
            member.goOnAlone(term.getAsInt());
        } else {
            local.send(survivor.awaited(), standing().setProbe(survivor.probe()));
        }
    }

    /** Tells of the group to the seeds and members that Raft's own messages do not reach, and to those it wants. */
    private void announce() {
        if (closed || (member.leader() != null && !member.leads())) {
            return;
        }
        for (String node : member.outOfTouch(local.seeds)) {
            local.send(node, standing().setInvite(member.wants(node)));
        }
    }

    Standing.Builder standing() {
        Standing.Builder standing = local.standing(member.applied());
        if (member.leads()) {
            standing.setLeads(true);
            member.settled().ifPresent(standing::setSettled);
        }
        return standing;
    }

    private boolean isSeated(String node, Standing standing) {
        return Rosters.seats(file.roster(), Rosters.seat(node, standing.getSeat()));
    }
}
