package io.starling.cluster.consensus;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.KnownVoters;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides this node's place in the Raft group. A node is in one of four states:
 *
 * <ul>
 *   <li><b>Founding:</b> a seed that knows of no group. The first seed founds one when all the others say the same.
 *   <li><b>Standing by:</b> it has no seat, runs no timers and only answers. A leader may invite it.
 *   <li><b>Recovering:</b> it found a seat on its disk, and compares logs before it uses that seat.
 *   <li><b>Seated:</b> it runs Raft, until a leader's committed roster no longer lists it.
 * </ul>
 */
public final class RaftConsensus implements Consensus {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * How long a node listens for a group that it may have forgotten, before it founds one or leads alone. If it led
     * that group, the others speak up only after their election timeout.
     */
    private static final long LISTEN_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

    /** How often a node of a second cluster tells the others so, a tick apart. */
    private static final int FAREWELLS = 10;

    private final Env env;
    private final String self;
    private final List<String> seeds;
    private final boolean mayVote;
    private final boolean mayFound;
    private final Machine machine;
    private final RaftFile file;
    private final GrowthNote growth;
    private final Freshness freshness;
    private final long startedNanos;
    private final Founders founders;
    private final Timer alarm;
    private final Warnings warnings = new Warnings();
    private @Nullable Recovery recovery;
    private @Nullable RaftMember member;
    private @Nullable Survivor survivor;
    private @Nullable String announcedLeader;
    private long choresNanos;
    private boolean stopping;

    /** An id that this process made up and has not used, so that no forgotten vote can bear it. Else 0. */
    private long freshId;

    /**
     * Calls the machine only from later steps of the actor.
     *
     * @param mayVote whether the node accepts an invitation. A seed is a founder regardless.
     */
    public RaftConsensus(Env env, List<String> seeds, boolean mayVote, Machine machine) {
        this.env = env;
        this.self = env.self().node();
        this.seeds = List.copyOf(new TreeSet<>(seeds));
        this.mayVote = mayVote;
        this.machine = machine;
        SecondCluster.checkUnmarked(env.disk(), "a node that it has met");
        this.file = new RaftFile(env.disk());
        this.growth = new GrowthNote(env.notes(), warnings, seeds.stream().allMatch(self::equals));
        this.freshness = new Freshness(env.notes(), warnings);
        this.mayFound = !file.isUnreadable()
                && this.seeds.contains(self)
                && !(group() == 0 && this.seeds.size() == 1 && growth.forbidsFounding());
        this.founders = new Founders(self, this.seeds, warnings);
        this.alarm = new Timer(env, this::tick);
        this.startedNanos = env.nanos();
        if (file.isUnreadable()) {
            awaitNewSeat();
        } else if (group() != 0 && seat().getId() != 0) {
            recover();
        } else if (founding()) {
            if (seat().getId() == 0) {
                // The id is saved so that a restart during the founding does not leave its seat empty.
                file.become(RaftIdentity.newBuilder().setSeat(freshId()));
            }
            keepTicking();
        } else if (group() == 0 && seeds.isEmpty()) {
            warnings.once("This node is the only seed and its folder is empty, so it waits for its cluster to call."
                    + " To make a new cluster instead, start it once with --found.");
        }
    }

    /** A damaged log is an empty disk that must found nothing. A node that knows of no other has nobody to wait for. */
    private void awaitNewSeat() {
        if (seeds.stream().allMatch(self::equals) && !growth.hasGrown()) {
            file.checkReadable();
        }
        warnings.once(
                "The sequencer's log is corrupt in its first record, so this node waits for its cluster to give it"
                        + " a new one. If this was its only voter, restore a backup.");
    }

    /** The voters that a sequencer's folder names, if its node has a seat. Changes nothing on the disk. */
    public static KnownVoters votersOn(Disk disk) {
        Roster roster = RaftFile.rosterOn(disk);
        return KnownVoters.newBuilder()
                .setIndex(roster.getIndex())
                .addAllNames(Rosters.voterNames(roster))
                .build();
    }

    @Override
    public void onMessage(String fromNode, ConsensusMessage message) {
        if (stopping) {
            return;
        } else if (message.hasStanding()) {
            onStanding(fromNode, message.getStanding());
        } else if (message.hasRaft()) {
            onPacket(fromNode, message.getRaft());
        }
    }

    @Override
    public void onForeign(String fromNode, Standing heard) {
        if (stopping || group() == 0 || heard.getGroup() == 0) {
            return;
        } else if (heard.getGroup() == group()) {
            onStanding(fromNode, heard); // One of the two has led from a disk older than its cluster's id.
        } else {
            onOtherGroup(fromNode, heard);
        }
    }

    @Override
    public void propose(ByteString entry) {
        if (member != null) {
            member.propose(entry);
        }
    }

