package io.starling.cluster.consensus;

import static io.starling.model.Invariant.check;

import com.google.protobuf.ByteString;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.starling.cluster.consensus.RaftCodec.Endpoint;
import io.starling.cluster.consensus.Steering.Health;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Seat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs MicroRaft for one seat. It reads the library's internal state, so a new version needs a fresh look. */
final class RaftMember implements RaftThread.Owner {
    /** In the library's time: a heartbeat each 40 ms, a leader given up after 280 ms, 60 ms or more for a ballot. */
    private static final RaftConfig CONFIG = RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(7)
            .setLeaderElectionTimeoutMillis(1_500)
            .setCommitCountToTakeSnapshot(512)
            .setMaxPendingLogEntryCount(1_024)
            .setAppendEntriesRequestBatchSize(64)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(1_000_000)
            .build();

    private static final long ELECTION_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final int MAX_JITTER_DOUBLINGS = 5;

    private final Consensus.Machine machine;
    private final Runnable announce;
    private final Seat self;
    private final RaftThread thread;
    private final RaftLink link;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final Peers peers;

    /** Exists while the machine has been told that it leads. */
    private @Nullable Steering steering;

    private @Nullable Seat successor;
    private int ledTerm;
    private int lostElections;
    private long steeredRosterIndex;
    private boolean muted;

