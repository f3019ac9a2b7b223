package io.starling.server.api.watch;

import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.CallHeaders;
import io.starling.api.Urls;
import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.port.AdminPort;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LateCopies;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives streams ids that name their node, and takes a post for another node's stream there. Only members of the cluster
 * are called, whatever an id says. Any thread may call.
 */
public final class StreamOwners {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int OWNER_CHARS = 12;
    private static final Pattern ID = Pattern.compile("[0-9a-f]{12}[\\w-]{24}");
    private static final String FORWARDED = "starling-forwarded";
    private static final String CALLER_UNCHECKED = "true";
    private static final String CALLER_WAITS = "awaited";
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final String self;
    private final AdminPort admin;
    private final @Nullable Tls tls;
    private volatile Map<String, String> addresses = Map.of();
    private @Nullable HttpClient client;

    public StreamOwners(String publicAddress, AdminPort admin, @Nullable Tls tls) {
        self = nameOf(publicAddress);
        this.admin = admin;
        this.tls = tls;
    }

    /** Whoever knows it can steer the stream, so it cannot be guessed. */
    public String newId() {
        byte[] secret = new byte[18];
        RANDOM.nextBytes(secret);
        return self + Base64.getUrlEncoder().encodeToString(secret);
    }

    /** Answers a post for a stream that this node does not have. */
    public void forward(Exchange exchange, String id) {
        if (!ID.matcher(id).matches()
                || id.startsWith(self)
                || exchange.request.headers().contains(FORWARDED)) {
            throw noSuchStream();
        }
        exchange.leaveLoop();
        exchange.read(new WholeBody(exchange, lines -> {
            if (addresses.containsKey(id.substring(0, OWNER_CHARS))) {
                exchange.run(() -> post(exchange, id, lines, CALLER_UNCHECKED));
            } else {
                admin.status(exchange.reply(status -> {
                    learn(status);
                    post(exchange, id, lines, CALLER_UNCHECKED);
                }));
            }
        }));
    }

    /** Only the node that has forwarded such a post can see whether its caller still waits. It looks if it is refused. */
    static boolean hasUncheckedCaller(Exchange exchange) {
        return CALLER_UNCHECKED.equals(exchange.request.headers().get(FORWARDED));
    }

    private void learn(ClusterStatus status) {
        Map<String, String> known = new HashMap<>();
        status.getNodesList().stream()
                .filter(node -> !node.getApi().isEmpty())
                .forEach(node -> known.put(nameOf(node.getApi()), node.getApi()));
        addresses = known;
    }

    private void post(Exchange exchange, String id, byte[] lines, String caller) throws IOException {
        String address = addresses.get(id.substring(0, OWNER_CHARS));
        if (address == null) {
            throw noSuchStream();
        }
        var request = HttpRequest.newBuilder()
                .timeout(PATIENCE)
                .header(FORWARDED, caller)
                .POST(HttpRequest.BodyPublishers.ofByteArray(lines));
        for (String name : List.of(HttpHeaderNames.AUTHORIZATION.toString(), Repeats.REQUEST_ID)) {
            String value = exchange.request.headers().get(name);
            if (value != null) {
                request.header(name, value);
            }
        }
        if (!exchange.scope().spansAll()) {
            request.header(CallHeaders.SPACE.name(), exchange.scope().space);
        }
        long number = UrlParameters.whole(exchange.request, WatchBody.POST);
        String path = WatchStream.PATH + "/" + id + (number == 0 ? "" : "?" + WatchBody.POST + "=" + number);
        HttpClient http = client();
        CallerFiles files = exchange.channel.files;
        if (!files.take(CallerFiles.Use.CALL)) {
            throw Refusal.unavailable(files.refusal());
        }
        var unused = CompletableFuture.supplyAsync(() -> URI.create(origin(address) + path))
                .thenCompose(uri -> http.sendAsync(request.uri(uri).build(), HttpResponse.BodyHandlers.ofByteArray()))
                .whenComplete((reply, failure) -> files.give())
                .whenComplete((reply, failure) -> exchange.run(() -> {
                    if (reply == null) {
                        throw Refusal.unavailable("the stream's node " + address + " does not answer; open a new one");
                    }
                    if (reply.statusCode() == HttpResponseStatus.CONFLICT.code() && caller.equals(CALLER_UNCHECKED)) {
                        LateCopies.ifStillAwaited(exchange, () -> post(exchange, id, lines, CALLER_WAITS));
                        return;
                    }
                    exchange.response
                            .status(HttpResponseStatus.valueOf(reply.statusCode()))
                            .end(reply.body());
                }));
    }

    /** May block. */
    private URI origin(String address) {
        try {
            return Urls.forClient(URI.create((tls == null ? "http://" : "https://") + address));
        } catch (UnknownHostException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** It has a thread, and most nodes never need it. */
    private synchronized HttpClient client() throws IOException {
        if (client == null) {
            // Its idle connections are files too, and by default it keeps them all.
            System.getProperties().putIfAbsent("jdk.httpclient.connectionPoolSize", "64");
            var builder =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
            client = (tls == null ? builder : builder.sslContext(tls.toPublicPorts())).build();
        }
        return client;
    }

    public static Refusal noSuchStream() {
        return new Refusal(HttpResponseStatus.NOT_FOUND, "there is no such stream; open a new one at /v1/watch");
    }

    private static String nameOf(String address) {
        return Hashing.sha256()
                .hashString(address, StandardCharsets.UTF_8)
                .toString()
                .substring(0, OWNER_CHARS);
    }
}
