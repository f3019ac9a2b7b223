package io.starling.cluster.consensus;

import static io.starling.model.Invariant.check;

import io.starling.cluster.env.Env;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftPacket.Kind;
import io.starling.cluster.wire.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Knows who leads, and finds a successor when the leader is silent.
 *
 * <p>A voter first <i>canvasses</i>, which changes nothing, and gets support only from voters that miss the leader too.
 * With a majority's support it <i>campaigns</i> for votes in the next term. The voters begin one after another, in the
 * roster's order after the lost leader, so that they seldom split the vote.
 */
final class Election {
    private static final long REHEARSAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** This many turns in the order of succession take as long as the timeout. */
    private static final int TURNS_PER_TIMEOUT = 7;

    /** A full link can lose a heartbeat, and then its repeat. Still, no gateway's lease ends meanwhile. */
    private static final long MOST_QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(650);

    private final Env env;
    private final RaftFile file;
    private final RaftLink link;
    private final Seat self;
    private final Runnable onWon;
    private final ElectionTimeout timeout = new ElectionTimeout();

    /** Both begin with this seat, and are empty unless it canvasses or campaigns. It may do both at once. */
    private final List<Seat> supporters = new ArrayList<>();

    private final List<Seat> votes = new ArrayList<>();
    private Floor floor;

    /** Of the present term. */
    private @Nullable Seat leader;

    private @Nullable Seat lastLeader;
    private long contact;
    private long dueNanos;
    private long rehearsalNanos;
    private long tickedNanos;

    Election(RaftLink link, Floor floor, Runnable onWon) {
        this.env = link.env();
        this.file = link.file();
        this.link = link;
        this.self = link.self();
        this.floor = floor;
        this.onWon = onWon;
        rehearsalNanos = env.nanos();
        tickedNanos = env.nanos();
        waitFor(timeout.nanos());
    }

    /** Null once the leader has been given up. */
    @Nullable
    Seat leader() {
        return supporters.isEmpty() ? leader : null;
    }

    /** It gives up a little before the first successor does, which may have heard the leader a little earlier. */
    boolean hearsLeader() {
        return self.equals(leader)
                || (leader != null && silenceNanos() < timeout.nanos() * 3 / 4)
                || nodeSilenceNanos() < timeout.nanos() * 3 / 4;
    }

    /** On full links, any bytes from the leader's node speak for it. Another leader would find the links as full. */
    private long nodeSilenceNanos() {
        return leader != null && silenceNanos() < MOST_QUEUED_NANOS
                ? env.silenceOnFullLink(leader.getNode())
                : Long.MAX_VALUE;
    }

    long timeoutNanos() {
        return timeout.nanos();
    }

    long silenceNanos() {
        return timeout.silenceNanos(env.nanos());
    }

    int spentTerm() {
        return floor.spentTerm();
    }

    void lower(Floor lower) {
        floor = lower;
    }

    /** Takes word from this term's leader, which may be this seat. It counts only if a majority has answered since. */
    void onLeader(Seat seat, long majorityContact) {
        check(leader == null || leader.equals(seat), "Term %d has a second leader, %s.", file.term(), seat.getNode());
        if (leader == null) {
            timeout.onNewLeader(env.nanos());
        } else if (majorityContact != contact) {
            timeout.onHeard(env.nanos());
        } else {
            return;
        }
        leader = seat;
        lastLeader = seat;
        contact = majorityContact;
        votes.clear();
        giveTime();
    }

    /** The term has changed, or this seat has stopped leading. Any candidate gets a moment to win. */
    void forgetLeader() {
        noteTick();
        leader = null;
        supporters.clear();
        votes.clear();
        dueNanos += Math.max(0, env.nanos() + timeout.nanos() / 8 - dueNanos);
    }

    void canvassSoon() {
        dueNanos = env.nanos();
    }

    /** When {@link #tick} must run next, unless this seat leads. */
    long dueNanos() {
        return dueNanos;
    }

    /** A leader has this in place of {@link #tick}. Returns how late the seat's timer is. */
    long noteTick() {
        long now = env.nanos();
        long lateNanos = now - tickedNanos - RaftConsensus.TICK_NANOS;
        tickedNanos = now;
        timeout.onTick(lateNanos, MOST_QUEUED_NANOS, now);
        return lateNanos;
    }

