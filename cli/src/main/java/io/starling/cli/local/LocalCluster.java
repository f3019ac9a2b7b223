package io.starling.cli.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts and stops a cluster of processes on loopback. */
public final class LocalCluster {
    private static final int DEFAULT_NODES = 3;
    private static final int DEFAULT_PORT = 7000;
    private static final long POLL_MS = 25;

    /** When all nodes stop there is nobody to hand work to, and every acknowledged write is on disk already. */
    private static final Duration STOP_GRACE = Duration.ofMillis(1500);

    private static final Duration KILL_LIMIT = Duration.ofSeconds(30);

    private final Path folder;
    private final Layout layout;

    private LocalCluster(Path folder, Layout layout) {
        this.folder = folder;
        this.layout = layout;
    }

    /** Opens the cluster in a folder, or makes one. A null stands for what the folder remembers, or the default. */
    public static LocalCluster open(Path folder, @Nullable Integer nodes, @Nullable Integer port) throws IOException {
        Layout known = Layout.read(folder)
                .orElseGet(() -> Layout.create(
                        Objects.requireNonNullElse(nodes, DEFAULT_NODES),
                        Objects.requireNonNullElse(port, DEFAULT_PORT)));
        Layout layout = nodes == null ? known : known.withNodes(nodes);
        if (port != null && port != known.port()) {
            throw new IllegalArgumentException("The cluster in " + folder + " was made with --port " + known.port()
                    + ", and its nodes are named after their ports. Use that port, or another folder.");
        }
        if (layout.nodes() < known.nodes()) {
            throw new IllegalArgumentException("The cluster in " + folder + " has " + known.nodes()
                    + " nodes, and any of them may hold data. Use --nodes " + known.nodes() + ", or another folder.");
        }
        if (known.nodes() == 1
                && layout.nodes() > 1
                && LocalNode.of(folder, 0).clusterId().isPresent()) {
            throw new IllegalArgumentException("The cluster in " + folder + " has never had a second node, and admits"
                    + " none. Take a backup, start a cluster in another folder, and restore the backup into it.");
        }
        Machine.current().requireRoomFor(layout.nodes());
        return new LocalCluster(Files.createDirectories(folder).toRealPath(), layout);
    }

    /** The script that runs this program. */
    public static String launcher() {
        return LocalNode.launcher();
    }

    /** The addresses for clients, by node. */
    public List<String> gateways() {
        return layout.gateways();
    }

    /** The name of a node in the cluster's status. */
    public String name(int node) {
        return layout.name(node);
    }

    /** The process of a node, if it runs. */
    public Optional<ProcessHandle> process(int node) throws IOException {
        return LocalNode.of(folder, node).process();
    }

    /** Starts the nodes that are down, and returns when the cluster serves. It reports progress if that takes long. */
    public void up(Consumer<String> progress) throws IOException, InterruptedException {
        try (FileChannel lock =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new IOException("Another `starling up` is at work in " + folder + ". Wait for it to end.");
            }
            new Startup(folder, layout, Machine.current(), progress).run();
        }
    }

    /** Stops the folder's nodes, and returns how many were running. */
    public static int down(Path given) throws IOException, InterruptedException {
        Optional<Layout> layout = Layout.read(given);
        if (layout.isEmpty()) {
            return 0;
        }
        Path folder = given.toRealPath();
        List<LocalNode> nodes = new ArrayList<>();
        for (int node = 0; node < layout.get().nodes(); node++) {
            nodes.add(LocalNode.of(folder, node));
        }
        int running = stop(nodes);
        for (LocalNode node : nodes) {
            node.forgetProcess();
        }
        return running;
    }

    static int stop(List<LocalNode> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> running = running(nodes);
        running.forEach(ProcessHandle::destroy);
        awaitEnd(nodes, STOP_GRACE).forEach(ProcessHandle::destroyForcibly);
        List<ProcessHandle> left = awaitEnd(nodes, KILL_LIMIT);
        if (!left.isEmpty()) {
            throw new IOException("The processes " + left + " did not end when killed. Their disk may be stuck.");
        }
        return running.size();
    }

    /** Returns the processes that still run after the wait. */
    private static List<ProcessHandle> awaitEnd(List<LocalNode> nodes, Duration limit)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        List<ProcessHandle> left = running(nodes);
        while (!left.isEmpty() && System.nanoTime() - startNanos < limit.toNanos()) {
            Thread.sleep(POLL_MS);
            left = running(nodes);
        }
        return left;
    }

    private static List<ProcessHandle> running(List<LocalNode> nodes) throws IOException {
        List<ProcessHandle> running = new ArrayList<>();
        for (LocalNode node : nodes) {
            node.process().ifPresent(running::add);
        }
        return running;
    }
}
