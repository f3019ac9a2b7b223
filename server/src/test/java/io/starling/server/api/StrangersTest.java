package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers can make a node hold before a request's role is known. All the buffers have 512 KiB. */
@Timeout(Served.PATIENCE_SECONDS)
class StrangersTest {
    private static final int CONNECTIONS = 100;
    private static final String READER = "Authorization: Bearer reader-0123456789\r\n";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private Access access;
    private Served served;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        access = Access.fromFile(Files.writeString(folder.resolve("tokens"), "read reader-0123456789"));
        served = new Served(cluster.ports(), access, null, 512 << 10, CONNECTIONS);
    }

    @AfterEach
    void othersAreStillServed() throws Exception {
        try (Served closing = served) {
            assertThat(closing.get("/readyz").statusCode()).isEqualTo(200);
            assertThat(closing.raw("GET /v1/status HTTP/1.1\r\n" + READER + "a: " + "b".repeat(32_000) + "\r\n\r\n"))
                    .startsWith("HTTP/1.1 200");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET /readyz HTTP/1.1\r\n",
                "GET /v1/status HTTP/1.1\r\n" + READER + "\r\nGET /readyz HTTP/1.1\r\n",
                "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
            })
    void unfinishedHeadersCountAsWhatTheyTakeOnTheHeap(String start) throws Exception {
        try (Socket socket = served.connect()) {
            socket.getOutputStream().write((start + "a:b\r\n".repeat(6000)).getBytes(ISO_8859_1));

            assertHungUpOn(socket);
        }
    }

    @Test
    void requestsThatWaitBehindAnUnreadReplyCount() throws Exception {
        try (var socket = served.connectUnread()) {
            var bytes = ByteBuffer.wrap("GET / HTTP/1.1\r\n\r\n".repeat(10_000).getBytes(ISO_8859_1));

            assertThatThrownBy(() -> {
                        for (int i = 0; i < 1000; i++) {
                            socket.write(bytes.hasRemaining() ? bytes : bytes.rewind());
                            Thread.sleep(10);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void aHealthCheckerMayKeepItsConnectionForEver() throws Exception {
        var health = HealthGrpc.newBlockingStub(served.grpc());
        try (Socket socket = served.connect()) {
            for (int i = 0; i < 1000; i++) {
                socket.getOutputStream()
                        .write(("GET /readyz HTTP/1.1\r\na: " + "b".repeat(500) + "\r\n\r\n").getBytes(ISO_8859_1));
                for (int read = 0; read != '}'; read = socket.getInputStream().read()) {
                    assertThat(read).isNotNegative();
                }
                health.check(HealthCheckRequest.getDefaultInstance());
            }
        }
    }

    @Test
    void aCallerWhoOnlyKeepsItsConnectionAliveMayDoSoForEver() throws Exception {
        try (var caller = new RawGrpc(served)) {
            assertThatCode(() -> {
                        for (int i = 0; i < 4000; i++) {
                            caller.pong().sync();
                        }
                    })
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void atTheLimitOfConnectionsTheOldestWithoutARoleMakesWay() throws Exception {
        try (var sockets = Closer.create()) {
            Socket reader = sockets.register(served.connect());
            Served.openWebSocket(reader, READER);
            Socket oldest = sockets.register(served.connect());
            for (int i = 2; i < CONNECTIONS; i++) {
                sockets.register(new RawGrpc(served)).sync();
            }

            assertThat(served.raw("GET /v1/status HTTP/1.0\r\n" + READER + "\r\n"))
                    .contains("200 OK");

            assertHungUpOn(oldest);
            assertThat(cluster.streamClosed.getCount()).isOne();
        }
    }

    @Test
    void oneTokenLeavesConnectionsForOthers() throws Exception {
        try (var full = new Served(cluster.ports(), access, null, 512 << 10, 2);
                Socket first = full.connect();
                Socket second = full.connect()) {
            Served.openWebSocket(first, READER);
            Served.openWebSocket(second, READER);

            assertThat(full.raw("GET /readyz HTTP/1.0\r\n\r\n")).contains("200 OK");
        }
    }

    @Test
    void aCompressedHealthRequestHasTheSameSmallLimit() {
        var request = HealthCheckRequest.newBuilder().setService("x".repeat(1 << 20));
        var health = HealthGrpc.newBlockingStub(served.grpc()).withCompression("gzip");

        assertThatThrownBy(() -> health.watch(request.build()).next())
                .hasMessageContainingAll("RESOURCE_EXHAUSTED", "limit of 16384 bytes");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 16_000})
    void openHealthCallsCount(int nameBytes) {
        var request = HealthCheckRequest.newBuilder().setService("x".repeat(nameBytes));
        var health = HealthGrpc.newBlockingStub(served.grpc())
                .withCompression("gzip")
                .withDeadlineAfter(10, TimeUnit.SECONDS);

        assertThatThrownBy(() -> {
                    var first = health.watch(request.build());
                    first.next();
                    Stream.generate(() -> health.watch(request.build()))
                            .limit(nameBytes == 0 ? 200 : 20)
                            .forEach(call -> call.next());
                    first.next();
                })
                .extracting(failure -> Status.fromThrowable(failure).getCode())
                .isEqualTo(Status.Code.UNAVAILABLE);
    }

    @Test
    void thoseWhoAskWhetherTheNodeHasSettledShareOneRequestToTheLeader() throws Exception {
        var asked = new LinkedBlockingQueue<Runnable>();
        cluster.leader = asked::add;
        try (Socket first = served.connect();
                Socket second = served.connect()) {
            first.getOutputStream().write("GET /settledz HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
            Runnable answer = asked.take();
            second.getOutputStream().write("GET /settledz HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
            // The one loop serves these in the order of their turns.
            for (int i = 0; i < 2; i++) {
                assertThat(served.raw("GET /settledz-not HTTP/1.0\r\n\r\n")).contains("404");
            }

            assertThat(asked).isEmpty();

            cluster.leader = Runnable::run;
            answer.run();
            for (Socket socket : List.of(first, second)) {
                assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                        .contains("not caught up");
            }
        }
    }

    private static void assertHungUpOn(Socket socket) throws IOException {
        socket.setSoTimeout(10_000);
        assertThatThrownBy(() -> socket.getInputStream().readAllBytes()).isInstanceOf(SocketException.class);
    }
}
