package io.starling.cli.fences;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.starling.api.v1.FenceEvent;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WebhookTest {
    private static final List<FenceEvent> EVENTS =
            List.of(FenceEvent.newBuilder().setId("car").build());

    @ParameterizedTest
    @ValueSource(strings = {"Transfer-Encoding: chunked", "Content-Length: 2"})
    void a204CountsThoughItAnnouncesABody(String header) throws Exception {
        assertThat(post("", "204 No Content\r\n" + header)).contains("POST /k%C3%B6ln HTTP/1.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Transfer-Encoding: identity", "Content-Length: 0\r\nContent-Length: 0"})
    void a200CountsHoweverItsBodyIsFramed(String header) throws Exception {
        assertThat(post("", "200 OK\r\n" + header)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 100\r\n\r\ncut off", "Transfer-Encoding: chunked\r\n\r\nno chunk"})
    void andThoughItsBodyIsBroken(String rest) throws Exception {
        assertThat(post("", "200 OK\r\n" + rest)).isNotEmpty();
    }

    @Test
    void postsShrinkToWhatItTakesAndBringEachEventOnceInOrder() throws Exception {
        List<String> taken = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            List<String> lines = new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                    .lines()
                    .toList();
            boolean fits = lines.size() <= 300;
            taken.addAll(fits ? lines : List.of());
            exchange.sendResponseHeaders(fits ? 204 : 413, -1);
            exchange.close();
        });
        server.start();
        List<FenceEvent> events = IntStream.range(0, 2500)
                .mapToObj(id -> FenceEvent.newBuilder().setId("" + id).build())
                .toList();
        List<String> retries = new ArrayList<>();

        try (var webhook =
                new Webhook(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), List.of())) {
            assertThat(Forwarding.deliver(webhook, events, () -> retries.size() == 2, retries::add))
                    .isTrue();
        } finally {
            server.stop(0);
        }

        assertThat(taken)
                .map(line -> line.replaceAll(".*\"id\":\"([0-9]+)\".*", "$1"))
                .isEqualTo(events.stream().map(FenceEvent::getId).toList());
    }

    @Test
    void theyShrinkTooIfItResetsTheConnectionButNotIfItIsDown() throws Exception {
        List<FenceEvent> events = Collections.nCopies(1000, EVENTS.get(0));
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var reset = new FutureTask<>(() -> {
            try (server;
                    Socket socket = server.accept()) {
                socket.setSoLinger(true, 0);
                return socket.getInputStream().read();
            }
        });
        try (var webhook = new Webhook(URI.create("http://127.0.0.1:" + server.getLocalPort()), List.of())) {
            new Thread(reset).start();
            assertThatThrownBy(() -> webhook.deliver(events)).isInstanceOf(IOException.class);
            assertThat(webhook.mostAtOnce()).isEqualTo(500);

            reset.get();
            assertThatThrownBy(() -> webhook.deliver(events.subList(0, 500))).hasMessageContaining("refused");
            assertThat(webhook.mostAtOnce()).isEqualTo(500);
        }
    }

    @Test
    void theyShrinkIfItReadsThePostAndHangsUp() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.close();
        });
        server.start();
        try (var webhook =
                new Webhook(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), List.of())) {
            assertThatThrownBy(() -> webhook.deliver(Collections.nCopies(1000, EVENTS.get(0))))
                    .isInstanceOf(IOException.class);
            assertThat(webhook.mostAtOnce()).isEqualTo(500);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void andHoweverLongItsHeadIs() throws Exception {
        String headers = ("Set-Cookie: " + "x".repeat(9000) + "\r\n") + "Vary: x\r\n".repeat(120);
        assertThat(post("", "200 OK\r\n" + headers + "Content-Length: 0")).isNotEmpty();
    }

    @Test
    void thePasswordInItsUrlIsSent() throws Exception {
        assertThat(post("Aladdin:open%20sesame@", "204 No Content"))
                .contains("Authorization: Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
    }

    @ParameterizedTest
    @ValueSource(ints = {302, 401, 503})
    void noOtherStatusCounts(int status) {
        assertThatThrownBy(() -> post("", status + " Not here\r\nLocation: /login\r\nContent-Length: 0"))
                .hasMessageContaining("status " + status);
    }

    @Test
    void earlyHintsArePassedOver() throws Exception {
        assertThat(post("", "103 Early Hints\r\n\r\nHTTP/1.1 204 No Content")).isNotEmpty();
    }

    /** Returns the head of the request. */
    private static List<String> post(String login, String answer) throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var head = new FutureTask<>(() -> {
                try (Socket socket = server.accept()) {
                    List<String> lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                            .lines()
                            .takeWhile(line -> !line.startsWith("{"))
                            .toList();
                    socket.getOutputStream().write(("HTTP/1.1 " + answer + "\r\n\r\n").getBytes(UTF_8));
                    return lines;
                }
            });
            new Thread(head).start();
            new Webhook(URI.create("http://" + login + "127.0.0.1:" + server.getLocalPort() + "/köln"), List.of())
                    .deliver(EVENTS);
            return head.get();
        }
    }
}
