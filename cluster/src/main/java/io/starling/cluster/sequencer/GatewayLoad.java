package io.starling.cluster.sequencer;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How loaded the gateways are, by their queries or their writes, whichever is more. At 1 there should be more of them. */
final class GatewayLoad {
    /** Of the thread for queries, which is the one part of a gateway that more cores do not help. */
    private static final double MOST_BUSY = 0.4;

    /** What that thread spends on hearing from a thousand hosts. */
    private static final double GATHERING_BUSY = 0.14;

    /** Above this, a gateway's door fills up within a failover. */
    private static final double MOST_WRITES_PER_SECOND = 500_000;

    private static final int SMOOTHING_ROUNDS = 16;

    private final ClusterState state;
    private final Roster roster;
    private Map<Peer, Long> offered = Map.of();
    private long measuredNanos;
    private double load;

    GatewayLoad(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
    }

    /** Takes in the newest reports, and returns the smoothed mean. */
    double measure(List<NodeRecord> gateways, long nowNanos) {
        Map<Peer, Long> before = offered;
        offered = new HashMap<>();
        double busy = 0;
        double writes = 0;
        for (NodeRecord gateway : gateways) {
            Presence presence = roster.of(Spread.name(gateway));
            if (presence != null && presence.writes.getOffered() > 0) {
                long count = presence.writes.getOffered();
                offered.put(gateway.getPeer(), count);
                writes += (double) (count - before.getOrDefault(gateway.getPeer(), count));
            }
            busy += presence == null ? 0 : presence.vitals.getGateway().getBusy();
        }
        double byQueries = busy / (MOST_BUSY + GATHERING_BUSY * Growth.crowding(state));
        double byWrites = writes * 1e9 / (double) Math.max(1, nowNanos - measuredNanos) / MOST_WRITES_PER_SECOND;
        measuredNanos = nowNanos;
        load += (Math.max(byQueries, byWrites) / Math.max(1, gateways.size()) - load) / SMOOTHING_ROUNDS;
        return load;
    }
}
