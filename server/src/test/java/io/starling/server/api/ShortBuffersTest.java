package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.server.api.guard.Budget;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who pays when the callers' buffers, of 1 MiB, are short. The clock moves only when a test moves it. */
@Timeout(Served.PATIENCE_SECONDS)
class ShortBuffersTest {
    private static final String UPDATE = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final Closer callers = Closer.create();
    private Served served;

    @BeforeEach
    void start() throws IOException {
        served = new Served(cluster.ports(), Access.open(), null, 1 << 20, 100);
    }

    @AfterEach
    void stop() throws IOException {
        callers.close();
        served.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGoodLineThatFindsNoRoomIsNotInvalid(boolean mayRepeat) throws Exception {
        try (var stream = served.watch("")) {
            cluster.subscribers.take().hold(2 << 20);

            String body = UPDATE + " ".repeat(200_000) + "\n" + UPDATE;
            String reply = served.post("/v1/write", body, "Starling-May-Repeat", String.valueOf(mayRepeat))
                    .body();

            assertThat(reply.lines().toList())
                    .satisfiesExactly(
                            first -> assertThat(first)
                                    .contains("\"car\"", mayRepeat ? "unknown" : "refused", "retryAfterMs", "limit"),
                            second -> assertThat(second).contains(mayRepeat ? "unknown" : "refused", "Earlier writes"));
            String chunked = "POST /v1/write HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n"
                    + "Starling-May-Repeat: false\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);
            assertThat(served.raw(chunked))
                    .containsSubsequence("refused", "limit", "refused", "Earlier writes")
                    .doesNotContain("\"applied\"");
            assertThat(stream.id).isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/write", "/v1/watch", "frame"})
    void aCallerWhoStallsInALineOrAFrameIsEnded(String place) throws Exception {
        try (var bystander = bystander();
                Socket stalled = served.connect()) {
            var subscriber = cluster.subscribers.take();
            if (place.equals("frame")) {
                Served.openWebSocket(stalled, "");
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

    @ParameterizedTest
    @ValueSource(ints = {9_000, 30_000})
    void soIsAKeptConnectionThatOnceBroughtALongHeader(int bytes) throws Exception {
        try (var bystander = bystander();
                Socket kept = served.connect()) {
            send(kept, "GET /v1/status HTTP/1.1\r\nCookie: " + "x".repeat(bytes) + "\r\n\r\n");
            assertThat(kept.getInputStream().read()).isEqualTo('H');
            var subscriber = cluster.subscribers.take();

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

    /**
     * The gateway sends no frame, so the errors wait as they would for a reader who does not read. A line this short is
     * taken however full the buffers are, and however it is cut.
     */
    @Test
    void errorsThatWaitCountWithTheirNames() throws Exception {
        try (var stream = served.watch("")) {
            for (int i = 0; i < 200 && cluster.streamClosed.getCount() > 0; i++) {
                stream.send("{\"query\":\"" + "n".repeat(4000) + "\"}");
            }

            assertThat(cluster.streamClosed.await(5, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void theLinesOfALongMessageAreTakenAPieceAtATime() throws Exception {
        String ping = "{\"op\":\"ping\",\"token\":1}\n";
        try (Socket socket = served.connect()) {
            Served.openWebSocket(socket, "");
            socket.getOutputStream().write(frameHead(10_000L * ping.length()));
            send(socket, ping.repeat(10_000));

            for (int taken = 0; taken < 10_000; ) {
                int ops = cluster.watchRequests.take().getOpsCount();
                assertThat(ops).isLessThanOrEqualTo((64 << 10) / ping.length() + 1);
                taken += ops;
            }
        }
    }

    @Test
    void messagesThatAPausedGrpcCallHasNotTakenCount() throws Exception {
        cluster.acknowledger = never -> {};
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).write();
        var request = WriteRequest.newBuilder()
                .addAllWrites(Collections.nCopies(50_000, Write.getDefaultInstance()))
                .build();

        assertThatThrownBy(() -> {
                    for (int i = 0; i < 60; i++) {
                        call.write(request, 5, TimeUnit.SECONDS);
                    }
                    call.read(5, TimeUnit.SECONDS);
                })
                .hasMessageStartingWith("UNAVAILABLE");
    }

    @ParameterizedTest
    @CsvSource({"1, 100, Query", "5, 20, Query", "1, 100, Ask", "5, 20, Ask"})
    void callsThatBringNoRequestAreEndedInAShortage(int connections, int callsEach, String method) throws Exception {
        try (var bystander = bystander()) {
            List<RawGrpc> idle = new ArrayList<>();
            for (int i = 0; i < connections; i++) {
                idle.add(open(0, callsEach, method));
            }

            runShort(600 << 10);

            assertThat(evictions()).isEqualTo(connections);
            for (RawGrpc caller : idle) {
                assertThatThrownBy(() -> {
                            for (; ; ) {
                                caller.sync(); // Its hang-up is a task of the loop, which may answer first.
                            }
                        })
                        .isInstanceOfAny(EOFException.class, SocketException.class);
            }
            assertThat(bystander.send("").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void aProxysLastingCallsOutliveAShortage() throws Exception {
        try (var bystander = bystander()) {
            RawGrpc proxy = open(100, 5, "Query");

            runShort(600 << 10);

            assertThat(evictions()).isZero();
            proxy.sync();
            assertThat(bystander.send("").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void lastingCallsLeaveRoomForOthers() throws Exception {
        for (int i = 0; i < 15; i++) {
            open(40 - i, 0, "Query");
        }

        assertThat(served.post("/v1/write", UPDATE + " ".repeat(100_000)).body())
                .contains("applied");
    }

    /** Returns once the node knows that the first line has left, so that no jump of the clock finds that waiting. */
    private Served.Watcher bystander() throws Exception {
        Served.Watcher stream = served.watch("");
        assertThat(stream.send("").statusCode()).isEqualTo(200);
        return stream;
    }

    /** Returns once its calls have been counted. */
    private RawGrpc open(int withRequest, int without, String idleMethod) throws Exception {
        RawGrpc caller = callers.register(new RawGrpc(served));
        for (int i = 0; i < withRequest; i++) {
            caller.call("Watch", WatchRequest.getDefaultInstance());
        }
        for (int i = 0; i < without; i++) {
            caller.open(idleMethod);
        }
        caller.sync();
        caller.sync();
        return caller;
    }

    /** The first stream holds this much for a second. */
    private void runShort(long bytes) throws InterruptedException {
        var subscriber = cluster.subscribers.take();
        subscriber.hold(bytes);
        cluster.nowNanos.addAndGet(Budget.GRACE_NANOS);
        subscriber.hold(1);
    }

    private double evictions() {
        return served.metrics
                .text()
                .lines()
                .filter(line -> line.startsWith("starling_callers_evicted_total"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** Of a text of over 65,535 bytes, with a mask that changes nothing. */
    private static byte[] frameHead(long bytes) {
        return ByteBuffer.allocate(14).putShort((short) 0x81ff).putLong(bytes).array();
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }
}
