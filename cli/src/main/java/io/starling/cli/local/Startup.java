package io.starling.cli.local;

import io.grpc.StatusRuntimeException;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.cli.remote.NodeCaller;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One run of {@code up}. */
final class Startup {
    private static final long LIMIT_SECONDS = 90;
    private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long POLL_MS = 40;

    private final Path folder;
    private final Layout layout;
    private final Machine machine;
    private final Consumer<String> progress;
    private final Map<Integer, Process> started = new HashMap<>();
    private final List<Integer> notListening = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private long progressNanos = startNanos;

    Startup(Path folder, Layout layout, Machine machine, Consumer<String> progress) {
        this.folder = folder;
        this.layout = layout;
        this.machine = machine;
        this.progress = progress;
    }

    void run() throws IOException, InterruptedException {
        requireFreePorts();
        layout.write(folder);
        List<Integer> down = down();
        String archiveFlag = down.size() < ClassArchive.WORTHWHILE_NODES
                ? ""
                : ClassArchive.make(
                        folder,
                        down.subList(down.size() - ClassArchive.ADDRESSES, down.size()).stream()
                                .map(layout::name)
                                .toList());
        // Hundreds of JVMs that start at once would starve the nodes that are up, and get those removed as silent.
        int atOnce = Math.max(Layout.MOST_GATEWAYS, machine.cores() / 2);
        for (int node : down) {
            awaitListening(atOnce - 1);
            if (started.size() == atOnce) {
                initIfNew(); // The rest then join one by one.
            }
            start(node, archiveFlag);
        }
        try (var readiness = new Readiness(layout)) {
            awaitListening(0);
            initIfNew();
            for (Optional<String> obstacle = readiness.obstacle();
                    obstacle.isPresent();
                    obstacle = readiness.obstacle()) {
                pause(obstacle.get());
                // These were still stopping when the others were started.
                for (int node : down()) {
                    start(node, "");
                }
                awaitListening(0);
                Thread.sleep(layout.nodes()); // A large cluster's status is costly.
            }
        }
        requireAlive();
    }

    /** All the nodes are in this folder. So if none has data, there is no cluster that the seeds could have lost. */
    private void initIfNew() throws IOException, InterruptedException {
        var request = InitRequest.newBuilder();
        while (!hasData()) {
            try {
                InitReply reply = NodeCaller.initLocal(layout.gateways().get(0), request.build());
                if (!reply.hasRefusal()) {
                    return;
                } else if (reply.getReplaceable().isEmpty()) {
                    throw new IOException(reply.getRefusal());
                }
                progress.accept("Every node's data is gone, so this is a new cluster.");
                request.addReplace(reply.getReplaceable());
            } catch (StatusRuntimeException e) {
                pause("the cluster is not founded: " + e.getMessage());
            }
        }
    }

    private boolean hasData() throws IOException {
        for (int node = 0; node < layout.nodes(); node++) {
            if (LocalNode.of(folder, node).clusterId().isPresent()) {
                return true;
            }
        }
        return false;
    }

    private List<Integer> down() throws IOException {
        List<Integer> down = new ArrayList<>();
        for (int node = 0; node < layout.nodes(); node++) {
            if (!started.containsKey(node)
                    && LocalNode.of(folder, node).process().isEmpty()) {
                down.add(node);
            }
        }
        return down;
    }

    /** Otherwise another cluster on the same ports could be taken for this one. */
    private void requireFreePorts() throws IOException, InterruptedException {
        for (int node = 0; node < layout.gateways().size(); node++) {
            String address = layout.gateways().get(node);
            for (int tries = 0; LocalNode.of(folder, node).process().isEmpty() && Readiness.listens(address); tries++) {
                // A node that was just killed keeps its port until the kernel has freed its memory.
                if (tries == 50) {
                    throw new IOException(
                            "Another program listens on " + address + ". Stop it, or choose another --port.");
                }
                Thread.sleep(POLL_MS);
            }
        }
    }

    private void start(int node, String jvmFlag) throws IOException {
        var options =
                new ArrayList<>(List.of("--name", layout.name(node), "--seeds", String.join(",", layout.seeds())));
        options.addAll(List.of("--cluster", layout.cluster(), "--machine", "node-" + node));
        if (!LocalNode.of(folder, node).hasNote(layout.cluster(), layout.name(node))) {
            // As after a move, or in a new container. The cluster's folder then vouches for the nodes in it.
            LocalNode.of(folder, node).clusterId().ifPresent(id -> options.addAll(List.of("--cluster-id", id)));
        }
        if (node < Layout.MOST_GATEWAYS) {
            options.addAll(List.of("--api", layout.gateways().get(node)));
        }
        started.put(node, LocalNode.of(folder, node).start(options, machine.launchOf(node, layout.nodes(), jvmFlag)));
        notListening.add(node);
    }

    private void awaitListening(int mostLeft) throws IOException, InterruptedException {
        while (notListening.size() > mostLeft) {
            if (!notListening.removeIf(node -> Readiness.listens(layout.name(node)))) {
                pause("node-" + notListening.get(0) + " is starting");
            }
        }
    }

    private void pause(String obstacle) throws IOException, InterruptedException {
        requireAlive();
        long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        if (seconds > LIMIT_SECONDS + layout.nodes() * 10L / machine.cores()) {
            throw new IOException(
                    "After " + seconds + " s, " + obstacle + ". The nodes go on trying; `starling down` stops them."
                            + LocalNode.of(folder, 0).lastWords());
        }
        if (System.nanoTime() - progressNanos > PROGRESS_NANOS) {
            progressNanos = System.nanoTime();
            progress.accept("Waiting: " + obstacle);
        }
        Thread.sleep(POLL_MS);
    }

    private void requireAlive() throws IOException {
        for (var node : started.entrySet()) {
            if (!node.getValue().isAlive()) {
                throw new IOException("node-" + node.getKey() + " has stopped. `starling down` stops any others."
                        + LocalNode.of(folder, node.getKey()).lastWords());
            }
        }
    }
}
