package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Lease;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LeaderMessage;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.Steps;
import io.starling.cluster.wire.Turn;
import io.starling.cluster.wire.WriterRecord;
import java.util.Map;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One spell of leadership: proposes one entry at a time, and publishes each as a cut once it is committed.
 *
 * <p>The commit of an entry is the only proof of leadership that it trusts. An entry also answers the read barriers of
 * all beats that arrived before it was proposed: whatever was committed before they were sent precedes it.
 */
final class Cutter {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(400);
    /** How long a cut waits for a late gateway or disk. What misses it goes into the next. */
    private static final long GRACE_NANOS = MILLISECONDS.toNanos(4);
    /** While nothing waits for a cut, but subscribers must learn that their results are fresh. */
    private static final long WATCHED_NANOS = MILLISECONDS.toNanos(50);

    private static final long UNWATCHED_NANOS = MILLISECONDS.toNanos(100);
    /** While some shard stores nothing, every step must be kept. Past this many, only changes are committed. */
    private static final int MOST_UNSTORED_STEPS = 3_000;

    private static final int STEPS_PER_MESSAGE = 200;

    private final Env env;
    private final ClusterState state;
    private final Consensus consensus;
    private final DoubleConsumer commitSeconds;
    private final SnapshotClock clock = new SnapshotClock();
    private final Disks disks;
    private final Writers writers;
    private final ManagerLink manager;

    private @Nullable Proposal proposal;
    private long proposedNanos;
    private long publishedNanos;
    /** Since when something has waited for a cut. */
    private @Nullable Long wantedNanos;

    private boolean reported;
    private boolean allIn;
    private boolean committedAny;
    private long wakeNanos;
    private boolean stopped;

    private record Proposal(long nonce, long previous, long majorityAgeNanos, Map<String, Long> asked) {}

    Cutter(Env env, ClusterState state, Consensus consensus, DoubleConsumer commitSeconds) {
        this.env = env;
        this.state = state;
        this.consensus = consensus;
        this.commitSeconds = commitSeconds;
        disks = new Disks(state);
        writers = new Writers(state, disks, env.random());
        manager = new ManagerLink(env, state, consensus, clock, writers);
        wakeNanos = env.nanos();
        publishedNanos = wakeNanos - UNWATCHED_NANOS;
    }

    void stop() {
        stopped = true;
        manager.stop();
    }

    void onMessage(Address from, CutMessage message) {
        Configuration configuration = state.configuration();
        if (message.getCluster() != configuration.cluster()
                || !configuration.isMember(from.node(), message.getIncarnation())) {
            return;
        }
        reported = true;
        if (message.hasBeat()) {
            writers.onBeat(from.node(), message.getBeat(), env.nanos());
            if (message.getBeat().getBarrier()) {
                want();
            }
        } else if (configuration.keepers().contains(from.node())) {
            disks.onHoldings(from.node(), message.getIncarnation(), message.getHoldings());
            if (message.getHoldings().getLacks() != 0) {
                env.send(from, stepsFrom(message.getHoldings().getLacks()));
            }
        }
    }

    void onAdvice(LeaderMessage message) {
        manager.onAdvice(message);
        if (manager.change().isPresent()) {
            want();
        }
    }

    /** Follows each entry that was not void. */
    void onApplied(StateEntry entry) {
        if (entry.hasReconfiguration()) {
            disks.onReconfigured();
            writers.onReconfigured();
        }
        disks.onCommitted();
        writers.onCommitted();
        Proposal own = proposal;
        proposal = null;
        reported = true;
        if (own != null && own.nonce == entry.getNonce()) {
            commitSeconds.accept((env.nanos() - proposedNanos) / 1e9);
            publish(own);
        }
        manager.onApplied(entry);
    }

    /** Proposes the next entry if it is time, and makes sure of being called again when it will be. */
    void advance() {
        Advice advice = manager.advice();
        if (reported && proposal == null) {
            reported = false;
            if (wantedNanos == null && writers.haveNews()) {
                want();
            }
            allIn = writers.areAllIn();
        }
        long now = env.nanos();
        long waitNanos = dueNanos(advice.getGatherNanos()) - now;
        if (waitNanos > 0) {
            wakeIn(waitNanos);
        } else if (advice.hasMajorityNanos()
                && now - advice.getMajorityNanos() < Lease.TERM_NANOS
                && clock.offsetMicros().isPresent()) {
            propose(advice, now);
        }
    }

    private void want() {
        wantedNanos = wantedNanos == null ? env.nanos() : wantedNanos;
    }

