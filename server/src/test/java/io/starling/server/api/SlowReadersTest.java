package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.starling.api.PackedResults;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.QueryPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers whose backlog is long in time and small in bytes. The test plays the gateway and the clock. */
@Timeout(Served.PATIENCE_SECONDS)
class SlowReadersTest {
    private static final String WATCH =
            "{\"op\":\"watch\",\"query\":\"q\",\"circle\":{\"lon\":0,\"lat\":0,\"meters\":9},\"moves\":true}";
    private static final int PING = 0x89;
    private static final int PONG = 0x8a;

    private final ScriptedPorts cluster = new ScriptedPorts();
    private Served served;
    private QueryPort.Subscriber gateway;
    private byte[] lastPing;

    @BeforeEach
    void start() throws Exception {
        served = new Served(cluster.ports());
    }

    @AfterEach
    void stop() throws Exception {
        served.close();
    }

    @Test
    void aWebSocketThatIsBehindWithItsPongsGetsOnlyTheNewestLine() throws Exception {
        try (Socket reader = openBehind()) {
            for (int snapshot = 3; snapshot <= 20; snapshot++) {
                sendAfter(200, progress(snapshot));
            }
            answerPing(reader);

            assertThat(next(reader)).startsWith("{\"progress\":20,\"stale\":false");
        }
    }

    @Test
    void aLineThatHasWaitedInTheNodeIsStale() throws Exception {
        try (Socket reader = openBehind()) {
            sendAfter(200, progress(3));
            pass(500);
            answerPing(reader);

            assertThat(next(reader)).startsWith("{\"progress\":3,\"stale\":true");
        }
    }

    @ParameterizedTest
    @CsvSource({"69,false", "70,true"})
    void aLineHasOnlyWhatIsLeftOfItsFramesTime(int waitMs, boolean stale) throws Exception {
        try (Socket reader = openBehind()) {
            pass(200);
            gateway.frame(progress(3), cluster.nanos() + TimeUnit.MILLISECONDS.toNanos(70));
            served.get("/readyz");
            pass(waitMs);
            answerPing(reader);

            assertThat(next(reader)).startsWith("{\"progress\":3,\"stale\":" + stale);
        }
    }

    /** A round asks whether the node is leaving after its first look at the clock, and before it makes its lines. */
    @ParameterizedTest
    @CsvSource({"69,false", "70,true"})
    void evenIfTheNodeStallsWhileItMakesTheLine(int stallMs, boolean stale) throws Exception {
        try (Socket reader = openWebSocket()) {
            long startNanos = cluster.nanos();
            cluster.onDuty = () -> {
                if (StackWalker.getInstance()
                        .walk(calls ->
                                calls.anyMatch(call -> call.getClassName().endsWith(".WatchStream")))) {
                    cluster.nowNanos.set(startNanos + TimeUnit.MILLISECONDS.toNanos(stallMs));
                }
            };
            gateway.frame(progress(3), startNanos + TimeUnit.MILLISECONDS.toNanos(70));

            assertThat(next(reader)).startsWith("{\"progress\":3,\"stale\":" + stale);
        }
    }

    @Test
    void soHasAGrpcFrameEvenIfItDoesNotWait() throws Exception {
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
        gateway = cluster.subscribers.take();
        gateway.frame(progress(1), cluster.nanos() + 1);
        assertThat(call.read().getProgress().getStale()).isFalse();
        gateway.frame(progress(2), cluster.nanos());
        assertThat(call.read().getProgress().getStale()).isTrue();
        call.cancel("done", null);
    }

    @Test
    void aPeerThatKeepsTalkingIsAskedAgainForALostPong() throws Exception {
        try (Socket reader = openBehind()) {
            pass(4000);
            awaitRead(reader);
            pass(1000);

            assertThat(next(reader)).isEqualTo("ping");
        }
    }

    @Test
    void aLongLinkIsNoSlowReader() throws Exception {
        try (Socket reader = openWebSocket()) {
            takeProbedLine(reader, 1);
            pass(600);
            answerPing(reader);
            awaitRead(reader);
            takeProbedLine(reader, 2);

            sendAfter(600, progress(3));
            assertThat(next(reader)).startsWith("{\"progress\":3,");
        }
    }

    @Test
    void aPeerThatNeverAnswersPingsGetsEveryLine() throws Exception {
        try (Socket reader = openWebSocket()) {
            takeProbedLine(reader, 1);
            for (int snapshot = 2; snapshot <= 10; snapshot++) {
                sendAfter(200, progress(snapshot));
                assertThat(next(reader)).startsWith("{\"progress\":" + snapshot + ",");
            }
        }
    }

    @Test
    void linesBehindAFirstPingThatIsOverdueAreStale() throws Exception {
        try (Socket reader = openWebSocket()) {
            takeProbedLine(reader, 1);
            sendAfter(400, progress(2));
            assertThat(next(reader)).startsWith("{\"progress\":2,\"stale\":false");
            sendAfter(100, progress(3));
            assertThat(next(reader)).startsWith("{\"progress\":3,\"stale\":true");

            answerPing(reader);
            awaitRead(reader);
            sendAfter(100, progress(4));
            assertThat(next(reader)).startsWith("{\"progress\":4,\"stale\":false");
        }
    }

    @Test
    void onlyThePongThatRepeatsAPingAnswersIt() throws Exception {
        try (Socket reader = openWebSocket()) {
            takeProbedLine(reader, 1);
            write(reader, PONG, new byte[0]);
            write(reader, PONG, new byte[lastPing.length]);
            awaitRead(reader);
            sendAfter(500, progress(2));

            assertThat(next(reader)).startsWith("{\"progress\":2,\"stale\":true");
        }
    }

