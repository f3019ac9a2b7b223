package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.server.api.guard.Budget;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who pays when the callers' buffers, of 1 MiB, are short. The clock moves only when a test moves it. */
@Timeout(Served.PATIENCE_SECONDS)
class ShortBuffersTest {
    private static final String UPDATE = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}";
    private static final String HANDSHAKE = "GET /v1/watch HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private Served served;

    @BeforeEach
    void start() throws IOException {
        served = new Served(cluster.ports(), Access.open(), null, 1 << 20, 100);
    }

    @AfterEach
    void stop() {
        served.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGoodLineThatFindsNoRoomIsNotInvalid(boolean mayRepeat) throws Exception {
        try (var stream = served.watch("")) {
            cluster.subscribers.take().hold(2 << 20);

            String reply = served.post(
                            "/v1/write",
                            UPDATE + " ".repeat(200_000) + "\n" + UPDATE,
                            "Starling-May-Repeat",
                            String.valueOf(mayRepeat))
                    .body();

            assertThat(reply.lines().toList())
                    .satisfiesExactly(
                            first -> assertThat(first)
                                    .contains("\"car\"", mayRepeat ? "unknown" : "refused", "retryAfterMs", "limit"),
                            second -> assertThat(second).contains("applied"));
            assertThat(stream.id).isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/write", "/v1/watch", "frame"})
    void aCallerWhoStallsInALineOrAFrameIsEnded(String place) throws Exception {
        try (var bystander = served.watch("");
                Socket stalled = served.connect()) {
            var subscriber = cluster.subscribers.take();
            if (place.equals("frame")) {
                openWebSocket(stalled, "");
                stalled.getOutputStream().write(frameHead(200_000));
            } else {
                send(stalled, "POST " + place + " HTTP/1.1\r\nContent-Length: 200000\r\n\r\n");
            }
            send(stalled, " ".repeat(100_000));

            subscriber.hold(800 << 10);
            for (int i = 0; i < 500 && evictions() == 0; i++) {
                cluster.nowNanos.addAndGet(Budget.GRACE_NANOS);
                subscriber.hold(1);
                Thread.sleep(10);
            }

            assertThat(evictions()).isEqualTo(1);
            assertThat(bystander.send("").statusCode()).isEqualTo(200);
        }
    }

    private double evictions() {
        return served.metrics
                .text()
                .lines()
                .filter(line -> line.startsWith("starling_callers_evicted_total"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Returns the stream's id. */
    private static String openWebSocket(Socket socket, String header) throws IOException {
        send(socket, HANDSHAKE + header + "\r\n");
        var text = new StringBuilder();
        while (text.indexOf("}") < 0) {
            text.append((char) socket.getInputStream().read());
        }
        return text.substring(text.lastIndexOf(":") + 2, text.lastIndexOf("\""));
    }

    /** Of a text of over 65,535 bytes, with a mask that changes nothing. */
    private static byte[] frameHead(long bytes) {
        return ByteBuffer.allocate(14).putShort((short) 0x81ff).putLong(bytes).array();
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }
}
