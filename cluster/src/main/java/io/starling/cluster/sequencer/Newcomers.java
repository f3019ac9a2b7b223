package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.Map;

/** Eases in the processes that join under load. Their code is not compiled yet, and everybody waits for a late host. */
final class Newcomers {
    private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(2_000);
    private static final int DOUBLINGS = 5;

    private final ClusterState state;
    private final Map<Peer, Long> joinedNanos = new HashMap<>();
    private long seenVersion;
    private long nowNanos;

    Newcomers(ClusterState state) {
        this.state = state;
        seenVersion = state.version();
    }

    /** Takes whether there is a load. While there is none, no query would wait for a newcomer. */
    void refresh(boolean loaded, long nowNanos) {
        this.nowNanos = nowNanos;
        joinedNanos.values().removeIf(joined -> nowNanos - joined >= DOUBLINGS * DOUBLING_NANOS);
        if (loaded && state.version() > seenVersion) {
            state.members().values().stream()
                    .filter(node -> node.getAdmission() > seenVersion)
                    .forEach(node -> joinedNanos.put(node.getPeer(), nowNanos));
        }
        seenVersion = state.version();
    }

    boolean includes(Peer process) {
        return joinedNanos.containsKey(process);
    }

    /** The most regions that the node should have by now. */
    int allowance(NodeRecord node) {
        Long joined = joinedNanos.get(node.getPeer());
        return joined == null ? Integer.MAX_VALUE : 1 << (int) ((nowNanos - joined) / DOUBLING_NANOS);
    }
}
