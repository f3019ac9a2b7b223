package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.consensus.Lead;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sources.Watermarks;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.tickets.Speakers;
import io.starling.cluster.tickets.Witness;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.ClearNotice;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LeaderMessage;
import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.Steps;
import io.starling.cluster.wire.Word;
import io.starling.cluster.wire.WriterRecord;
import io.starling.model.Invariant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One spell of leadership: proposes one cut at a time, as an entry of the Raft log, and publishes each once it is
 * committed.
 *
 * <p>A commit is the only proof of leadership that it trusts. A cut also answers the read barriers of
 * all beats that arrived before it was proposed: whatever was committed before they were sent precedes it.
 */
final class Cutter {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(400);
    /** While nothing waits for a cut, but subscribers must learn that their results are fresh. */
    private static final long WATCHED_NANOS = MILLISECONDS.toNanos(50);

    private static final long UNWATCHED_NANOS = MILLISECONDS.toNanos(100);

    /** While some shard stores nothing, every step must be kept. Past this many, only changes are committed. */
    private static final int MOST_UNSTORED_STEPS = 3_000;

    private static final int STEPS_PER_MESSAGE = 200;

    private final Env env;
    private final ClusterState state;
    private final Lead consensus;
    private final CutMeters meters;
    private final SnapshotClock clock;
    private final DowntimeJudge downtime;
    private final LedgerDisks disks;
    private final GatewayLogs logs;
    private final Watermarks watermarks;
    private final Speakers speakers;
    private final SealNews seals = new SealNews();
    private final ManagerLink manager;
    private final Timetable timetable;
    private final Inflow inflow = new Inflow();
    private final Timer timer;
    private final long electedNanos;

    private @Nullable Proposal proposal;
    /** Of the cut before the one that is being applied. Read barriers rest on it. */
    private long previousSnapshot;

    private long proposedNanos;
    private long retryNanos;
    private long publishedNanos;
    private boolean committedAny;

    private record Proposal(
            StateEntry entry,
            long previous,
            long majorityAgeNanos,
            Map<String, GatewayLogs.Asked> asked,
            ClearNotice clear) {}

    Cutter(
            Env env,
            ClusterState state,
            Lead consensus,
            Pulses pulses,
            Speakers speakers,
            CutMeters meters,
            String lostLeader) {
        this.env = env;
        this.state = state;
        this.consensus = consensus;
        this.meters = meters;
        this.speakers = speakers;
        speakers.onElected(state.configuration().isMember(env.self().node(), env.incarnation()));
        clock = new SnapshotClock(state);
        disks = new LedgerDisks(state);
        logs = new GatewayLogs(state, disks, env.random(), lostLeader, env.nanos());
        downtime = new DowntimeJudge(state, logs);
        watermarks = new Watermarks(state);
        timetable = new Timetable(env.nanos());
        manager = new ManagerLink(env, state, consensus, pulses, clock, logs, watermarks, speakers);
        timer = new Timer(env, this::advance);
        electedNanos = env.nanos();
        proposedNanos = electedNanos;
        publishedNanos = electedNanos;
        previousSnapshot = state.snapshot();
    }

    void stop() {
        timer.cancel();
        manager.stop();
    }

    /** A leader whose cuts have stopped may have been deposed. Without its echo, the node turns to the witnesses. */
    void onWord(Address from, Word word) {
        take(word);
        if (from.node().equals(word.getNode())) {
            logs.onSpoken(from.node(), env.nanos());
        }
        if (committedAny && env.nanos() - publishedNanos < 2 * idleNanos()) {
            Witness.echo(env, from, word, 0);
        }
    }

    private void take(Word word) {
        if (speakers.onWord(word, env.nanos())) {
            timetable.wantBy(env.nanos());
        }
    }

