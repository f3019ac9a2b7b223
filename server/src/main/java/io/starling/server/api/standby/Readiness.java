package io.starling.server.api.standby;

import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Unready;
import io.starling.server.api.intake.Connection;
import java.util.Optional;

/** What a caller is told of readiness: this node's own, and that of a node that stands by and has passed it here. */
public final class Readiness {
    private Readiness() {}

    /** Why the caller should go to another node. */
    public static Optional<String> objection(QueryPort queries, Connection caller) {
        return ofLeavingNode(caller).or(() -> queries.unready().map(Unready::reason));
    }

    /** Why a health check that was passed here must fail, however well this node is. */
    public static Optional<String> ofPassingNode(Connection caller) {
        return ofLeavingNode(caller)
                .or(() -> StampedBytes.isFromNodeThatWantsNoNewCallers(caller)
                        ? Optional.of("The node's link to the gateways is too slow for new callers. Try another node.")
                        : Optional.empty());
    }

    private static Optional<String> ofLeavingNode(Connection caller) {
        return StampedBytes.isFromLeavingNode(caller)
                ? Optional.of("The node is being drained, or its link to the gateways is slow. Try another node.")
                : Optional.empty();
    }
}
