package io.starling.cluster.consensus;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** What this node knows of the group in every {@link State}, and how it tells others. */
final class Local {
    /** If the node led a group that it has forgotten, the others speak up only after their election timeout. */
    private static final long LISTEN_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

    final Env env;
    final String name;
    /** Sorted. */
    final List<String> seeds;

    final RaftFile file;
    final Warnings warnings = new Warnings();
    final GrowthNote growth;
    final Freshness freshness;

    private final Receipts receipts;
    private final long startedNanos;

    Local(Env env, List<String> seeds) {
        this.env = env;
        this.seeds = List.copyOf(new TreeSet<>(seeds));
        name = env.self().node();
        file = new RaftFile(env.disk());
        growth = new GrowthNote(env.notes(), warnings);
        freshness = new Freshness(env.notes(), warnings);
        receipts = new Receipts(env.incarnation());
        startedNanos = env.nanos();
    }

    /** 0 if it knows of none. */
    long group() {
        return file.identity().getGroup();
    }

    /** Has the id 0 if there is none. */
    Seat seat() {
        return Rosters.seat(name, file.identity().getSeat());
    }

    long newId() {
        return env.random().nextLong() | 1;
    }

    boolean hasNoOtherSeed() {
        return seeds.stream().allMatch(name::equals);
    }

    boolean isSoleFounder() {
        Roster founders = file.identity().getFounders();
        return founders.getVotersCount() == 1 && founders.getVoters(0).getNode().equals(name);
    }

    /** Whether voters that its disk does not name have had time to call. Until then it must not lead alone. */
    boolean hasListened() {
        return env.nanos() - startedNanos >= LISTEN_NANOS;
    }

    /** Whether a leader has committed a roster without this node's seat. */
    boolean isRemovedBy(Standing heard) {
        return heard.hasSettled()
                && !Rosters.seats(heard.getSettled().getRoster(), seat())
                && !Rosters.behind(heard.getSettled(), claim());
    }

    /** A learner's log is no claim: it may end with entries that no voter has, and then nobody could be elected. */
    Claim claim() {
        Claim last = file.last();
        Claim told = file.identity().getTold();
        return last.getRoster().getVotersList().contains(seat()) ? Rosters.newer(last, told) : told;
    }

    /** By the disk alone. */
    Standing.Builder standing() {
        return standing(file.snapshot().getIndex());
    }

    /** @param committed an index that is known to be committed */
    Standing.Builder standing(long committed) {
        var standing = Standing.newBuilder().setGroup(group()).setSeat(seat().getId());
        if (group() == 0) {
            return standing;
        }
        file.flush(); // A recovering voter relies on this term.
        return standing.setFounders(file.identity().getFounders())
                .setTerm(file.term())
                .setClaim(claim())
                .addAllMaybeRemoved(maybeRemoved(committed));
    }

    /** The voter whose removal has left two, unless that is known to be committed. */
    List<String> maybeRemoved(long committed) {
        Roster roster = file.roster();
        if (roster.getVotersCount() != 2 || roster.getIndex() <= committed || !roster.equals(claim().getRoster())) {
            return List.of();
        }
        return file.rosterAt(roster.getIndex() - 1).getVotersList().stream()
                .filter(voter -> !roster.getVotersList().contains(voter))
                .map(Seat::getNode)
                .toList();
    }

    /** Answers by the disk alone. */
    void answerProbe(String from, Standing heard) {
        if (heard.getProbe() != 0) {
            answerProbe(from, heard, standing());
        }
    }

    void answerProbe(String from, Standing probe, Standing.Builder answer) {
        send(from, answer.setEcho(probe.getProbe()).setReceipt(receipts.issue(from, probe.getProbe())));
    }

    void send(Collection<String> nodes, Standing.Builder standing) {
        nodes.stream().filter(node -> !node.equals(name)).forEach(node -> send(node, standing));
    }

    void send(String node, Standing.Builder standing) {
        env.send(
                new Address(node, Address.SEQUENCER),
                Envelope.newBuilder()
                        .setConsensus(ConsensusMessage.newBuilder().setStanding(standing))
                        .build());
    }
}
