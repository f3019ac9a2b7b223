package io.starling.cluster.node;

import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import java.util.Optional;

/**
 * A running node's ways in.
 *
 * @param ports present on a gateway
 */
@SuppressWarnings("DoNotCallSuggester")
public record Node(AdminPort admin, Optional<Ports> ports) {
    /** Starts the actors that the settings call for. */
    public static Node start(NodeSettings settings, Platform platform) {
        throw new IllegalStateException("The actors of " + settings.name() + " are not wired to " + platform);
    }
}
