package io.starling.cluster.simulation;

import java.util.List;

/**
 * The first message that shows some change. It has not left yet.
 *
 * @param nodes those that the change concerns
 */
record Moment(Kind kind, String sender, List<String> nodes) {
    enum Kind {
        LEADER,
        VOTERS,
        COPIES,
        REGIONS,
        GATEWAYS,
        /** A sort of message that its sender has not sent for a second. It needs no knowledge of the protocols. */
        RARE
    }
}
