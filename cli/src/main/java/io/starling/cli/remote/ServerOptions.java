package io.starling.cli.remote;

import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster a command talks to. */
final class ServerOptions {
    private static final Duration RETRY_FOR = Duration.ofSeconds(30);

    @Option(
            names = "--server",
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "${env:STARLING_SERVER:-127.0.0.1:7000}",
            description = "One or more gateways. Default: STARLING_SERVER, or 127.0.0.1:7000.")
    List<String> servers = List.of();

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            defaultValue = "${env:STARLING_CLUSTER_ID:-}",
            description = "Use no other cluster than this one. Default: STARLING_CLUSTER_ID.")
    String clusterId = "";

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            defaultValue = "${env:STARLING_TOKEN}",
            description = "The bearer token. Default: STARLING_TOKEN, which other users cannot see.")
    @Nullable
    String token;

    @Option(
            names = "--space",
            paramLabel = "NAME",
            defaultValue = "${env:STARLING_SPACE:-}",
            description = "For an admin, or without tokens. Default: STARLING_SPACE, or the token's space.")
    String space = "";

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:STARLING_CA}",
            description = "Use TLS, and trust the authority in this PEM file. Default: STARLING_CA.")
    @Nullable
    Path authority;

    @Option(names = "--tls", description = "Use TLS, and trust the authorities that Java trusts.")
    boolean tls;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "For each call. Default: ${DEFAULT-VALUE}.")
    double timeoutSeconds = 5;

    /** The same cluster's other space, or with an empty name the token's own. */
    ServerOptions in(String otherSpace) {
        var other = new ServerOptions();
        other.servers = servers;
        other.clusterId = clusterId;
        other.token = token;
        other.space = otherSpace;
        other.authority = authority;
        other.tls = tls;
        other.timeoutSeconds = timeoutSeconds;
        return other;
    }

    /** A client for one call, which has no use for the other gateways. */
    StarlingClient connectBriefly() {
        return StarlingClient.connect(options().pinned(true));
    }

    /** A client for long work. Fails now if the cluster does not answer, instead of waiting for it without a word. */
    StarlingClient connect() {
        return answering(StarlingClient.connect(options().retryFor(RETRY_FOR)));
    }

    /**
     * The same for a job whose first failed write ends it.
     *
     * @param live false for writes that go as fast as the cluster takes them
     */
    StarlingClient connect(boolean live) {
        return answering(StarlingClient.connect(forJob(live).retryFor(RETRY_FOR)));
    }

    ClientOptions forJob(boolean live) {
        return options().live(live).stopAtFailure(true);
    }

    private static StarlingClient answering(StarlingClient client) {
        try {
            await(client.status());
            return client;
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    /** Waits for a call, and throws its own failure, whose message is fit for the user. */
    static <T> T await(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof StarlingException failure) {
                throw new StarlingException(
                        failure.code(), Remedies.forCommand(String.valueOf(failure.getMessage())), failure.getCause());
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private ClientOptions options() {
        var options = ClientOptions.servers(servers)
                .clusterId(clusterId)
                .timeout(Duration.ofMillis(Math.round(timeoutSeconds * 1000)));
        if (token != null && !token.isBlank()) {
            options.token(token);
        }
        if (authority != null) {
            options.trustedCertificates(authority);
        }
        if (!space.isEmpty()) {
            options.space(space);
        }
        return tls ? options.tls() : options;
    }
}
