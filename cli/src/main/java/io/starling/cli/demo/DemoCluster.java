package io.starling.cli.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.starling.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A local cluster in a temporary folder, whose nodes can be killed. Safe for any thread. */
final class DemoCluster implements AutoCloseable {
    /** @param name its name in the cluster's status */
    record Node(String name, String gateway, boolean running) {}

    private final Path folder;
    private final LocalCluster cluster;
    private final Sweeper sweeper;
    private boolean closed;

    private DemoCluster(Path folder, LocalCluster cluster) throws IOException {
        this.folder = folder;
        this.cluster = cluster;
        sweeper = new Sweeper(LocalCluster.launcher(), folder);
    }

    static DemoCluster create(int nodes, int port) throws IOException {
        Path folder = Files.createTempDirectory("starling-demo-");
        return new DemoCluster(folder, LocalCluster.open(folder, nodes, port));
    }

    Path folder() {
        return folder;
    }

    List<String> gateways() {
        return cluster.gateways();
    }

    List<Node> nodes() throws IOException {
        List<Node> nodes = new ArrayList<>();
        for (int node = 0; node < gateways().size(); node++) {
            nodes.add(new Node(
                    cluster.name(node),
                    gateways().get(node),
                    cluster.process(node).isPresent()));
        }
        return nodes;
    }

    /** Starts the nodes that are down, and returns when all serve. */
    synchronized void start() throws IOException, InterruptedException {
        if (!closed) {
            // A start that fails names its obstacle. Until then the details would only alarm a newcomer.
            cluster.up(obstacle -> System.err.println("The nodes are still starting"));
        }
    }

    /** Ends a node as a crash does, with no chance to hand anything over. */
    synchronized void kill(int node) throws IOException {
        cluster.process(node).ifPresent(process -> {
            process.destroyForcibly();
            process.onExit().join();
        });
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        try {
            LocalCluster.down(folder);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted. `starling down --dir " + folder + "` stops the nodes.", e);
        }
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        sweeper.close();
    }
}
