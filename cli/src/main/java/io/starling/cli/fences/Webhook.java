package io.starling.cli.fences;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.api.v1.FenceEvent;
import io.starling.model.BadInput;
import io.starling.server.api.json.ByteBuilder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.impl.DefaultClientConnectionReuseStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.net.URIAuthority;
import org.apache.hc.core5.net.URIBuilder;

/**
 * Posts events as JSON Lines, one request at a time. Only a status of 2xx counts as delivered. The JDK's clients will not do:
 * one fails on a 204 that announces a body, and the other takes an interim 103 for the answer.
 */
public final class Webhook implements Sink {
    private static final int EVENTS_PER_REQUEST = 1_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    /** An answer's body is read only so that its connection can be used again. */
    private static final Duration BODY_TIMEOUT = Duration.ofSeconds(1);

    private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final URI url;
    private final CloseableHttpClient client;
    /** A post that is too large halves it. It then creeps up again, since the webhook's limit may rise. */
    private int mostEvents = EVENTS_PER_REQUEST;

    /** Each header is {@code NAME: VALUE}. */
    public Webhook(URI url, List<String> given) {
        var target = new URIBuilder(url);
        if (target.getHost() == null || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new BadInput("--webhook must be a URL that begins with http:// or https:// and a host");
        }
        if (url.getHost() == null && "https".equals(url.getScheme())) {
            throw new BadInput("with https://, the host of --webhook must have no underscore, or TLS cannot check it");
        }
        this.url = URI.create(url.toASCIIString());
        headers.put("Content-Type", "application/x-ndjson");
        String user = target.getUserInfo();
        if (user != null) {
            byte[] login = (user.contains(":") ? user : user + ":").getBytes(UTF_8);
            headers.put("Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
        }
        for (String header : given) {
            String[] parts = header.split(":", 2);
            if (parts.length < 2 || header.strip().lines().count() > 1) {
                throw new BadInput("a header must be given as 'NAME: VALUE'");
            }
            headers.put(parts[0].strip(), parts[1].strip());
        }
        var connections = ManagedHttpClientConnectionFactory.builder()
                .http1Config(Http1Config.custom()
                        .setMaxLineLength(1 << 17)
                        .setMaxHeaderCount(1000)
                        .build())
                .incomingContentLengthStrategy(answer -> lengthOf(answer).orElse(0))
                .build();
        client = HttpClients.custom()
                .useSystemProperties()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .useSystemProperties()
                        .setConnectionFactory(connections)
                        .build())
                .setConnectionReuseStrategy(
                        (post, answer, context) -> lengthOf(answer).isPresent()
                                && DefaultClientConnectionReuseStrategy.INSTANCE.keepAlive(post, answer, context))
                .disableRedirectHandling()
                .disableAutomaticRetries()
                .disableCookieManagement()
                .disableContentCompression()
                .build();
    }

    @Override
    public void deliver(List<FenceEvent> events) throws IOException {
        var body = new ByteBuilder();
        events.forEach(event -> Sink.addLine(event, body));
        var context = HttpClientContext.create();
        int status;
        try {
            status = post(body, context);
        } catch (IOException failure) {
            // A server may hang up on a body that is too long, or take too long for it. It has details once connected.
            if (context.getEndpointDetails() != null) {
                halve(events);
            }
            throw failure;
        }
        if (status == HttpStatus.SC_REQUEST_TOO_LONG) {
            halve(events);
            throw new IOException("the webhook answered with status 413, so " + body.size() + " bytes are too many");
        } else if (status / 100 != 2) {
            throw new IOException("the webhook answered with status " + status);
        } else if (events.size() == mostEvents) {
            mostEvents = Math.min(EVENTS_PER_REQUEST, mostEvents + 1);
        }
    }

    @Override
    public int mostAtOnce() {
        return mostEvents;
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }

    private void halve(List<FenceEvent> tooMany) {
        mostEvents = Math.max(1, tooMany.size() / 2);
    }

    /** An answer's status counts even if its body cannot be read. */
    private static OptionalLong lengthOf(HttpMessage answer) {
        try {
            return OptionalLong.of(DefaultContentLengthStrategy.INSTANCE.determineLength(answer));
        } catch (HttpException unusual) {
            return OptionalLong.empty();
        }
    }

    private int post(ByteBuilder body, HttpClientContext context) throws IOException {
        var post = new HttpPost(url);
        post.setAuthority(new URIAuthority(
                post.getAuthority().getHostName(), post.getAuthority().getPort()));
        headers.forEach(post::setHeader);
        post.setEntity(new ByteArrayEntity(body.array(), 0, body.size(), null));
        var late = new CompletableFuture<Boolean>();
        var unused = late.completeOnTimeout(true, TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .thenRunAsync(post::cancel);
        var status = new AtomicInteger();
        try {
            return client.execute(post, context, answer -> {
                status.set(answer.getCode());
                var unusedToo = late.completeOnTimeout(true, BODY_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                return answer.getCode();
            });
        } catch (IOException failure) {
            if (status.get() != 0) {
                return status.get();
            }
            throw new IOException(
                    late.isDone()
                            ? "the webhook has not answered in " + TIMEOUT.toSeconds() + " s"
                            : "the webhook cannot be reached: " + failure,
                    failure);
        } finally {
            late.cancel(false);
        }
    }
}