    @Override
    public @Nullable String leader() {
        return member != null ? member.leader() : announcedLeader;
    }

    @Override
    public List<String> voters() {
        return Rosters.voterNames(member != null ? file.roster() : claim().getRoster());
    }

    @Override
    public List<String> laggingVoters() {
        return member != null ? member.laggingVoters() : List.of();
    }

    @Override
    public void steerTo(List<String> wanted) {
        if (member != null) {
            member.steerTo(wanted);
        }
    }

    @Override
    public void handOver(String toNode) {
        env.execute(() -> {
            if (member != null) {
                member.handOver(toNode);
            }
        });
    }

    @Override
    public void introduceTo(String node) {
        if (member != null && member.leads() && !node.equals(self)) {
            send(node, standing());
        }
    }

    private void onPacket(String from, RaftPacket packet) {
        if (member != null && packet.getGroup() == group() && packet.getToSeat() == seat().getId()) {
            noteGrowth(member); // Before any answer can commit an entry among more voters.
            Seat sender = Rosters.seat(from, packet.getFromSeat());
            if (!member.isAlone() || Rosters.seats(file.roster(), sender)) {
                RaftMember seated = member;
                long applied = seated.applied();
                seated.onPacket(sender, packet);
                if (seated.applied() > applied) {
                    freshness.onCommit();
                }
            }
        } else if (packet.getToSeat() != seat().getId() && packet.getKind() == RaftPacket.Kind.APPEND) {
            send(from, standing()); // The leader should not count on a seat that this node has lost.
        }
    }

    private void onStanding(String from, Standing heard) {
        if (!heard.getFirstClusterAt().isEmpty()) {
            if (heard.getGroup() == group()) {
                stopAsSecondCluster(heard.getFirstClusterAt());
            }
            return;
        } else if (heard.getGroup() != 0 && group() != 0 && heard.getGroup() != group()) {
            if (claim().getIndex() > 0 || !heard.hasSettled() || Forks.foundedTwice(self, claim(), heard)) {
                onOtherGroup(from, heard);
                return;
            }
            standBy(heard); // Our own founding came to nothing.
        }
        if (Forks.leadsFromOldDisk(heard, file.identity().getTold())) {
            send(from, standing());
            return;
        } else if (member != null && member.isAlone() && Forks.isOutgrown(file.roster(), heard)) {
            file.condemn(from);
        }
        takeNote(from, heard);
        answer(from, heard);
    }

    private void onOtherGroup(String from, Standing heard) {
        boolean again = leader() != null
                && Forks.foundedAgain(file.identity(), heard)
                && !Forks.foundedEarlier(file.identity(), heard);
        if (again || Forks.foundedTwice(self, claim(), heard)) {
            stopAsSecondCluster(from);
        } else {
            warnings.once("Node " + from + " belongs to another cluster and is ignored. Check both nodes' seeds.");
        }
    }

    /** Leaves Raft at once, and stops the node once it has told the voters, of which some may be no seeds. */
    private void stopAsSecondCluster(String witness) {
        if (stopping) {
            return;
        }
        stopping = true;
        SecondCluster.mark(env.disk());
        Set<String> others = new TreeSet<>(voters());
        Optional.ofNullable(leader()).ifPresent(others::add);
        others.remove(self);
        Standing.Builder news = Standing.newBuilder().setGroup(group()).setFirstClusterAt(witness);
        if (member != null) {
            member.close();
        }
        member = null;
        recovery = null;
        int times = others.isEmpty() ? 0 : FAREWELLS;
        for (int time = 0; time < times; time++) {
            env.schedule(time * TICK_NANOS, () -> send(others, news));
        }
        env.schedule(times * TICK_NANOS, () -> SecondCluster.checkUnmarked(env.disk(), witness));
    }

    private void takeNote(String from, Standing heard) {
        boolean answersProbe = heard.getEcho() == env.incarnation();
        if (heard.getGroup() != 0) {
            onGroup(from, heard);
        } else if (founding() && answersProbe && founders.add(from, heard, env.wallMicros())) {
            tryToFound();
        }
        if (recovery != null) {
            recovery.onStanding(from, heard, answersProbe);
            tryToResume(recovery);
        }
        if (member != null && (heard.getProbe() != 0 || !isSeated(from, heard))) {
            member.doubt(from, isSeated(from, heard) ? heard.getProbe() : 0);
        }
        if (survivor != null) {
            survivor.onStanding(from, heard);
        }
        if (member != null && heard.getOffer() != 0) {
            member.onOffer(Rosters.seatFor(from, heard.getOffer(), env.random().nextLong()), heard.getOfferRoster());
        }
    }

