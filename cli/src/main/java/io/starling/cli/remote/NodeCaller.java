package io.starling.cli.remote;

import com.google.common.base.Throwables;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.starling.api.Urls;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StarlingGrpc.StarlingBlockingStub;
import io.starling.server.net.HostPort;
import java.io.IOException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Calls a node whose cluster does not serve, or that has none. The client talks only to the nodes of one that does. */
public final class NodeCaller {
    /** A node gives up by itself well before this. */
    private static final long DEADLINE_SECONDS = 20;

    private static final long RETRY_MILLIS = 250;

    private NodeCaller() {}

    /** Calls an open node on this machine. */
    public static InitReply initLocal(String server, InitRequest request) {
        var channel = Grpc.newChannelBuilder(server, InsecureChannelCredentials.create());
        return call(channel.proxyDetector(address -> null), node -> node.init(request));
    }

    /** Goes round the servers until one answers, or the time is up. */
    static <T> T insist(ServerOptions server, Duration wait, Function<StarlingBlockingStub, T> request)
            throws IOException, InterruptedException {
        server.servers.forEach(HostPort::parse);
        ChannelCredentials trust = trust(server);
        Consumer<String> progress = Output.progress();
        long startNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            String address = server.servers.get(attempt % server.servers.size());
            try {
                return call(address, trust, server.token, request);
            } catch (StatusRuntimeException failure) {
                String obstacle = address + ": " + describe(server, failure);
                if (!mayPass(failure) || System.nanoTime() - startNanos >= wait.toNanos()) {
                    throw new IllegalStateException(obstacle, failure);
                }
                progress.accept("Waiting for " + obstacle);
            }
            Thread.sleep(RETRY_MILLIS);
        }
    }

    private static <T> T call(
            String server,
            ChannelCredentials trust,
            @Nullable String token,
            Function<StarlingBlockingStub, T> request) {
        var headers = new Metadata();
        if (token != null && !token.isBlank()) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token.strip());
        }
        String target = trust instanceof InsecureChannelCredentials ? usable(server) : server;
        return call(
                Grpc.newChannelBuilder(target, trust).intercept(MetadataUtils.newAttachHeadersInterceptor(headers)),
                request);
    }

    private static String usable(String server) {
        try {
            return Urls.forClient(URI.create("http://" + server)).getRawAuthority();
        } catch (UnknownHostException unknown) {
            throw Status.UNAVAILABLE
                    .withDescription("Unable to resolve " + server)
                    .withCause(unknown)
                    .asRuntimeException();
        }
    }

    private static <T> T call(ManagedChannelBuilder<?> builder, Function<StarlingBlockingStub, T> request) {
        ManagedChannel channel = builder.build();
        try {
            return request.apply(
                    StarlingGrpc.newBlockingStub(channel).withDeadlineAfter(DEADLINE_SECONDS, TimeUnit.SECONDS));
        } finally {
            channel.shutdownNow();
        }
    }

    private static ChannelCredentials trust(ServerOptions server) throws IOException {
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

    private static String describe(ServerOptions server, StatusRuntimeException failure) {
        String words = failure.getCause() == null
                ? String.valueOf(failure.getStatus().getDescription())
                : String.valueOf(Throwables.getRootCause(failure).getMessage());
        if (failure.getCause() instanceof ClosedChannelException
                || words.startsWith("Network closed")
                || words.contains("Connection reset")) {
            return "It hangs up. Give the node's --api, and not its --name."
                    + (server.tls || server.authority != null ? "" : " If it uses TLS, give --ca or --tls.");
        }
        return Remedies.forCommand(words);
    }
}