    void onMessage(Address from, CutMessage message) {
        Configuration configuration = state.configuration();
        if (message.getCluster() != configuration.cluster()
                || !configuration.isMember(from.node(), message.getIncarnation())) {
            return;
        }
        if (message.getBeat().hasWord()) {
            take(message.getBeat().getWord());
        } else if (logs.hasHeardFrom(from.node())) {
            speakers.onSignOfLife(from.node(), message.getIncarnation(), env.nanos());
        }
        if (message.hasBeat()) {
            logs.onBeat(from.node(), message.getBeat(), env.nanos());
            watermarks.onBeat(from.node(), message.getBeat(), env.nanos());
            inflow.onBeat(message.getBeat());
            if (message.getBeat().getBarrier()) {
                // It is ready along with its beat's batch, but does not wait long for a ledger that is stuck.
                timetable.wantBy(env.nanos() + 2 * timetable.roundNanos());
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
        if (manager.advice().hasMajorityNanos()) {
            speakers.onMajority(manager.advice().getMajorityNanos());
        }
        timetable.setRoundNanos(inflow.roundNanos(manager.advice()));
        if (manager.change().isPresent()) {
            timetable.wantBy(env.nanos() + timetable.roundNanos());
        }
    }

    /** Follows each cut that was not void. */
    void onApplied(StateEntry entry) {
        if (entry.hasReconfiguration()) {
            disks.onReconfigured();
            logs.onReconfigured(env.nanos());
        }
        disks.onCommitted();
        logs.onCommitted();
        Proposal own = proposal;
        proposal = null;
        if (own != null && own.entry.getNonce() == entry.getNonce()) {
            meters.onCommitted(state.snapshot(), env.nanos() - proposedNanos);
            clock.onCommitted();
            publish(own);
        }
        previousSnapshot = state.snapshot();
        manager.onApplied(entry);
    }

    /** Proposes the next cut if it is time, and makes sure of being called again when it will be. */
    void advance() {
        long now = env.nanos();
        Advice advice = manager.advice();
        long dueNanos = proposal != null ? retryNanos : nextDueNanos(now);
        if (dueNanos - now > 0) {
            timer.setAt(dueNanos);
        } else if (proposal != null) {
            submit(proposal, now);
        } else if (now - (advice.hasMajorityNanos() ? advice.getMajorityNanos() : electedNanos) < Lease.TERM_NANOS
                && clock.offsetMicros().isPresent()) {
            propose(advice, now);
        }
    }

    private long nextDueNanos(long nowNanos) {
        logs.readyNanos(nowNanos).ifPresent(arrivedNanos -> timetable.onReady(arrivedNanos, nowNanos));
        return timetable.hasOpenRound() && logs.areAllIn(timetable.openRoundNanos(), timetable.roundNanos())
                ? nowNanos
                : timetable.deadlineNanos(idleNanos());
    }

    private long idleNanos() {
        return logs.areWatched() || !committedAny ? WATCHED_NANOS : UNWATCHED_NANOS;
    }

    private void propose(Advice advice, long nowNanos) {
        if (timetable.hasOpenRound()) {
            meters.onProposed(nowNanos - timetable.openRoundNanos());
        }
        inflow.onCut(nowNanos - proposedNanos, advice);
        timetable.onCut(nowNanos);
        timetable.setRoundNanos(inflow.roundNanos(advice));
        Map<String, GatewayLogs.Asked> asked = logs.takeAsked(nowNanos);
        disks.beforeProposal();
        long stored = disks.stored();
        if (state.number() - stored > MOST_UNSTORED_STEPS
                && committedAny
                && manager.change().isEmpty()) {
            // A ledger node that returns reports only to a cutter from which it has had the newest step.
            sendStep();
            timer.setAt(nowNanos + idleNanos());
            return;
        }
        Commit.Builder commit = Commit.newBuilder().setStored(stored).setKept(disks.kept(stored));
        long time = clock.plan(commit, nowNanos);
        ClearNotice clear = speakers.plan(state, advice.getSlowStandbysMap(), commit.getClearBuilder(), time, nowNanos)
                .setPeriodNanos(idleNanos())
                .build();
        inflow.setOverdue(clear.getOverdue());
        logs.plan(commit, speakers, clear, time, timetable.roundNanos(), nowNanos);
        long snapshot = downtime.plan(commit, time, advice.getTripNanos());
        Invariant.check(
                commit.getSettled() <= state.snapshot() && state.snapshot() < snapshot,
                "Cut %d at %d would follow %d and settle %d",
                state.number() + 1,
                snapshot,
                state.snapshot(),
                commit.getSettled());
        StateEntry.Builder entry = StateEntry.newBuilder()
                .setNumber(state.number() + 1)
                .setSnapshot(snapshot)
                .setNonce(env.random().nextLong())
                .setCommit(commit);
        manager.change().ifPresent(entry::setReconfiguration);
        watermarks.plan(entry, nowNanos);
        // Until most members have answered a new leader, its cuts renew no lease, and gateways use what is left of
        // theirs.
        long majorityAgeNanos = advice.hasMajorityNanos() ? nowNanos - advice.getMajorityNanos() : 2 * Lease.TERM_NANOS;
        proposal = new Proposal(entry.build(), state.snapshot(), majorityAgeNanos, asked, clear);
        proposedNanos = nowNanos;
        submit(proposal, nowNanos);
    }

    /** A repeat is the same entry, so that a slow commit of the first is still published. A commit may take two trips. */
    private void submit(Proposal own, long nowNanos) {
        retryNanos = nowNanos + RETRY_NANOS + 2 * manager.advice().getTripNanos();
        timer.setAt(retryNanos);
        consensus.propose(own.entry.toByteString());
    }

    private void publish(Proposal own) {
        Invariant.check(
                own.previous == previousSnapshot,
                "Cut %d was worked out after snapshot %d, but follows %d",
                state.number(),
                own.previous,
                previousSnapshot);
        sendStep(); // First, since every result waits for it.
        long now = env.nanos();
        Advice advice = manager.advice();
        CutNotice common = CutNotice.newBuilder()
                .setNumber(state.number())
                .setSnapshot(state.snapshot())
                .setPrevious(own.previous)
                .setMajorityAgeNanos(own.majorityAgeNanos)
                .setSettled(state.commit().getSettled())
                .setClear(own.clear)
                .setAbsorbed(state.snapshot() - disks.lagMicros())
                .setHostLag(advice.getHostLag())
                .setRoundNanos(inflow.nextRoundNanos(advice))
                .setCutterNanos(now)
                .setClockGapMicros(state.commit().getClockGapMicros())
                .setGrowthLimit(advice.getGrowthLimit())
                .build();
        for (NodeRecord gateway : state.configuration().gateways()) {
            String node = Configuration.name(gateway);
            CutNotice.Builder notice = common.toBuilder().setTrailing(logs.keepsTrailing(node));
            GatewayLogs.Asked asked = own.asked.get(node);
            // The cut may have admitted another process of that name, whose clock the beat was not on.
            if (asked != null && logs.hasHeardFrom(node)) {
                notice.setAskedNanos(asked.beat().getSentNanos());
                notice.getClearBuilder().setAskedAgeNanos(asked.ageNanos());
                MapCatalog maps = state.configuration().maps();
                if (asked.beat().hasMapsVersion() && asked.beat().getMapsVersion() < maps.getVersion()) {
                    notice.setMaps(maps);
                }
            }
            watermarks.describe(node, notice);
            WriterRecord log = logs.logOf(node);
            if (log != null) {
                notice.setWriter(log);
            }
            var message =
                    CutMessage.newBuilder().setIncarnation(gateway.getPeer().getIncarnation());
            env.send(new Address(node, Address.WRITES), wrap(message.setNotice(notice)), Traffic.URGENT);
        }
        logs.onPublished();
        manager.onPublished(now - publishedNanos);
        seals.announce(env, state);
        publishedNanos = now;
        committedAny = true;
    }

    private void sendStep() {
        Envelope step = stepsFrom(state.number());
        state.configuration()
                .keepers()
                .forEach(node -> env.send(new Address(node, Address.LEDGER), step, Traffic.URGENT));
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
}