    private void answer(String from, Standing heard) {
        if (heard.getInvite() && heard.hasSettled() && mayVote && seat().getId() == 0) {
            send(
                    from,
                    standing()
                            .setOffer(freshId())
                            .setOfferRoster(heard.getSettled().getRoster().getIndex()));
        } else if (heard.getProbe() != 0) {
            fence(heard.getFence());
            send(from, standing().setEcho(heard.getProbe()));
        } else if (heard.getSeat() != 0
                && !heard.getLeads()
                && !isSeated(from, heard)
                && member != null
                && member.leads()) {
            send(from, standing()); // It was removed, and misses the leader.
        }
    }

    private boolean isSeated(String node, Standing standing) {
        return Rosters.seats(file.roster(), Rosters.seat(node, standing.getSeat()));
    }

    /** Takes or leaves a seat, according to what a node that knows the group says. */
    private void onGroup(String from, Standing heard) {
        if (heard.getLeads()) {
            announcedLeader = from;
        }
        Roster settled = heard.getSettled().getRoster();
        Optional<Seat> granted = Rosters.madeFrom(settled, Rosters.seat(self, freshId));
        if (group() == 0 && Rosters.seats(heard.getFounders(), seat())) {
            sitDown(heard, seat().getId(), false);
        } else if (freshId != 0 && granted.isPresent()) {
            sitDown(heard, granted.get().getId(), false);
        } else if (group() == 0
                || (seat().getId() == 0 && freshId == 0 && claim().getIndex() == 0 && heard.hasSettled())) {
            standBy(heard);
        } else if (seat().getId() != 0
                && heard.hasSettled()
                && !Rosters.seats(settled, seat())
                && !Rosters.behind(heard.getSettled(), claim())) {
            standBy(heard);
        }
    }

    private void tryToFound() {
        Optional<Roster> roster = founders.roster(seat(), env.wallMicros());
        if (roster.isEmpty() || !hasListened()) {
            return;
        }
        Standing group = Standing.newBuilder()
                .setGroup(env.random().nextLong() | 1)
                .setFounders(roster.get())
                .build();
        sitDown(group, seat().getId(), true);
    }

    private void sitDown(Standing group, long id, boolean founder) {
        recovery = null;
        file.become(identity(group).setSeat(id));
        boolean fresh = freshId != 0;
        freshId = 0;
        if (founder) {
            send(seeds, standing());
        }
        if (fresh) {
            start(Floor.NONE, founder);
        } else {
            recover();
        }
    }

    /** Remembers the group, so that this node never founds another, and gives up any seat. */
    private void standBy(Standing group) {
        recovery = null;
        freshId = 0;
        RaftMember former = member;
        member = null;
        if (former != null) {
            former.close();
            machine.restore(ByteString.EMPTY);
        }
        file.become(identity(group));
    }

    private RaftIdentity.Builder identity(Standing group) {
        return RaftIdentity.newBuilder()
                .setFounder(group.getGroup() == group() && Forks.isFounder(file.identity()))
                .setGroup(group.getGroup())
                .setFounders(group.getFounders())
                .setTold(group.getSettled());
    }

    private void recover() {
        recovery = new Recovery(self, claim(), maybeRemoved(), file.term());
        keepTicking();
    }

    private void tryToResume(Recovery comparison) {
        boolean alone = file.roster().getVotersList().equals(List.of(seat()));
        if (member != null) {
            Floor floor = comparison.lowerFloor();
            member.lower(floor);
            if (!Rosters.behind(file.last(), floor.log()) && file.term() >= floor.spentTerm()) {
                recovery = null;
            }
        } else if (alone && Rosters.behind(file.last(), comparison.newest())) {
            standBy(standing().build()); // The group has outgrown this log, and a sole voter would follow nobody.
        } else if (!alone || mayLeadAlone(comparison)) {
            comparison.conclude().ifPresent(floor -> {
                enter(comparison.term());
                start(floor, false);
            });
        }
    }

    private boolean mayLeadAlone(Recovery comparison) {
        // The seeds hold back a sole founder's old disk. Any other voter is alone only since its partner was lost.
        boolean asFounded = Forks.isAlone(self, file.identity().getFounders());
        return hasListened()
                && (!asFounded || comparison.heardFromAll(seeds))
                && !growth.outdates(group(), file.roster())
                && (!file.roster().getOutlived() || comparison.hasWitnessOfOutliving() || freshness.isKnown());
    }

    private void start(Floor floor, boolean founder) {
        announcedLeader = null;
        member = new RaftMember(env, file, machine, floor, alarm, this::announce);
        member.start(founder);
        keepTicking();
    }

    private void fence(int term) {
        if (member != null) {
            member.fence(term);
        } else if (recovery != null) {
            enter(term);
        }
    }

    private void enter(int term) {
        if (term > file.term()) {
            file.enter(term);
        }
    }

