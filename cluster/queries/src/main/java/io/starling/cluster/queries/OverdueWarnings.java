package io.starling.cluster.queries;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.View;
import java.util.List;

/**
 * Spreads the word of overdue writes while no leader tells of them. The last cuts may have passed those writes, since nobody heard
 * their node then. A gateway that still gets cuts ignores the word, because its leader will give the verdict.
 */
final class OverdueWarnings {
    private final Env env;
    private final Timeline timeline;
    private List<Peer> gateways = List.of();

    OverdueWarnings(Env env, Timeline timeline) {
        this.env = env;
        this.timeline = timeline;
    }

    void onView(View view) {
        gateways = view.getGatewaysList();
    }

    /** Returns whether results have just turned stale. */
    boolean onWord(Address from, Envelope word) {
        if (!timeline.haveCutsStopped(env.nanos())) {
            return false;
        }
        if (from.node().equals(env.self().node()) && env.self().slot() == Address.QUERIES) {
            gateways.stream()
                    .filter(peer -> !peer.getNode().equals(from.node()))
                    .forEach(peer -> env.send(new Address(peer.getNode(), Address.QUERIES), word));
        }
        return timeline.markAllStale();
    }
}
