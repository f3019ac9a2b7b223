package io.starling.cli.demo;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes the page's requests to one gateway until that fails, because a stream is steered where it was opened. */
final class GatewayProxy {
    private static final Set<String> HOP_HEADERS = Set.of("connection", "content-length", "transfer-encoding");
    private static final int CHUNKED = 0;
    private static final int NO_BODY = -1;

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final List<String> gateways;
    private final AtomicInteger current = new AtomicInteger();

    GatewayProxy(List<String> gateways) {
        this.gateways = gateways;
    }

    /** Returns false if no gateway could be reached. */
    boolean pass(HttpExchange exchange) throws IOException, InterruptedException {
        String query = exchange.getRequestURI().getRawQuery();
        byte[] body = exchange.getRequestBody().readAllBytes();
        for (int tries = 0; tries < gateways.size(); tries++) {
            int gateway = current.get();
            URI target = URI.create("http://" + gateways.get(gateway)
                    + exchange.getRequestURI().getRawPath() + (query == null ? "" : "?" + query));
            HttpRequest request = HttpRequest.newBuilder(target)
                    .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            HttpResponse<InputStream> response;
            try {
                response = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
            } catch (IOException unreachable) {
                current.compareAndSet(gateway, (gateway + 1) % gateways.size());
                continue;
            }
            copy(response, exchange);
            return true;
        }
        return false;
    }

    private static void copy(HttpResponse<InputStream> response, HttpExchange exchange) throws IOException {
        try (InputStream in = response.body()) {
            response.headers().map().forEach((name, values) -> {
                if (!HOP_HEADERS.contains(name)) {
                    exchange.getResponseHeaders().put(name, values);
                }
            });
            exchange.sendResponseHeaders(
                    response.statusCode(), exchange.getRequestMethod().equals("HEAD") ? NO_BODY : CHUNKED);
            byte[] piece = new byte[1 << 16];
            for (int length = in.read(piece); length >= 0; length = in.read(piece)) {
                exchange.getResponseBody().write(piece, 0, length);
                exchange.getResponseBody().flush();
            }
        }
    }
}
