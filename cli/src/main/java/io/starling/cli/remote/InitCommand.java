package io.starling.cli.remote;

import com.google.common.base.Throwables;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.server.net.HostPort;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description =
                "Makes a new cluster of nodes with empty folders, and prints its id. Changes no cluster that exists.")
public final class InitCommand implements Callable<Integer> {
    private static final long RETRY_MILLIS = 250;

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
        server.servers.forEach(HostPort::parse);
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
        ChannelCredentials trust = trust();
        Consumer<String> progress = Output.progress();
        long startNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            String address = server.servers.get(attempt % server.servers.size());
            try {
                return InitCaller.call(address, trust, server.token, request);
            } catch (StatusRuntimeException failure) {
                String obstacle = address + ": " + describe(failure);
                if (!mayPass(failure) || System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(waitSeconds)) {
                    throw new IllegalStateException(obstacle, failure);
                }
                progress.accept("Waiting for " + obstacle);
            }
            Thread.sleep(RETRY_MILLIS);
        }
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

    private ChannelCredentials trust() throws IOException {
        if (server.authority != null) {
            return TlsChannelCredentials.newBuilder()
                    .trustManager(server.authority.toFile())
                    .build();
        }
        return server.tls ? TlsChannelCredentials.create() : InsecureChannelCredentials.create();
    }

    private static boolean mayPass(StatusRuntimeException failure) {
        return failure.getStatus().getCode() == Status.Code.UNAVAILABLE
                && Throwables.getCausalChain(failure).stream().noneMatch(SSLException.class::isInstance);
    }

    private String describe(StatusRuntimeException failure) {
        if (failure.getCause() != null) {
            return String.valueOf(Throwables.getRootCause(failure).getMessage());
        }
        String words = String.valueOf(failure.getStatus().getDescription());
        boolean mayLackTls = !server.tls && server.authority == null && words.startsWith("Network closed");
        return mayLackTls ? "It hangs up. If it uses TLS, give --ca or --tls." : words;
    }
}
