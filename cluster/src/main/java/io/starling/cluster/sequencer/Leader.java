package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.wire.AdminAnswer;
import io.starling.cluster.wire.AdminCall;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.SequencerMessage;
import io.starling.cluster.wire.StateEntry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One spell of leadership: proposes one entry at a time, and publishes each as a cut once it is committed.
 *
 * <p>The commit of an entry is the only proof of leadership that it trusts. An entry also answers the read barriers of
 * all heartbeats that arrived before it was proposed: whatever was committed before they were sent precedes it.
 */
final class Leader {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(400);
    private static final long ANNOUNCE_NANOS = MILLISECONDS.toNanos(100);
    private static final long LISTEN_NANOS = MILLISECONDS.toNanos(10);
    private static final long STATUS_NANOS = MILLISECONDS.toNanos(100);

    private final Env env;
    private final NodeSettings settings;
    private final ClusterState state;
    private final Consensus consensus;
    private final CutTimes cutTimes = new CutTimes();
    private final Roster roster;
    private final Commits commits;
    private final Settlement settlement;
    private final SnapshotClock clock;
    private final Planner planner;
    private final LateHosts lateHosts;
    private final MemoryWatch memory;
    private final Views views;
    private final ClusterMeters meters;

    private @Nullable Proposal proposal;
    private @Nullable ByteString status;
    private long statusNanos;
    private long proposedNanos;
    private long announcedNanos;
    private long wakeNanos;
    private boolean committedAny;
    private boolean wanted = true;
    private boolean stopped;

    Leader(
            Env env,
            NodeSettings settings,
            ClusterState state,
            Consensus consensus,
            Sequencer.Past past,
            ClusterMeters meters) {
        this.env = env;
        this.settings = settings;
        this.state = state;
        this.consensus = consensus;
        this.meters = meters;
        long now = env.nanos();
        roster = new Roster(state, cutTimes, settings, past.leader(), past.cold(), now);
        commits = new Commits(state, roster);
        settlement = new Settlement(state, roster);
        clock = new SnapshotClock(state, roster, past.lastCut());
        planner = new Planner(state, roster, commits, consensus, settings, now);
        lateHosts = new LateHosts(state, roster, planner.pace);
        memory = new MemoryWatch(state, roster);
        views = new Views(env, state, roster, consensus);
        views.onReconfigured();
        proposedNanos = now - Pace.UNWATCHED_NANOS;
        announcedNanos = now - roster.patience().periods() * ANNOUNCE_NANOS;
        wakeNanos = now;
    }

    void stop() {
        stopped = true;
    }

    void onHeartbeat(String node, Heartbeat beat) {
        if (beat.getCluster() != 0 && beat.getCluster() != state.cluster()) {
            Sequencer.sendToAgent(env, node, SequencerMessage.newBuilder().setForeign(state.cluster()));
            return;
        }
        Presence presence = roster.onHeartbeat(node, beat, env.nanos());
        wanted = wanted
                || beat.getBarrier()
                || commits.promises(beat.getLedger())
                || (presence != null && !state.isMember(presence.record.getPeer()));
        if (presence != null && beat.getHostsCount() > 0) {
            lateHosts.onReport(presence);
        }
        if (beat.hasNode()) {
            views.greet(node);
            if (presence != null && node.equals(settings.name())) {
                planner.onOwnVitals(presence, env.nanos());
            }
        }
    }

    void onCall(String node, AdminCall call) {
        long now = env.nanos();
        if (!committedAny || cutTimes.lagNanos(state.snapshot() - 1, now) > roster.timeoutNanos()) {
            return; // The caller asks again, and gives up in time.
        }
        if (call.hasDrain()) {
            roster.drain(call.getDrain());
            wanted = true;
        }
        if (planner.isTakingOver(now) && !roster.patience().crowded()) {
            return; // Its first status of a large cluster would hold up the cuts for hundreds of ms.
        }
        if (status == null || now - statusNanos > (1 + 4 * roster.patience().extraPeriods()) * STATUS_NANOS) {
            status = new StatusReport(state, roster, planner, consensus.voters(), settings.name(), now)
                    .build(consensus.laggingVoters(), memory.fullness(now).problems())
                    .toByteString();
            statusNanos = now;
        }
        Sequencer.sendToAgent(
                env,
                node,
                SequencerMessage.newBuilder()
                        .setAnswer(AdminAnswer.newBuilder().setId(call.getId()).setStatus(status)));
    }