    void tick() {
        long now = env.nanos();
        dueNanos += timeout.onHeldStill(noteTick(), MOST_QUEUED_NANOS, now);
        long leftNanos = now - dueNanos >= 0 ? timeout.nanos() - nodeSilenceNanos() : 0;
        if (leftNanos > 0) {
            waitFor(leftNanos);
        } else if (now - dueNanos >= 0) {
            canvass();
        } else if (now - rehearsalNanos >= 0 && leader != null) {
            // Nobody counts the answers. They keep connections open, so that an election waits for no handshake.
            rehearsalNanos = now + REHEARSAL_NANOS;
            askVoters(Kind.CANVASS, leader);
        }
    }

    private void canvass() {
        supporters.clear();
        supporters.add(self);
        retrySoon();
        if (mayStand()) {
            askVoters(Kind.CANVASS, self);
            countSupport();
        }
    }

    void onCanvass(Seat from, RaftPacket request) {
        if (!hearsLeader() && accepts(request.getLogTerm(), request.getLogIndex())) {
            link.answer(from, RaftLink.packet(Kind.SUPPORT).setEcho(request.getEcho()));
        }
    }

    void onSupport(Seat from, RaftPacket answer) {
        if (count(supporters, from, answer)) {
            countSupport();
        }
    }

    private void countSupport() {
        if (Rosters.isMajority(supporters, file.roster())) {
            campaign();
        }
    }

    /** Asks for votes in the next term. A leader's heir begins here. */
    void campaign() {
        if (!mayStand()) {
            return;
        }
        leader = null;
        supporters.clear();
        votes.clear();
        if (file.term() < floor.spentTerm()) {
            // A majority must know each term before anybody campaigns in the next. Recovery relies on that.
            file.enter(floor.spentTerm());
            canvass();
            return;
        }
        file.enter(file.term() + 1);
        file.voteFor(self);
        votes.add(self);
        timeout.onVote();
        retrySoon();
        askVoters(Kind.VOTE_WANTED, self);
        countVotes();
    }

    void onVoteWanted(Seat from, RaftPacket request) {
        if (file.term() > floor.spentTerm()
                && leader == null
                && file.mayVoteFor(from)
                && accepts(request.getLogTerm(), request.getLogIndex())) {
            file.voteFor(from);
            link.answer(from, RaftLink.packet(Kind.VOTE).setEcho(request.getEcho()));
            timeout.onVote();
            giveTime();
        }
    }

    void onVote(Seat from, RaftPacket answer) {
        if (count(votes, from, answer)) {
            countVotes();
        }
    }

    private void countVotes() {
        if (Rosters.isMajority(votes, file.roster())) {
            onWon.run();
        }
    }

    /** An answer to an earlier process does not count, since that one's term may not have reached the disk. */
    private boolean count(List<Seat> tally, Seat from, RaftPacket answer) {
        return !tally.isEmpty() && answer.getEcho() == env.incarnation() && !tally.contains(from) && tally.add(from);
    }

    boolean mayStand() {
        return file.roster().getVotersList().contains(self) && accepts(file.lastTerm(), file.lastIndex());
    }

    /** Whether a log that ends with this entry has all that this seat has acknowledged, or may have. */
    private boolean accepts(int logTerm, long logIndex) {
        return !Rosters.behind(logTerm, logIndex, file.last()) && !Rosters.behind(logTerm, logIndex, floor.log());
    }

    private void askVoters(Kind kind, Seat except) {
        for (Seat voter : file.roster().getVotersList()) {
            if (!voter.equals(self) && !voter.equals(except)) {
                link.ask(
                        voter,
                        RaftLink.packet(kind)
                                .setLogTerm(file.lastTerm())
                                .setLogIndex(file.lastIndex())
                                .setEcho(env.incarnation()));
            }
        }
        file.flush();
    }

    private void giveTime() {
        supporters.clear();
        waitFor(timeout.nanos());
    }

    /** The order did not settle it, so chance has a part. */
    private void retrySoon() {
        long eighth = timeout.nanos() / 8;
        waitFor(eighth + env.random().nextLong(eighth));
    }

    /** Waits this long, and then for this seat's turn. */
    private void waitFor(long nanos) {
        List<Seat> voters = file.roster().getVotersList();
        int rank = Math.floorMod(voters.indexOf(self) - voters.indexOf(lastLeader) - 1, voters.size());
        dueNanos = env.nanos() + nanos + rank * timeout.nanos() / TURNS_PER_TIMEOUT;
    }
}
