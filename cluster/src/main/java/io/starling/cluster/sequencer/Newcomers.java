package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Eases in the processes that join under load. Their code is not compiled yet, and everybody waits for a late host or
 * gateway. So each first waits for its turn, with no work but what its disk brings along, and then starts with one region.
 */
final class Newcomers {
    private static final Logger LOG = LoggerFactory.getLogger(Newcomers.class);

    /** A process joins while it is still loading its classes. */
    private static final long LEAST_WAIT_NANOS = MILLISECONDS.toNanos(1_000);
    /** For about this long after its first work, a process compiles on all its cores. */
    private static final long TURN_NANOS = MILLISECONDS.toNanos(3_000);
    /** The others must send the newcomers their work, and divide their own regions anew. */
    private static final int WORKERS_PER_TURN = 3;

    private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(2_000);
    private static final int DOUBLINGS = 5;

    private final ClusterState state;
    private final Map<Peer, Long> waitingNanos = new HashMap<>();
    private final Map<Peer, Long> startedNanos = new HashMap<>();
    private long seenVersion;
    private long nowNanos;
    private boolean loaded;
    private boolean watched;

    Newcomers(ClusterState state) {
        this.state = state;
        seenVersion = state.version();
    }

    /** Takes whether there are objects. While there are none, no query would wait for a newcomer. */
    void refresh(boolean loaded, long nowNanos) {
        this.nowNanos = nowNanos;
        this.loaded = loaded;
        startedNanos.values().removeIf(started -> nowNanos - started >= DOUBLINGS * DOUBLING_NANOS);
        if (state.version() > seenVersion) {
            waitingNanos.keySet().removeIf(peer -> !state.isMember(peer));
            state.members().values().forEach(this::follow);
        }
        seenVersion = state.version();
    }

    /** Makes the processes that the change admits wait, if a subscriber would notice them. */
    void admit(Reconfiguration.Builder change) {
        for (NodeRecord.Builder node : change.getJoinedBuilderList()) {
            if (!state.isMember(node.getPeer())) {
                node.setWaiting(loaded && watched);
            }
        }
    }

    /** Ends the wait of those whose turn it is. */
    void plan(List<Presence> present, Reconfiguration.Builder change) {
        watched = state.outage().isEmpty()
                && present.stream()
                        .anyMatch(presence -> presence.vitals.getGateway().getStreams() > 0);
        state.members().values().stream()
                .filter(this::isDue)
                .sorted(Comparator.comparingLong(NodeRecord::getAdmission))
                .limit(room())
                .forEach(node -> {
                    LOG.info("It is the turn of {} to take work", Spread.name(node));
                    change.addJoined(node.toBuilder().setWaiting(false));
                });
    }

    /** Whether some process waits for its turn, or is having it. */
    boolean areArriving() {
        return !waitingNanos.isEmpty() || (watched && inTurn() > 0);
    }

    /** Whether the process has joined lately, and is not yet up to a whole share of the work. */
    boolean includes(Peer process) {
        return startedNanos.containsKey(process) || waitingNanos.containsKey(process);
    }

    /** The most regions that the node should have by now. */
    int allowance(NodeRecord node) {
        Long started = startedNanos.get(node.getPeer());
        return started == null ? Integer.MAX_VALUE : 1 << (int) ((nowNanos - started) / DOUBLING_NANOS);
    }

    private void follow(NodeRecord node) {
        if (node.getWaiting()) {
            waitingNanos.putIfAbsent(node.getPeer(), nowNanos);
        } else if (waitingNanos.remove(node.getPeer()) != null || (loaded && node.getAdmission() > seenVersion)) {
            startedNanos.putIfAbsent(node.getPeer(), nowNanos);
        }
    }

    private boolean isDue(NodeRecord node) {
        return node.getWaiting()
                && nowNanos - waitingNanos.computeIfAbsent(node.getPeer(), peer -> nowNanos) >= LEAST_WAIT_NANOS
                && node.getSlowUntil() <= state.snapshot();
    }

    private long room() {
        if (waitingNanos.isEmpty() || !loaded || !watched) {
            return Long.MAX_VALUE;
        }
        long inTurn = inTurn();
        long working = state.members().values().stream()
                .filter(node -> !state.isResting(node))
                .count();
        return Math.max(0, Math.max(1, (working - inTurn) / WORKERS_PER_TURN) - inTurn);
    }

    private long inTurn() {
        return startedNanos.values().stream()
                .filter(started -> nowNanos - started < TURN_NANOS)
                .count();
    }
}