    @Test
    void aPeerThatPingsByItselfGetsNothingButLines() throws Exception {
        try (Socket reader = openWebSocket()) {
            say(reader, "{\"op\":\"ping\",\"token\":1}");
            for (int snapshot = 1; snapshot <= 10; snapshot++) {
                sendAfter(200, progress(snapshot));
                assertThat(next(reader)).startsWith("{\"progress\":" + snapshot + ",");
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void linesDoNotPileUpInTheNodesSocket() throws Exception {
        try (var reader = new Socket()) {
            reader.setReceiveBufferSize(4 << 10);
            reader.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), served.port));
            String request = "POST /v1/watch HTTP/1.0\r\nContent-Length: " + WATCH.length() + "\r\n\r\n" + WATCH;
            reader.getOutputStream().write(request.getBytes(UTF_8));
            gateway = cluster.subscribers.take();
            cluster.watchRequests.take();
            gateway.frame(WatchFrame.newBuilder()
                    .addReceipts(Receipt.newBuilder().setName("q"))
                    .build()
                    .toByteString());
            for (int snapshot = 1; snapshot <= 100; snapshot++) {
                sendAfter(200, twentyShips(snapshot));
            }

            var lines = new BufferedReader(new InputStreamReader(reader.getInputStream(), UTF_8));
            assertThat(lines.lines()
                            .takeWhile(line -> !line.contains("\"snapshot\":100,"))
                            .filter(line -> line.contains("ship-0"))
                            .count())
                    .isBetween(1L, 15L);
        }
    }

    @Test
    void grpcFramesThatHaveWaitedAreStaleAndHaveTheGatewayMerge() throws Exception {
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
        gateway = cluster.subscribers.take();
        // More than the client's window can grow to, so some of it stays.
        var filler = WatchFrame.newBuilder().addReceipts(Receipt.newBuilder().setName("x".repeat(50_000)));
        while (gateway.backlogBytes() < 10 << 20) {
            gateway.frame(filler.build().toByteString());
        }
        gateway.frame(progress(1));
        long taken = gateway.takenBytes();

        pass(500);
        gateway.frame(progress(2));
        assertThat(gateway.backlogBytes()).isGreaterThan(1 << 30);

        WatchFrame frame = call.read();
        while (!frame.hasProgress()) {
            frame = call.read();
        }
        assertThat(frame.getStale() && frame.getProgress().getStale()).isTrue();
        assertThat(call.read().toByteString()).isEqualTo(progress(2));
        assertThat(gateway.takenBytes()).isGreaterThan(taken);
        call.cancel("done", null);
    }

    private Socket openWebSocket() throws Exception {
        Socket reader = served.connect();
        Served.openWebSocket(reader, "");
        gateway = cluster.subscribers.take();
        say(reader, WATCH);
        pass(300);
        return reader;
    }

    private void say(Socket reader, String line) throws Exception {
        reader.getOutputStream().write(new byte[] {(byte) 0x81, (byte) (0x80 | line.length()), 0, 0, 0, 0});
        reader.getOutputStream().write(line.getBytes(UTF_8));
        cluster.watchRequests.take();
    }

    /** It has answered the ping after its first line at once, and owes the pong for its second. */
    private Socket openBehind() throws Exception {
        Socket reader = openWebSocket();
        takeProbedLine(reader, 1);
        answerPing(reader);
        awaitRead(reader);
        takeProbedLine(reader, 2);
        return reader;
    }

    private void takeProbedLine(Socket reader, long snapshot) throws Exception {
        sendAfter(200, progress(snapshot));
        assertThat(next(reader)).startsWith("{\"progress\":" + snapshot + ",");
        assertThat(next(reader)).isEqualTo("ping");
    }

    private void awaitRead(Socket reader) throws IOException {
        write(reader, PING, new byte[0]);
        assertThat(next(reader)).isEqualTo("pong");
    }

    /** The request gives the node's loop time for the frame. */
    private void sendAfter(int ms, ByteString frame) throws Exception {
        pass(ms);
        gateway.frame(frame);
        served.get("/readyz");
    }

    private void pass(int ms) {
        cluster.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(ms));
    }

    private void answerPing(Socket reader) throws IOException {
        write(reader, PONG, lastPing);
    }

    private static void write(Socket reader, int kind, byte[] payload) throws IOException {
        reader.getOutputStream()
                .write(Bytes.concat(new byte[] {(byte) kind, (byte) (0x80 | payload.length), 0, 0, 0, 0}, payload));
    }

    private String next(Socket reader) throws IOException {
        int kind = reader.getInputStream().read();
        byte[] body = reader.getInputStream().readNBytes(reader.getInputStream().read());
        lastPing = kind == PING ? body : lastPing;
        return kind == PING ? "ping" : kind == PONG ? "pong" : new String(body, UTF_8);
    }

    private static ByteString progress(long snapshot) {
        return WatchFrame.newBuilder()
                .setProgress(Progress.newBuilder().setSnapshot(snapshot))
                .build()
                .toByteString();
    }

    private static ByteString twentyShips(int snapshot) {
        var change = Change.newBuilder().setReset(true);
        for (int key = 0; key < 20; key++) {
            change.addEntered(
                    Member.newBuilder().setKey(key).setId("ship-" + key).setLonE7(snapshot));
        }
        return PackedResults.pack(WatchFrame.newBuilder()
                        .setSnapshot(snapshot)
                        .addResults(Result.newBuilder().setChange(change)))
                .toByteString();
    }
}
