package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.model.Limits;
import io.starling.server.api.standby.GatewayLink;
import io.starling.server.api.standby.StampedBytes;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose doing it is that passed writes are late. The test plays the node that stands by, and moves the gateway's clock. */
@Timeout(Served.PATIENCE_SECONDS)
class PassedBacklogTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final long LINK = 7;
    private static final int NUMBER = 3;
    private static final int NO_NEW_CALLERS = 2;
    private static final String QUERY = post("/v1/query", "{\"ids\":[\"car\"]}");
    private static final String WRITE =
            post("/v1/write", "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}\n");

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final BlockingQueue<Kind> kinds = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService asker = Executors.newSingleThreadScheduledExecutor();

    @AfterEach
    void stop() {
        asker.shutdownNow();
    }

    /** The gateway's socket is just as full if the link is narrow. Only the other node knows that the sender stalls. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatWaitedAtTheOtherNodeBehindUnreadRepliesIsItsSendersOwnDoing(boolean stalls) throws Exception {
        Kind blame = stalls ? Kind.OBSTRUCTED : Kind.DELAYED;
        var member = Member.newBuilder().setId("x".repeat(64)).build();
        cluster.answer = Answer.newBuilder()
                .addAllMembers(Collections.nCopies(200_000, member))
                .build();
        cluster.onArrival = arrival -> kinds.add(arrival.kind());
        try (var gateway = new Served(cluster.ports());
                Socket link = gateway.connect();
                Socket passed = gateway.connect()) {
            keepOpen(link);
            var replies = new BufferedReader(new InputStreamReader(passed.getInputStream(), ISO_8859_1));
            open(passed);

            // The answer is too large for the sockets, and is not read for a second.
            pass(passed, 0, QUERY + WRITE);
            assertThat(replies.readLine()).contains("200 OK");
            passTo(SECOND);
            if (stalls) {
                reportStall(link);
            }
            while (!replies.readLine().contains("outcome")) {}
            assertThat(kinds.take())
                    .as("it waited here, behind its sender's query")
                    .isEqualTo(Kind.OBSTRUCTED);

            passTo(2 * SECOND);
            pass(passed, SECOND / 2, WRITE);
            assertThat(kinds.take()).as("it came meanwhile").isEqualTo(blame);

            passTo(4 * SECOND);
            pass(passed, 3 * SECOND, WRITE);
            assertThat(kinds.take()).as("it came afterwards").isEqualTo(Kind.DELAYED);

            passTo(12 * SECOND);
            pass(passed, SECOND / 2, WRITE);
            assertThat(kinds.take()).as("the backlog does not end").isEqualTo(Kind.DELAYED);
        }
    }

    /** Replies to writes are small, so it may be the link that has held them up. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatWaitedHereBehindTheReplyToAWriteIsItsSendersDoingOnlyIfThatStalls(boolean stalls) throws Exception {
        cluster.onArrival = arrival -> kinds.add(arrival.kind());
        try (var gateway = new Served(cluster.ports());
                Socket link = gateway.connect();
                Socket passed = gateway.connect()) {
            keepOpen(link);
            var replies = new BufferedReader(new InputStreamReader(passed.getInputStream(), ISO_8859_1));
            open(passed);

            // One reason stands for many replies: it is too large for the sockets, and is not read for a second.
            cluster.writeRefusal = Optional.of("x".repeat(12 << 20));
            pass(passed, 0, WRITE + WRITE);
            kinds.take();
            assertThat(replies.readLine()).contains("200 OK");
            passTo(SECOND);
            if (stalls) {
                reportStall(link);
            }
            assertThat(kinds).as("the second write still waits").isEmpty();
            while (!replies.readLine().contains("outcome")) {}

            assertThat(kinds.take()).isEqualTo(stalls ? Kind.OBSTRUCTED : Kind.DELAYED);
        }
    }

    /** On a new connection each of its writes would be a first one. */
    @Test
    void aNodeThatIsTooSlowOnlyForFirstWritesIsUnreadyButHangsUpOnNobody() throws Exception {
        try (var gateway = new Served(cluster.ports());
                Socket link = gateway.connect();
                Socket passed = gateway.connect()) {
            keepOpen(link);
            var replies = new BufferedReader(new InputStreamReader(passed.getInputStream(), ISO_8859_1));
            open(passed);

            pass(passed, 0, NO_NEW_CALLERS, WRITE + "GET /readyz HTTP/1.1\r\n\r\n");

            assertThat(replies.lines().filter(line -> line.startsWith("HTTP/")).limit(2))
                    .containsExactly("HTTP/1.1 200 OK", "HTTP/1.1 503 Service Unavailable");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, NO_NEW_CALLERS})
    void itsGrpcHealthSaysTheSame(int advice) throws Exception {
        try (var gateway = new Served(cluster.ports());
                Socket link = gateway.connect();
                Socket passed = gateway.connect()) {
            keepOpen(link);
            open(passed);

            pass(
                    passed,
                    0,
                    advice,
                    "POST /grpc.health.v1.Health/Check HTTP/1.1\r\nContent-Type: application/grpc\r\nContent-Length: 5\r\n\r\n"
                            + "\0".repeat(5));

            var in = new DataInputStream(passed.getInputStream());
            for (String read = ""; !read.endsWith("\0\0\0\2\10"); ) {
                read += (char) in.readUnsignedByte();
            }
            assertThat(ServingStatus.forNumber(in.readUnsignedByte()))
                    .isEqualTo(advice == 0 ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
        }
    }

    private static void open(Socket passed) throws IOException {
        passed.getOutputStream()
                .write(ByteBuffer.allocate(StampedBytes.OPENING_BYTES)
                        .putInt(StampedBytes.OPENING)
                        .putLong(LINK)
                        .putInt(NUMBER)
                        .array());
    }

    private void keepOpen(Socket link) throws IOException {
        var out = new DataOutputStream(link.getOutputStream());
        String grants = "\nopen";
        out.writeInt(GatewayLink.OPENING);
        out.writeInt(Long.BYTES + grants.length());
        out.writeLong(LINK);
        out.writeBytes(grants);
        out.writeInt(0);
        link.getInputStream().readNBytes(2 * Long.BYTES);
        Runnable ask = () -> {
            try {
                out.writeInt(0);
            } catch (IOException closed) {
                asker.shutdown();
            }
        };
        var unused = asker.scheduleWithFixedDelay(ask, 0, 50, TimeUnit.MILLISECONDS);
    }

    /** Returns once the gateway has heard it, which its answer to the only padded question shows. */
    private void reportStall(Socket link) throws Exception {
        byte[] messages = ByteBuffer.allocate(29)
                .putInt(5)
                .putInt(NUMBER)
                .put((byte) 1)
                .putInt(2 * Long.BYTES)
                .put((byte) 0xfe)
                .array();
        asker.submit(() -> {
                    link.getOutputStream().write(messages);
                    return null;
                })
                .get();
        while (link.getInputStream().readNBytes(2 * Long.BYTES)[0] != (byte) 0xfe) {}
    }

    private static void pass(Socket passed, long stampNanos, String text) throws IOException {
        pass(passed, stampNanos, 0, text);
    }

    private static void pass(Socket passed, long stampNanos, int advice, String text) throws IOException {
        passed.getOutputStream()
                .write(ByteBuffer.allocate(13 + text.length())
                        .putLong(stampNanos)
                        .put((byte) advice)
                        .putInt(text.length())
                        .put(text.getBytes(ISO_8859_1))
                        .array());
    }

    private void passTo(long nanos) throws InterruptedException {
        cluster.nowNanos.set(nanos);
        while (cluster.intake.handedNanos() < nanos - TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS)) {
            Thread.sleep(1);
        }
    }

    private static String post(String path, String body) {
        return "POST " + path + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
