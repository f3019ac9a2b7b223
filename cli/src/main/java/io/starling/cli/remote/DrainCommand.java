package io.starling.cli.remote;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.state.Configuration;
import io.starling.model.BadInput;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description = {
            "Moves all work off a node, and returns when it can be stopped.",
            "Also retires a node, machine or zone that is gone for good."
        })
public final class DrainCommand implements Callable<Integer> {
    private static final long POLL_MILLIS = 250;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Parameters(
            paramLabel = "NODE",
            description = "The node's name or gateway address, or an absent machine or zone, as status shows them.")
    String node = "";

    @Option(names = "--undo", description = "Let the node take work again.")
    boolean undo;

    @Option(
            names = "--disk-lost",
            description =
                    "Retire an absent node even if it has the only copy of something. Its fence events are given up.")
    boolean diskLost;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "How long to wait. Default: ${DEFAULT-VALUE}.")
    long waitSeconds = 600;

    @Override
    public Integer call() throws InterruptedException {
        try (var client = server.connect()) {
            ClusterStatus cluster = ServerOptions.await(
                    undo ? client.undoDrain(node) : diskLost ? client.drainLostDisk(node) : client.drain(node));
            if (cluster.getLostList().stream().anyMatch(NodeStatus::getDrained)) {
                return retired(cluster);
            }
            NodeStatus state = find(cluster)
                    .orElseThrow(() -> BadInput.of(
                            "%s is not a member of the cluster. Status lists the nodes", BadInput.quote(node)));
            if (undo) {
                System.out.println(state.getName() + " takes work again.");
                return 0;
            }
            long startNanos = System.nanoTime();
            Consumer<String> progress = Output.progress();
            while (!state.getDrained()) {
                String holds = state.getName() + " still has " + StatusReport.holdings(cluster, state);
                if (!state.getDraining()) {
                    throw new IllegalStateException(
                            state.getName()
                                    + " takes work again: its drain was undone, or it was away for so long that it joined anew");
                } else if (!state.getDrainObstacle().isEmpty()) {
                    throw new IllegalStateException(
                            state.getName() + " must not be stopped: " + state.getDrainObstacle() + ", or use --undo");
                } else if (System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(waitSeconds)) {
                    throw new IllegalStateException("After " + waitSeconds + " s " + holds
                            + ". It goes on draining; see status, add a node to take its work, or use --undo");
                }
                progress.accept(holds);
                Thread.sleep(POLL_MILLIS);
                cluster = ServerOptions.await(client.status());
                Optional<NodeStatus> member = find(cluster);
                String name = state.getName();
                // A silent node is soon removed, but stays a keeper of each shard until others have all of it.
                if (member.isEmpty()
                        && cluster.getShardsList().stream()
                                .noneMatch(shard -> shard.getReplicasList().contains(name))) {
                    return retired(cluster);
                }
                state = member.orElse(state);
            }
            System.out.println(state.getName() + " is drained, and can be stopped.");
        }
        return 0;
    }

    private int retired(ClusterStatus cluster) {
        for (String problem : cluster.getProblemsList()) {
            if (problem.startsWith(Configuration.LACKS_SHARDS)) {
                throw new IllegalStateException(node
                        + " is absent and retired, but the cluster does not serve, since no drain gives up writes. "
                        + problem);
            }
        }
        System.out.println(
                node + " is absent and retired: the cluster no longer waits for it. See status for what is left.");
        return 0;
    }

    private Optional<NodeStatus> find(ClusterStatus cluster) {
        return cluster.getNodesList().stream()
                .filter(other -> other.getName().equals(node)
                        || (!node.isEmpty() && other.getApi().equals(node)))
                .findFirst();
    }
}
