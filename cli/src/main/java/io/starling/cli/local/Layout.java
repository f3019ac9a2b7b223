package io.starling.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A local cluster's names and ports, which its folder remembers.
 *
 * @param founders how many nodes it was made with, up to three. Their names depend on it.
 */
record Layout(String cluster, int port, int founders, int nodes) {
    static final int MOST_GATEWAYS = 8;

    private static final String FILE = "cluster.properties";
    private static final int MOST_FOUNDERS = 3;

    Layout {
        if (nodes < 1) {
            throw new IllegalArgumentException("--nodes is " + nodes + ", and must be at least 1.");
        }
        if (port < 1 || (long) port + MOST_GATEWAYS + nodes > 65_536) {
            throw new IllegalArgumentException(
                    "--port " + port + " leaves no room for " + nodes + " nodes below 65536.");
        }
    }

    static Layout create(int nodes, int port) {
        return new Layout(
                "local-" + UUID.randomUUID().toString().substring(0, 8), port, Math.min(nodes, MOST_FOUNDERS), nodes);
    }

    static Optional<Layout> read(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        var saved = new Properties();
        try (Reader in = Files.newBufferedReader(file)) {
            saved.load(in);
            return Optional.of(new Layout(
                    saved.getProperty("cluster", ""),
                    Integer.parseInt(saved.getProperty("port", "")),
                    Integer.parseInt(saved.getProperty("founders", "")),
                    Integer.parseInt(saved.getProperty("nodes", ""))));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + " is corrupt. It needs the lines cluster=, port=, founders= and nodes=.", e);
        }
    }

    void write(Path folder) throws IOException {
        String text = "cluster=" + cluster + "\nport=" + port + "\nfounders=" + founders + "\nnodes=" + nodes + "\n";
        Path draft = Files.writeString(folder.resolve(FILE + ".new"), text, CREATE, TRUNCATE_EXISTING, WRITE, DSYNC);
        Files.move(draft, folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    Layout withNodes(int count) {
        return new Layout(cluster, port, founders, count);
    }

    /**
     * Nodes call each other on the ports after the gateways' eight. Those lie beyond P + 4N in a cluster of one or two,
     * whose lower ports must stay free for it to grow. So it uses a second loopback address, which only Linux has.
     */
    String name(int node) {
        boolean cramped = founders < MOST_FOUNDERS && node < 2 && "Linux".equals(System.getProperty("os.name"));
        return cramped ? "127.0.0.2:" + (port + node) : "127.0.0.1:" + (port + MOST_GATEWAYS + node);
    }

    /** A cluster that has grown gets more seeds, so that its first node never leads alone from an old disk. */
    List<String> seeds() {
        return IntStream.range(0, Math.min(nodes, MOST_FOUNDERS))
                .mapToObj(this::name)
                .toList();
    }

    /** The addresses for clients, by node. */
    List<String> gateways() {
        return IntStream.range(0, Math.min(nodes, MOST_GATEWAYS))
                .mapToObj(node -> "127.0.0.1:" + (port + node))
                .toList();
    }
}