    private void keepTicking() {
        choresNanos = env.nanos();
        alarm.setBy(choresNanos);
    }

    private void tick() {
        if (member != null) {
            member.tick();
        }
        long now = env.nanos();
        if (now - choresNanos >= 0) {
            choresNanos = now + TICK_NANOS;
            doChores();
        }
        if (member != null || recovery != null || founding()) {
            alarm.setBy(now + TICK_NANOS); // A leader's heartbeats come sooner, and its chores wait for one.
        }
    }

    private void doChores() {
        announce();
        outliveLostPartner();
        if (recovery != null) {
            Set<String> asked = new TreeSet<>(seeds);
            Rosters.everyone(recovery.newest().getRoster()).forEach(seat -> asked.add(seat.getNode()));
            asked.addAll(recovery.mayStillBeThird());
            send(asked, standing().setProbe(env.incarnation()).setFence(recovery.fence()));
            tryToResume(recovery);
        } else if (founding()) {
            send(seeds, standing().setProbe(env.incarnation()));
            tryToFound();
        }
    }

    private void outliveLostPartner() {
        if (member == null || member.leader() != null || !Survivor.isOneOfTwo(seat(), file.roster())) {
            survivor = null;
            return;
        } else if (survivor == null || !survivor.isCurrent()) {
            survivor = new Survivor(file, seat(), member.applied(), env.random());
        }
        OptionalInt term = survivor.verdict();
        if (term.isPresent() && hasListened() && freshness.isKnown()) {
            member.goOnAlone(term.getAsInt());
        } else {
            send(survivor.awaited(), standing().setProbe(survivor.probe()));
        }
    }

    /** Tells of the group to the seeds and members that Raft's own messages do not reach, and to those it wants. */
    private void announce() {
        if (member == null || (member.leader() != null && !member.leads())) {
            return;
        }
        for (String node : member.outOfTouch(seeds)) {
            send(node, standing().setInvite(member.wants(node)));
        }
    }

    private Standing.Builder standing() {
        var standing = Standing.newBuilder().setGroup(group()).setSeat(seat().getId());
        if (group() == 0) {
            return file.isUnreadable() ? standing : standing.addAllSeeds(seeds).setWallMicros(env.wallMicros());
        }
        file.flush(); // A recovering voter relies on this term.
        standing.setFounders(file.identity().getFounders()).setTerm(file.term()).setClaim(claim());
        standing.addAllMaybeRemoved(maybeRemoved());
        if (member != null && member.leads()) {
            standing.setLeads(true);
            member.settled().ifPresent(standing::setSettled);
        }
        return standing;
    }

    /** The voter whose removal has left two, unless that is known to be committed. */
    private List<String> maybeRemoved() {
        Roster roster = file.roster();
        long committed = member != null ? member.applied() : file.snapshot().getIndex();
        if (roster.getVotersCount() != 2 || roster.getIndex() <= committed || !roster.equals(claim().getRoster())) {
            return List.of();
        }
        return file.rosterAt(roster.getIndex() - 1).getVotersList().stream()
                .filter(voter -> !roster.getVotersList().contains(voter))
                .map(Seat::getNode)
                .toList();
    }

    /** A learner's log is no claim: it may end with entries that no voter has, and then nobody could be elected. */
    private Claim claim() {
        Claim last = file.last();
        Claim told = file.identity().getTold();
        return last.getRoster().getVotersList().contains(seat()) ? Rosters.newer(last, told) : told;
    }

    private void send(Collection<String> nodes, Standing.Builder standing) {
        nodes.stream().filter(node -> !node.equals(self)).forEach(node -> send(node, standing));
    }

    private void send(String node, Standing.Builder standing) {
        env.send(
                new Address(node, Address.SEQUENCER),
                Envelope.newBuilder()
                        .setConsensus(ConsensusMessage.newBuilder().setStanding(standing))
                        .build());
    }

    private long freshId() {
        if (freshId == 0) {
            freshId = env.random().nextLong() | 1;
        }
        return freshId;
    }

    private boolean hasListened() {
        return env.nanos() - startedNanos >= LISTEN_NANOS;
    }

    private boolean founding() {
        return group() == 0 && mayFound;
    }

    private long group() {
        return file.identity().getGroup();
    }

    private Seat seat() {
        return Rosters.seat(self, file.identity().getSeat());
    }

    private void noteGrowth(RaftMember seated) {
        int voters = file.roster().getVotersCount();
        if (seated.isAlone()) {
            growth.onAlone();
        } else if (growth.isCurrent() || voters < 2) {
            return;
        } else if (Forks.isAlone(self, file.identity().getFounders())) {
            growth.writeAsFounder(group(), file.roster());
        } else if (voters == 2) {
            growth.write(group(), file.roster()); // Whoever outlived a partner grows again through two.
        }
    }
}
