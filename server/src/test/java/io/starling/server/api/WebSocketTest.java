package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.starling.api.PackedResults;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.QueryPort;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(Served.PATIENCE_SECONDS)
class WebSocketTest {
    private static final String WATCH =
            "{\"op\":\"watch\",\"query\":\"q\",\"circle\":{\"lon\":0,\"lat\":0,\"meters\":9}}";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

    @Test
    void eachLineIsAMessageHoweverLongAndANodeSaysThatItLeaves() throws Exception {
        try (var served = new Served(cluster.ports())) {
            WebSocket socket = open(served, UnaryOperator.identity());
            assertThat(heard.take()).startsWith("{\"stream\":");
            QueryPort.Subscriber gateway = cluster.subscribers.take();

            socket.sendText(WATCH.substring(0, 9), false).join();
            socket.sendPing(ByteBuffer.allocate(1)).join();
            socket.sendText(WATCH.substring(9) + " ".repeat(2 << 20), true).join();
            assertThat(heard.take()).isEqualTo("pong");
            assertThat(cluster.watchRequests.take().getOps(0).getWatch().getName())
                    .isEqualTo("q");
            socket.sendText("{\"op\":\"nap\"}\n{\"op\":\"ping\",\"token\":41}", true)
                    .join();
            assertThat(cluster.watchRequests.take().getOps(0).getPing()).isEqualTo(1);

            var members = Change.newBuilder().setReset(true);
            for (int key = 0; key < 5000; key++) {
                members.addEntered(Member.newBuilder().setKey(key).setId("é".repeat(25) + key));
            }
            gateway.frame(PackedResults.pack(WatchFrame.newBuilder()
                            .addReceipts(Receipt.newBuilder().setName("q"))
                            .addResults(Result.newBuilder().setChange(members)))
                    .toByteString());
            assertThat(heard.take()).isEqualTo("{\"query\":\"q\",\"accepted\":true}");
            assertThat(heard.take()).contains("op must be");
            assertThat(heard.take().split("é\\d+\"", -1)).hasSize(5001);

            cluster.duty = new AdminPort.Duty(true, List.of());
            gateway.frame(progress());
            assertThat(heard.take()).isEqualTo("{\"leaving\":true}");
            assertThat(heard.take()).endsWith("\"pong\":41}");
            gateway.ended("gone");
            assertThat(List.of(heard.take(), heard.take())).containsExactly("{\"error\":\"gone\"}", "closed 1001");
        }
    }

    @Test
    void aCloseIsAnsweredAndDropsTheQueries() throws Exception {
        try (var served = new Served(cluster.ports())) {
            WebSocket socket = open(served, UnaryOperator.identity());
            heard.take();
            socket.sendClose(WebSocket.NORMAL_CLOSURE, "").join();
            assertThat(heard.take()).isEqualTo("closed 1000");
            cluster.streamClosed.await();
        }
    }

    @Test
    void aPostReachesOneWhoseHandshakeGaveALength() throws Exception {
        try (var served = new Served(cluster.ports());
                var socket = served.connect()) {
            String id = Served.openWebSocket(socket, "Content-Length: 0\r\n");

            assertThat(served.post("/v1/watch/" + id, WATCH).body()).contains("\"lines\":1");
        }
    }

