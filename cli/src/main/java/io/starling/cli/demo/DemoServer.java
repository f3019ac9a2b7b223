package io.starling.cli.demo;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.starling.server.api.guard.SiteGuard;
import io.starling.server.net.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The demo's address. It serves the controls under {@code /demo/}, and passes all else on to a gateway. So no node has
 * any code that kills a node, and the page outlives whichever is killed.
 */
final class DemoServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final String CONTROLS = "/demo/";

    /** Each open stream takes a thread. Past this many, connections are closed. */
    private static final int MOST_THREADS = 64;

    private final ObjectMapper json = new ObjectMapper();
    private final ExecutorService threads =
            new ThreadPoolExecutor(0, MOST_THREADS, 1, TimeUnit.MINUTES, new SynchronousQueue<>());
    private final HttpServer server;
    private final EventLoopGroup loop = Sockets.newGroup("demo", 1);
    private final Channel listener;
    private final GatewayProxy proxy;

    DemoServer(int port, List<String> gateways) throws IOException {
        // Otherwise a short line of a stream can wait 40 ms for an ack, which the page would show as the cluster's
        // delay.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        server = HttpServer.create(new InetSocketAddress(InetAddresses.forString(HOST), 0), 0);
        String inner = HOST + ":" + server.getAddress().getPort();
        try {
            listener = Sockets.listen(
                    new InetSocketAddress(server.getAddress().getAddress(), port),
                    loop,
                    Sockets.PUBLIC_LISTENER,
                    channel -> channel.pipeline().addLast(new WebSocketSplitter(inner, gateways)));
        } catch (IOException e) {
            server.stop(0);
            throw new IOException(
                    "Cannot listen on port " + port + ": " + Sockets.reason(e) + ". Choose another --port.", e);
        }
        server.setExecutor(threads);
        proxy = new GatewayProxy(gateways);
    }

    URI address() {
        return URI.create("http://" + HOST + ":" + ((InetSocketAddress) listener.localAddress()).getPort() + "/");
    }

    void open(Controls controls) {
        server.createContext("/", exchange -> {
            try (exchange) {
                serve(exchange, controls);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
    }

    private void serve(HttpExchange exchange, Controls controls) throws IOException, InterruptedException {
        exchange.getResponseHeaders().set("starling-demo", CONTROLS);
        String path = exchange.getRequestURI().getRawPath();
        HttpHeaders headers = new DefaultHttpHeaders();
        exchange.getRequestHeaders().forEach(headers::add);
        Optional<String> refusal = SiteGuard.refusal(headers, /* openOnLoopback= */ true);
        // Another site may link to the page, which holds no data and cannot be framed.
        if (refusal.isPresent() && !path.equals("/")) {
            fail(exchange, HTTP_FORBIDDEN, refusal.get());
        } else if (path.startsWith(CONTROLS)) {
            control(exchange, controls, path.substring(CONTROLS.length()));
        } else if (!proxy.pass(exchange)) {
            fail(exchange, HTTP_UNAVAILABLE, "no node is running");
        }
    }

    private void control(HttpExchange exchange, Controls controls, String action)
            throws IOException, InterruptedException {
        String method = action.isEmpty() ? "GET" : "POST";
        if (!exchange.getRequestMethod().equals(method)) {
            fail(exchange, HTTP_BAD_METHOD, "use " + method + " for this path");
            return;
        }
        boolean known;
        try {
            known = action.isEmpty() || controls.perform(action);
        } catch (IOException e) {
            fail(exchange, HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
            return;
        }
        if (known) {
            reply(exchange, HTTP_OK, controls.state());
        } else {
            fail(exchange, HTTP_NOT_FOUND, "the actions are fill, empty, kill/NODE and restart");
        }
    }

    private void fail(HttpExchange exchange, int status, String reason) throws IOException {
        reply(exchange, status, Map.of("error", reason));
    }

    private void reply(HttpExchange exchange, int status, Object value) throws IOException {
        byte[] body = json.writeValueAsBytes(value);
        exchange.getResponseHeaders().set("content-type", "application/json");
        exchange.getResponseHeaders().set("cache-control", "no-store");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        var unused = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        server.stop(0);
        threads.shutdownNow();
    }
}
