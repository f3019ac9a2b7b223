package io.starling.cli.fences;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.starling.api.Urls;
import io.starling.api.v1.FenceEvent;
import io.starling.model.BadInput;
import io.starling.server.api.json.ByteBuilder;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Posts events as JSON Lines, one request at a time. Only a status of 2xx counts as delivered. The JDK's newer client will
 * not do, since it fails on a 204 that announces a body, and cannot name a host with an underscore.
 */
public final class Webhook implements Sink {
    private static final int EVENTS_PER_REQUEST = 1_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setDaemon(true).build());
    private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final URI url;

    /** Each header is {@code NAME: VALUE}. */
    public Webhook(URI url, List<String> given) {
        if (!Urls.hasUsableHost(url) || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new BadInput(
                    "--webhook must be a URL that begins with http:// or https:// and a host. With https://, its name must have no underscore");
        }
        this.url = URI.create(url.toASCIIString());
        System.setProperty(
                "sun.net.http.allowRestrictedHeaders", "true"); // Or some, such as Origin, are dropped unseen.
        headers.put("Content-Type", "application/x-ndjson");
        headers.put("Accept", "*/*");
        String user = url.getUserInfo();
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
    }

    @Override
    public void deliver(List<FenceEvent> events) throws IOException, InterruptedException {
        var body = new ByteBuilder();
        events.forEach(event -> Sink.addLine(event, body));
        var link = (HttpURLConnection) url.toURL().openConnection();
        try {
            int status = threads.submit(() -> post(link, body)).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            if (status / 100 != 2) {
                throw new IOException("the webhook answered with status " + status);
            }
        } catch (ExecutionException failure) {
            throw new IOException("the webhook cannot be reached: " + failure.getCause(), failure);
        } catch (TimeoutException late) {
            threads.execute(link::disconnect); // Under TLS it waits for a write that is blocked.
            throw new IOException("the webhook has not answered in " + TIMEOUT.toSeconds() + " s", late);
        }
    }

    @Override
    public int mostAtOnce() {
        return EVENTS_PER_REQUEST;
    }

    private int post(HttpURLConnection link, ByteBuilder body) throws IOException {
        headers.forEach(link::setRequestProperty);
        link.setInstanceFollowRedirects(false);
        link.setConnectTimeout((int) TIMEOUT.toMillis());
        link.setReadTimeout((int) TIMEOUT.toMillis());
        link.setDoOutput(true);
        link.getOutputStream().write(body.array(), 0, body.size());
        int status = link.getResponseCode();
        try (var unused = status / 100 == 2 ? link.getInputStream() : link.getErrorStream()) {
            return status;
        }
    }
}