    /** Runs {@code announce} when nodes outside the library's reach should hear of a change soon. */
    RaftMember(Env env, RaftFile file, Consensus.Machine machine, Claim floor, Runnable announce) {
        this.machine = machine;
        this.announce = announce;
        this.self = Rosters.seat(env.self().node(), file.identity().getSeat());
        this.thread = new RaftThread(env, this);
        this.link = new RaftLink(env, file.identity(), floor);
        var storage = new RaftStorage(file, thread);
        var callbacks = new Callbacks();
        this.node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP)
                .setRestoredState(storage.restore(self))
                .setConfig(CONFIG)
                .setExecutor(thread)
                .setClock(thread)
                .setRandom(new Random(env.random().nextLong()))
                .setStore(storage)
                .setTransport(callbacks)
                .setStateMachine(callbacks)
                .build();
        this.state = node.state();
        this.peers = new Peers(self, state, thread);
    }

    void stretchTimers(int times) {
        thread.stretch(times);
    }

    /** Members that start together would split the vote if all campaigned at once, so the others wait a round. */
    void start(boolean campaign) {
        muted = !campaign;
        // Called from outside a step, the library would catch what the step throws.
        thread.execute(() -> {
            CompletableFuture<?> unused = node.start(); // A failure terminates the library, which afterStep notices.
        });
        muted = false;
    }

    /** Takes the newest log of a repeated comparison, and returns whether this node's own has reached its floor. */
    boolean reachedFloor(Claim newest) {
        link.lowerFloor(newest);
        return !Rosters.behind(state.log().lastLogOrSnapshotTerm(), state.log().lastLogOrSnapshotIndex(), link.floor());
    }

    void close() {
        thread.close();
        stopLeading();
    }

    /** Whether this node is the only voter, so that it needs nothing from a node without a seat. */
    boolean isAlone() {
        return state.votingMemberCount() == 1 && state.isVotingMember(state.localEndpoint());
    }

    void onPacket(String from, RaftPacket packet) {
        thread.execute(() -> link.receive(node, from, packet));
    }

    void propose(ByteString entry) {
        thread.execute(() -> {
            if (steering != null) {
                stepDownIfFailed(node.replicate(entry));
            }
        });
    }

    void steerTo(List<String> wanted) {
        if (steering != null && steering.want(wanted)) {
            thread.submit(this::steer);
        }
    }

    void handOver(String name) {
        thread.submit(() -> {
            if (steering != null && node.getStatus() == RaftNodeStatus.ACTIVE && !name.equals(self.getNode())) {
                peers.roster().getVotersList().stream()
                        .filter(voter -> voter.getNode().equals(name) && peers.health(voter) == Health.CURRENT)
                        .findFirst()
                        .ifPresent(this::beginHandOver);
            }
        });
    }

    private void beginHandOver(Seat voter) {
        successor = voter;
        stopLeading(); // The library takes no entries during a hand-over.
    }

    /** An offer that answers an older roster says nothing of the seat that its node may have taken since. */
    void onOffer(Seat offer, long rosterIndex) {
        if (steering != null && rosterIndex == peers.roster().getIndex()) {
            steering.onOffer(offer);
            tick();
        }
    }

    /** The node has restarted or lost its seat, so what it once acknowledged may be gone. */
    void doubt(String name) {
        if (leads()) {
            peers.forgetAcknowledgements(name);
        }
    }

    List<String> laggingVoters() {
        if (steering == null) {
            return List.of();
        }
        Set<String> lagging = new TreeSet<>(steering.wanted());
        lagging.addAll(voters());
        peers.currentVoters().forEach(lagging::remove);
        return List.copyOf(lagging);
    }

    void tick() {
        thread.execute(this::steer);
    }

    /** Leaves older terms behind, unless a leader is heard. */
    void fence(int term) {
        thread.execute(() -> {
            if (term > state.term() && state.role() != RaftRole.LEADER && node.isLeaderHeartbeatTimeoutElapsed()) {
                node.toFollower(term);
            }
        });
    }

    boolean leads() {
        return state.role() == RaftRole.LEADER;
    }

    @Nullable
    String leader() {
        return state.leader() instanceof Endpoint leader ? leader.node() : null;
    }

    List<String> voters() {
        return state.votingMembers().stream()
                .map(voter -> ((Endpoint) voter).node())
                .toList();
    }

    boolean seats(String name, long id) {
        return state.isKnownMember(new Endpoint(name, id));
    }

    boolean wants(String name) {
        return steering != null && steering.wanted().contains(name);
    }

    /** The newest committed entry, if this node has committed in its own term and no change of roster is under way. */
    Optional<Claim> settled() {
        if (steering == null || node.getStatus() != RaftNodeStatus.ACTIVE) {
            return Optional.empty();
        }
        return Optional.of(Claim.newBuilder()
                .setTerm(state.term())
                .setIndex(state.commitIndex())
                .setRoster(peers.roster())
                .build());
    }

    /** The seeds, members and wanted nodes that do not follow this node. */
    Set<String> outOfTouch(List<String> seeds) {
        Set<String> nodes = new TreeSet<>(seeds);
        if (steering != null) {
            nodes.addAll(steering.wanted());
        }
        for (Seat seat : Rosters.everyone(peers.roster())) {
            if (seat.equals(self) || (leads() && peers.health(seat) == Health.CURRENT)) {
                nodes.remove(seat.getNode());
            } else {
                nodes.add(seat.getNode());
            }
        }
        nodes.remove(self.getNode());
        return nodes;
    }

    private void steer() {
        if (steering == null || node.getStatus() != RaftNodeStatus.ACTIVE) {
            return;
        }
        Roster roster = peers.roster();
        Optional<Steering.Step> step = steering.next(roster);
        Optional<Seat> heir = steering.successor(roster);
        if (heir.isPresent()) {
            beginHandOver(heir.get());
        } else if (step.isPresent()) {
            stepDownIfFailed(node.changeMembership(
                    RaftCodec.endpoint(step.get().seat()),
                    RaftCodec.mode(step.get().mode()),
                    roster.getIndex()));
        }
    }

    /** Keeps what a leader commits a prefix of what it proposed: no entry follows one that was refused. */
    private void stepDownIfFailed(CompletableFuture<?> outcome) {
        int term = state.term();
        CompletableFuture<?> unused = outcome.exceptionally(refusal -> {
            if (ledTerm == term) {
                ledTerm = 0;
            }
            thread.execute(() -> {
                if (leads() && state.term() == term) {
                    node.toFollower(term);
                }
            });
            return null;
        });
    }

    @Override
    public void afterStep() {
        check(
                node.getStatus() != RaftNodeStatus.TERMINATED,
                "The Raft library has stopped in term %d. Its log lines give the cause.",
                state.term());
        noticeLeadership();
        if (state.leader() != null) {
            lostElections = 0;
        }
        if (!leads()) {
            successor = null;
        } else if (successor != null && state.commitIndex() == state.log().lastLogOrSnapshotIndex()) {
            stepDownIfFailed(node.transferLeadership(RaftCodec.endpoint(successor)));
            successor = null;
        } else if (steering != null
                && steeredRosterIndex != state.committedGroupMembers().getLogIndex()) {
            steeredRosterIndex = state.committedGroupMembers().getLogIndex();
            announce.run();
            tick();
        }
    }

    private void noticeLeadership() {
        if (!leads() || ledTerm != state.term()) {
            stopLeading();
        } else if (steering == null) {
            steering = new Steering(self, voters(), peers::health);
            machine.onLeading(true);
        }
    }

    private void stopLeading() {
        ledTerm = 0;
        if (steering != null) {
            steering = null;
            machine.onLeading(false);
        }
    }

    /** The library would raise its term at each timeout, and on its return depose a healthy leader. */
    @Override
    public Runnable electionTimeout() {
        int term = state.term();
        return () -> {
            if (state.role() == RaftRole.CANDIDATE && state.term() == term) {
                lostElections++;
                node.toFollower(term);
                node.runPreVote();
            }
        };
    }

    @Override
    public long electionJitterNanos() {
        return ELECTION_JITTER_NANOS << Math.min(lostElections, MAX_JITTER_DOUBLINGS);
    }

    /** What the library calls. */
    private final class Callbacks implements StateMachine, Transport {
        @Override
        public Object runOperation(long index, Object operation) {
            thread.guard(() -> {
                noticeLeadership();
                boolean ofThisTerm = state.log().getLogEntry(index).getTerm() == state.term();
                if (operation instanceof ByteString command) {
                    machine.apply(command, ofThisTerm && state.leader() != null);
                } else if (leads() && ofThisTerm) {
                    ledTerm = state.term();
                }
            });
            return operation;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            thread.guard(() -> chunks.accept(machine.image()));
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            thread.guard(() -> {
                noticeLeadership();
                machine.restore((ByteString) chunks.get(0));
            });
        }

        @Override
        public Object getNewTermOperation() {
            return RaftCodec.NEW_TERM;
        }

        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (!muted) {
                thread.guard(() -> link.send(node, target, message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }
}