    @Test
    void tokensAndTheSiteGuardApply(@TempDir Path folder) throws Exception {
        String reader = "a/reader's(token)?>>";
        String writer = "a-writers-token-here";
        Path tokens = Files.writeString(folder.resolve("tokens"), "read " + reader + "\nwrite " + writer);
        String offer = "bearer." + Base64.getUrlEncoder().withoutPadding().encodeToString(reader.getBytes(UTF_8));
        try (var served = new Served(cluster.ports(), Access.fromFile(tokens), null, 1 << 20, 20)) {
            assertThat(refusal(served, ask -> ask)).isEqualTo(401);
            assertThat(refusal(served, ask -> ask.subprotocols("starling", "bearer.d3Jvbmc")))
                    .isEqualTo(401);
            assertThat(refusal(served, ask -> ask.header("Authorization", "Bearer " + writer)))
                    .isEqualTo(403);
            assertThat(refusal(
                            served, ask -> ask.subprotocols("starling", offer).header("Origin", "http://other.test")))
                    .isEqualTo(403);
            assertThat(served.raw("GET /v1/watch HTTP/1.1\r\nUpgrade: websocket\r\nAuthorization: Bearer " + reader
                            + "\r\n\r\n"))
                    .contains("400", "does a proxy drop them");
            assertThat(cluster.subscribers).isEmpty();

            assertThat(open(served, ask -> ask.subprotocols(offer, "starling")).getSubprotocol())
                    .isEqualTo("starling");
            open(served, ask -> ask.header("Authorization", "Bearer " + reader));
            assertThat(List.of(heard.take(), heard.take())).allMatch(line -> line.startsWith("{\"stream\":"));
        }
    }

    @Test
    void aStreamEndsOnlyOnceItsPeerAnswersNoPings() throws Exception {
        byte[] ping = {(byte) 0x89, 0};
        byte[] pong = {(byte) 0x8a, (byte) 0x80, 0, 0, 0, 0};
        try (var served = new Served(cluster.ports());
                Socket alive = served.connect();
                Socket gone = served.connect()) {
            for (Socket socket : List.of(alive, gone)) {
                Served.openWebSocket(socket, "");
            }
            for (int round = 1; round <= 8; round++) {
                cluster.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(5));
                assertThat(alive.getInputStream().readNBytes(2)).isEqualTo(ping);
                if (round <= 6) {
                    assertThat(gone.getInputStream().readNBytes(2)).isEqualTo(ping);
                    assertThat(cluster.streamClosed.getCount()).isOne();
                }
                alive.getOutputStream().write(pong);
                alive.getOutputStream().write(new byte[] {ping[0], pong[1], 0, 0, 0, 0});
                assertThat(alive.getInputStream().readNBytes(2)).startsWith(pong[0]);
            }
            cluster.streamClosed.await();
        }
    }

    @Test
    void aPingBehindManyLinesMayTakeLonger() throws Exception {
        try (var served = new Served(cluster.ports());
                Socket slow = served.connect()) {
            Served.openWebSocket(slow, "");
            QueryPort.Subscriber gateway = cluster.subscribers.take();
            for (int line = 0; line < 500; line++) {
                gateway.frame(progress());
                slow.getInputStream().skipNBytes(slow.getInputStream().readNBytes(2)[1]);
            }
            for (int round = 1; round <= 7; round++) {
                cluster.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(5));
                assertThat(slow.getInputStream().readNBytes(2)).containsExactly(0x89, 0);
            }
        }
    }

    private static ByteString progress() {
        return WatchFrame.newBuilder()
                .setProgress(Progress.newBuilder().setPong(1))
                .build()
                .toByteString();
    }

    private int refusal(Served served, UnaryOperator<WebSocket.Builder> ask) {
        var refused = (WebSocketHandshakeException)
                catchThrowable(() -> open(served, ask)).getCause();
        return refused.getResponse().statusCode();
    }

    private WebSocket open(Served served, UnaryOperator<WebSocket.Builder> ask) {
        var listener = new WebSocket.Listener() {
            private final StringBuilder message = new StringBuilder();

            @Override
            public void onOpen(WebSocket socket) {
                socket.request(Long.MAX_VALUE);
            }

            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                message.append(text);
                if (last) {
                    heard.add(message.toString());
                    message.setLength(0);
                }
                return null;
            }

            @Override
            public CompletionStage<?> onPong(WebSocket socket, ByteBuffer bytes) {
                heard.add("pong");
                return null;
            }

            @Override
            public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
                heard.add("closed " + code);
                return null;
            }
        };
        return ask.apply(HttpClient.newHttpClient().newWebSocketBuilder())
                .connectTimeout(Duration.ofSeconds(Served.PATIENCE_SECONDS))
                .buildAsync(URI.create("ws://127.0.0.1:" + served.port + "/v1/watch"), listener)
                .join();
    }
}
