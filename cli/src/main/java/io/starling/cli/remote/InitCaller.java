package io.starling.cli.remote;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.starling.api.Urls;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.StarlingGrpc;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes one call of {@code Init}. The client cannot, since it talks only to the nodes of a cluster. */
public final class InitCaller {
    /** A node gives up by itself well before this. */
    private static final long DEADLINE_SECONDS = 20;

    private InitCaller() {}

    /** Calls an open node on this machine. */
    public static InitReply callLocal(String server, InitRequest request) {
        var channel = Grpc.newChannelBuilder(server, InsecureChannelCredentials.create());
        return call(channel.proxyDetector(address -> null), request);
    }

    static InitReply call(String server, ChannelCredentials trust, @Nullable String token, InitRequest request) {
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

    private static InitReply call(ManagedChannelBuilder<?> builder, InitRequest request) {
        ManagedChannel channel = builder.build();
        try {
            return StarlingGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(DEADLINE_SECONDS, TimeUnit.SECONDS)
                    .init(request);
        } finally {
            channel.shutdownNow();
        }
    }
}
