package io.starling.cli.fences;

import io.starling.api.Urls;
import io.starling.api.v1.FenceEvent;
import io.starling.model.BadInput;
import io.starling.server.api.json.ByteBuilder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Posts events as JSON Lines, one request at a time. Only a status of 2xx counts as delivered. */
public final class Webhook implements Sink {
    private static final int EVENTS_PER_REQUEST = 1_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI url;
    private final HttpRequest.Builder request;

    /** Each header is {@code NAME: VALUE}. */
    public Webhook(URI url, List<String> headers) {
        if (!Urls.hasUsableHost(url) || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new BadInput(
                    "--webhook must be a URL that begins with http:// or https:// and a host. With https://, its name must have no underscore");
        }
        this.url = url;
        request = HttpRequest.newBuilder().header("Content-Type", "application/x-ndjson");
        for (String header : headers) {
            String[] parts = header.split(":", 2);
            if (parts.length < 2) {
                throw new BadInput("a header must be given as 'NAME: VALUE'");
            }
            request.setHeader(parts[0].strip(), parts[1].strip());
        }
    }

    @Override
    public void deliver(List<FenceEvent> events) throws IOException, InterruptedException {
        var body = new ByteBuilder();
        events.forEach(event -> Sink.addLine(event, body));
        var sent = client.sendAsync(
                request.uri(Urls.forClient(url))
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body.array(), 0, body.size()))
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        try {
            int status = sent.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).statusCode();
            if (status / 100 != 2) {
                throw new IOException("the webhook answered with status " + status);
            }
        } catch (ExecutionException failure) {
            throw new IOException("the webhook cannot be reached: " + failure.getCause(), failure);
        } catch (TimeoutException late) {
            sent.cancel(true);
            throw new IOException("the webhook has not answered in " + TIMEOUT.toSeconds() + " s", late);
        }
    }

    @Override
    public int mostAtOnce() {
        return EVENTS_PER_REQUEST;
    }
}
