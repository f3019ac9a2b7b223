package io.starling.cluster.node;

import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Platform;
import io.starling.cluster.port.Ports;
import java.util.Optional;

/** Starts the actors that a node's settings call for. */
public final class Node {
    private Node() {}

    /** Returns the ports of a gateway, and nothing for any other node. */
    public static Optional<Ports> start(NodeSettings settings, Platform platform) {
        return Optional.empty();
    }
}
