package io.starling.cli.remote;

import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Makes a new cluster of the nodes that have outlived their majority, with the data that they have.",
            "Without --confirm it only says what may be lost."
        })
public final class RecoverCommand implements Callable<Integer> {
    private static final long POLL_MILLIS = 250;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(
            names = "--confirm",
            paramLabel = "PLAN",
            description = "Carry out the plan that an earlier run has printed. It cannot be undone.")
    String confirm = "";

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long that may take. Default: ${DEFAULT-VALUE}.")
    long waitSeconds = 300;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Duration wait = Duration.ofSeconds(waitSeconds);
        var request = RecoverRequest.newBuilder()
                .setConfirm(confirm)
                .setClusterId(server.clusterId)
                .build();
        // The node restarts on the way, and then gives the answer.
        RecoverReply reply = NodeCaller.insist(
                server,
                confirm.isEmpty() ? Duration.ofMillis(Math.round(server.timeoutSeconds * 1000)) : wait,
                node -> node.withDeadlineAfter(wait).recover(request));
        if (!reply.getRefusal().isEmpty()) {
            throw new IllegalStateException(reply.getRefusal());
        }
        System.out.println(LossReport.text(reply));
        if (confirm.isEmpty()) {
            System.out.println(
                    "Nothing was changed. If a node that is gone can still be started, do that instead. If not, make sure that"
                            + " it is off and stays off, and run this again with --confirm " + reply.getPlan());
            return 0;
        }
        System.out.println("The cluster's new id is " + reply.getClusterId());
        awaitRepair(reply.getClusterId(), wait);
        System.out.println(
                "It serves. Restart its clients with that id, put it into the nodes' flags, and add nodes with empty folders."
                        + " A sole survivor of several ledger nodes takes no write until a second has copied its data.");
        return 0;
    }

    private void awaitRepair(String cluster, Duration wait) throws InterruptedException {
        server.clusterId = cluster;
        Consumer<String> progress = Output.progress();
        long startNanos = System.nanoTime();
        try (var client = server.connectBriefly()) {
            for (String awaited = awaited(client); !awaited.isEmpty(); awaited = awaited(client)) {
                if (System.nanoTime() - startNanos >= wait.toNanos()) {
                    throw new IllegalStateException("The new cluster is made, but not ready yet: " + awaited);
                }
                progress.accept("Waiting: " + awaited);
                Thread.sleep(POLL_MILLIS);
            }
        }
    }

    private static String awaited(StarlingClient client) {
        try {
            return ServerOptions.await(client.status()).getUnsettled();
        } catch (StarlingException unanswered) {
            return String.valueOf(unanswered.getMessage());
        }
    }
}
