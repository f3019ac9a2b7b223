package io.starling.cli.remote;

import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description =
                "Makes a new cluster of nodes with empty folders, and prints its id. Changes no cluster that exists.")
public final class InitCommand implements Callable<Integer> {

    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(
            names = "--replace",
            paramLabel = "ID",
            split = ",",
            description = "Give up this earlier cluster of the same nodes, and whatever data it still has.")
    List<String> replaced = List.of();

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the seeds. Default: ${DEFAULT-VALUE}.")
    long waitSeconds = 60;

    @Override
    public Integer call() throws IOException, InterruptedException {
        InitReply reply =
                insist(InitRequest.newBuilder().addAllReplace(replaced).build());
        if (reply.hasRefusal()) {
            throw new IllegalStateException(reply.getRefusal());
        }
        System.out.println(reply.getClusterId());
        System.err.println(
                reply.getFounded()
                        ? "That is the new cluster's id. Give it to its nodes and commands as --cluster-id or STARLING_CLUSTER_ID, and to its clients."
                        : "That cluster exists already. Nothing was changed.");
        return 0;
    }

    private InitReply insist(InitRequest request) throws IOException, InterruptedException {
        if (!server.clusterId.isBlank()) {
            return confirmNamedCluster();
        }
        return NodeCaller.insist(server, Duration.ofSeconds(waitSeconds), node -> node.init(request));
    }

    /** Whoever names a cluster does not mean a new one. */
    private InitReply confirmNamedCluster() {
        try (var client = server.connectBriefly()) {
            return InitReply.newBuilder()
                    .setClusterId(ServerOptions.await(client.status()).getClusterId())
                    .build();
        } catch (RuntimeException failure) {
            throw new IllegalStateException(
                    "It makes no new cluster while --cluster-id or STARLING_CLUSTER_ID names one,"
                            + " and that one does not answer: " + failure.getMessage(),
                    failure);
        }
    }
}
