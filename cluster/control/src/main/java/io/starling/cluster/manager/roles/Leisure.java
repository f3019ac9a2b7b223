package io.starling.cluster.manager.roles;

import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;

/**
 * Whether nodes have time for a further role. To give one to those that have none only moves the shortage, and adds the copying
 * and the messages. Time that a machine's host withholds is no more to be had than time that is used.
 */
record Leisure(Configuration configuration, Roll roll) {
    /** Of the busiest thread among a node's roles. */
    private static final double MOST_BUSY = 0.5;

    boolean ofMost(Collection<NodeRecord> nodes) {
        return 2 * nodes.stream().filter(node -> busy(node) > MOST_BUSY).count() <= nodes.size();
    }

    /** Of those that could have a role and do not. */
    boolean ofOthers(Collection<NodeRecord> able, Collection<NodeRecord> holders) {
        return ofMost(able.stream().filter(node -> !holders.contains(node)).toList());
    }

    private double busy(NodeRecord node) {
        Heartbeat beat = roll.of(node).map(contact -> contact.beat()).orElse(Heartbeat.getDefaultInstance());
        double ofHost = beat.getHost().getRegionsCount() > 0 ? beat.getHost().getBusy() : 0;
        double ofLedger =
                beat.getLedger().getCopiesCount() > 0 ? beat.getLedger().getBusy() : 0;
        double ofGateway =
                Configuration.isGateway(node) ? beat.getVitals().getGateway().getBusy() : 0;
        return Math.max(ofHost, Math.max(ofLedger, ofGateway));
    }
}