    /** The gateways beat once they have gathered for so long after a cut, but at once after a new leader's first. */
    private long dueNanos(long gatherNanos) {
        if (proposal != null) {
            return proposedNanos + RETRY_NANOS;
        } else if (wantedNanos == null) {
            return publishedNanos + Math.max(gatherNanos + 2 * GRACE_NANOS, idleNanos());
        } else if (allIn) {
            return wantedNanos;
        }
        return wantedNanos + Math.max(GRACE_NANOS, publishedNanos - wantedNanos + gatherNanos + 2 * GRACE_NANOS);
    }

    private long idleNanos() {
        return writers.areWatched() || !committedAny ? WATCHED_NANOS : UNWATCHED_NANOS;
    }

    private void propose(Advice advice, long nowNanos) {
        long stored = disks.stored();
        if (state.number() - stored > MOST_UNSTORED_STEPS
                && committedAny
                && manager.change().isEmpty()) {
            // A ledger node that returns reports only to a cutter from which it has had the newest step.
            sendStep();
            publishedNanos = nowNanos;
            wantedNanos = null;
            wakeIn(idleNanos());
            return;
        }
        long snapshot = clock.next(state.snapshot(), nowNanos);
        Commit.Builder commit = Commit.newBuilder().setStored(stored).setKept(disks.kept(stored));
        writers.plan(commit, snapshot, NANOSECONDS.toMicros(advice.getGatherNanos()), nowNanos);
        StateEntry.Builder entry = StateEntry.newBuilder()
                .setNumber(state.number() + 1)
                .setSnapshot(snapshot)
                .setNonce(env.random().nextLong())
                .setCommit(commit);
        manager.change().ifPresent(entry::setReconfiguration);
        proposal =
                new Proposal(entry.getNonce(), state.snapshot(), nowNanos - advice.getMajorityNanos(), writers.asked());
        proposedNanos = nowNanos;
        wantedNanos = null;
        wakeIn(RETRY_NANOS);
        consensus.propose(entry.build().toByteString());
    }

    private void publish(Proposal own) {
        long now = env.nanos();
        Advice advice = manager.advice();
        Turn common = Turn.newBuilder()
                .setNumber(state.number())
                .setSnapshot(state.snapshot())
                .setPrevious(own.previous)
                .setMajorityAgeNanos(own.majorityAgeNanos)
                .setSettled(state.commit().getSettled())
                .setRefusing(!writers.refusing(now).isEmpty())
                .setAbsorbed(Math.min(disks.appliedSnapshot(), state.snapshot() - advice.getHostLagMicros()))
                .setGatherNanos(advice.getGatherNanos())
                .setRoom(advice.getRoom())
                .build();
        for (NodeRecord gateway : state.configuration().gateways()) {
            String node = Configuration.name(gateway);
            Turn.Builder turn = common.toBuilder();
            Long askedNanos = own.asked.get(node);
            // The entry may have admitted another process of that name, whose clock the beat was not on.
            if (askedNanos != null && writers.hasHeardFrom(node)) {
                turn.setAskedNanos(askedNanos);
            }
            WriterRecord log = writers.logOf(node);
            if (log != null) {
                turn.setWriter(log);
            }
            var message =
                    CutMessage.newBuilder().setIncarnation(gateway.getPeer().getIncarnation());
            env.send(new Address(node, Address.WRITES), wrap(message.setTurn(turn)));
        }
        sendStep();
        writers.onPublished(now);
        manager.onPublished(now - publishedNanos);
        publishedNanos = now;
        committedAny = true;
    }

    private void sendStep() {
        Envelope step = stepsFrom(state.number());
        state.configuration().keepers().forEach(node -> env.send(new Address(node, Address.LEDGER), step));
    }

    private Envelope stepsFrom(long first) {
        var steps = Steps.newBuilder();
        state.stepsFrom(first).stream().limit(STEPS_PER_MESSAGE).forEach(steps::addSteps);
        return wrap(CutMessage.newBuilder().setSteps(steps));
    }

    private Envelope wrap(CutMessage.Builder message) {
        return Envelope.newBuilder()
                .setCuts(message.setCluster(state.configuration().cluster()))
                .build();
    }

    private void wakeIn(long delayNanos) {
        long now = env.nanos();
        if (wakeNanos - now > 0 && wakeNanos - now <= delayNanos) {
            return;
        }
        wakeNanos = now + delayNanos;
        long own = wakeNanos;
        env.schedule(delayNanos, () -> {
            if (!stopped && wakeNanos == own) {
                wakeNanos = env.nanos();
                advance();
            }
        });
    }
}
