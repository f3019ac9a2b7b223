package io.starling.server.process;

import io.starling.cluster.env.NodeSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * All that a node's process needs to start. One that would be unsafe cannot be constructed.
 *
 * @param cores decides how many threads the node has
 */
public record NodeConfig(
        String cluster, NodeSettings settings, Path folder, Listeners listeners, Security security, int cores) {
    /** The addresses to bind, which may differ from those that the node gives out. */
    public record Listeners(
            InetSocketAddress nodes, Optional<InetSocketAddress> api, Optional<InetSocketAddress> metrics) {}

    /** With {@code open}, the operator accepts that anyone who can reach a port may use it. */
    public record Security(Optional<Path> tlsFolder, Optional<Path> tokensFile, List<String> origins, boolean open) {}

    public NodeConfig {
        if (!cluster.matches("[\\w.-]{1,64}")) {
            throw new IllegalArgumentException("The cluster's name '" + cluster
                    + "' must have 1 to 64 letters, digits, dots, dashes or underscores.");
        }
        if (!security.open()) {
            boolean tls = security.tlsFolder().isPresent();
            requireBeyondLoopback(listeners.nodes(), tls, "--tls");
            Stream.concat(listeners.api().stream(), listeners.metrics().stream())
                    .forEach(address -> requireBeyondLoopback(
                            address, tls && security.tokensFile().isPresent(), "--tls and --tokens"));
        }
    }

    private static void requireBeyondLoopback(InetSocketAddress address, boolean given, String flags) {
        if (!given && !address.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(address.getHostString() + ":" + address.getPort()
                    + " can be reached from other machines, so it needs " + flags
                    + ". `starling certs` makes the files. On a network that you trust, pass --open instead.");
        }
    }
}