    /** Follows each entry that was not void. */
    void onApplied(StateEntry entry) {
        if (entry.hasReconfiguration()) {
            settlement.onReconfigured();
            views.onReconfigured();
            // The status of a large cluster holds up a cut, and its map changes often.
            status = roster.patience().extraPeriods() == 0 ? null : status;
            wanted = true;
        }
        Proposal own = proposal;
        proposal = null;
        clock.onApplied(proposedNanos);
        if (own != null && own.nonce == entry.getNonce()) {
            committedAny = true;
            cutTimes.add(state.snapshot(), env.nanos());
            meters.onCut(env.nanos() - proposedNanos);
            Cut cut = Cut.newBuilder()
                    .setSnapshot(state.snapshot())
                    .setMajorityAgeNanos(own.majorityAgeNanos)
                    .setShedding(settlement.shedding())
                    .setRoom(memory.fullness(env.nanos()).room())
                    .setIndexed(lateHosts.indexed(env.nanos()))
                    .setFeedMicros(planner.feedNanos(env.nanos()) / 1000)
                    .build();
            views.publish(cut, own.settled, own.floor, own.asked);
        }
    }

    /** Proposes the next entry if it is time, and makes sure of being called again when it will be. */
    void advance() {
        long now = env.nanos();
        long pace = planner.pace.nanos();
        long waitNanos = proposal != null ? RETRY_NANOS : wanted ? pace : planner.pace.idleNanos(settlement.watched());
        if (now - proposedNanos < waitNanos) {
            wakeIn(proposedNanos + waitNanos - now);
            return;
        }
        if (now - announcedNanos >= roster.patience().periods() * ANNOUNCE_NANOS) {
            announcedNanos = now;
            views.announce(state.members().keySet());
            views.announce(consensus.voters());
            // A restarted node knows only the seeds, so a sole seed has nobody to ask.
            views.announce(settings.seeds());
            meters.update(state, roster, planner.pace, memory.fullness(now).share());
        }
        if (!roster.hearsMajority(now) || !clock.canTell(consensus.voters())) {
            wakeIn(LISTEN_NANOS);
            return;
        }
        propose(now);
        wakeIn(pace);
    }

    private void propose(long nowNanos) {
        StateEntry.Builder entry = StateEntry.newBuilder()
                .setNumber(state.number() + 1)
                .setSnapshot(clock.next(consensus.voters(), nowNanos))
                .setNonce(env.random().nextLong());
        Reconfiguration change = planner.plan(nowNanos);
        if (state.cluster() == 0) {
            change = change.toBuilder()
                    .setCluster(env.random().nextLong() | 1)
                    .setSolo(consensus.voters().size() == 1)
                    .build();
        }
        if (!change.equals(Reconfiguration.getDefaultInstance())) {
            entry.setReconfiguration(change);
        }
        commits.plan(entry);
        Map<Peer, Long> asked = new HashMap<>();
        for (Peer gateway : settlement.gateways()) {
            Presence presence = roster.of(gateway.getNode());
            if (presence != null) {
                asked.put(gateway, presence.sentNanos);
            }
        }
        proposal = new Proposal(
                entry.getNonce(), state.snapshot(), settlement.settled(), roster.majorityAgeNanos(nowNanos), asked);
        proposedNanos = nowNanos;
        wanted = false;
        consensus.propose(entry.build().toByteString());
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

    private record Proposal(long nonce, long floor, long settled, long majorityAgeNanos, Map<Peer, Long> asked) {}
}
