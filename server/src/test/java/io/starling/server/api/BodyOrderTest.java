package io.starling.server.api;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster refuses only the first batch of a long body. */
@Timeout(Served.PATIENCE_SECONDS)
class BodyOrderTest {
    private static final String BODY =
            "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":0,\"lat\":0}\n".repeat(2500);

    @ParameterizedTest
    @CsvSource({"false, 0, false", "true, 7, false", "true, 0, true"})
    void onlyABodyThatMayNeverEndGoesOn(boolean chunked, long sent, boolean goesOn) throws Exception {
        var cluster = new ScriptedPorts();
        cluster.onArrival =
                arrival -> cluster.writeRefusal = Optional.of("busy").filter(why -> cluster.refusals.isEmpty());
        String rest = chunked
                ? "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(BODY.length(), BODY)
                : "Content-Length: %d\r\n\r\n%s".formatted(BODY.length(), BODY);
        try (var served = new Served(cluster.ports())) {
            String reply = served.raw(
                    "POST /v1/write HTTP/1.1\r\nConnection: close\r\nStarling-Sent: " + sent + "\r\n" + rest);

            assertThat(reply).contains("busy");
            assertThat(reply.contains("applied")).isEqualTo(goesOn);
        }
    }

    @Test
    void noFixOvertakesARefusedOneInABodyThatMayNeverEnd() throws Exception {
        var cluster = new ScriptedPorts();
        cluster.onArrival =
                arrival -> cluster.writeRefusal = Optional.of("busy").filter(why -> cluster.refusals.isEmpty());
        String fixes = IntStream.rangeClosed(1, 2500)
                .mapToObj("{\"op\":\"update\",\"id\":\"car\",\"seq\":%d,\"lon\":0,\"lat\":0}\n"::formatted)
                .collect(Collectors.joining());
        try (var served = new Served(cluster.ports())) {
            String reply = served.raw("POST /v1/write?live=false HTTP/1.1\r\nConnection: close\r\n"
                    + "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(fixes.length(), fixes));
            checkState(reply.contains("busy"));

            assertThat(cluster.writes).hasValue(0);
        }
    }

    @Test
    void anEndlessBodyGoesOnOnceWhatFailedHasBeenSentAgain() throws Exception {
        var cluster = new ScriptedPorts();
        try (var served = new Served(cluster.ports());
                var body = new Endless(served.connect())) {
            cluster.writeRefusal = Optional.of("busy");
            assertThat(body.send(1)).contains("refused");
            cluster.writeRefusal = Optional.empty();
            assertThat(body.send(2)).contains("refused");
            assertThat(body.send(1)).contains("applied");
            assertThat(body.send(3)).contains("refused");

            served.post("/v1/write", fix(2));

            assertThat(body.send(3)).contains("applied");
            cluster.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(11));
            assertThat(body.send(4)).contains("applied");
            assertThat(body.send(5)).contains("applied");
        }
    }

    @Test
    void aNewReportAwaitsEveryOlderOneThatHasNotApplied() throws Exception {
        var cluster = new ScriptedPorts();
        try (var served = new Served(cluster.ports());
                var body = new Endless(served.connect())) {
            cluster.writeRefusal = Optional.of("busy");
            body.send(1);
            cluster.writeRefusal = Optional.empty();

            assertThat(List.of(body.send(2, 1, 3), body.nextLine(), body.nextLine()))
                    .map(line -> line.contains("applied"))
                    .containsExactly(false, true, false);
        }
    }

    @ParameterizedTest(name = "it was refused unread before: {0}")
    @ValueSource(booleans = {false, true})
    void anInvalidLineAmongRetriesHoldsNothingUp(boolean wasRefused) throws Exception {
        var cluster = new ScriptedPorts();
        cluster.invalidSeqs = Set.of(2L);
        try (var served = new Served(cluster.ports());
                var body = new Endless(served.connect())) {
            cluster.writeRefusal = Optional.of("busy");
            body.send(1);
            body.send(wasRefused ? 2 : 1);
            cluster.writeRefusal = Optional.empty();

            assertThat(body.send(1, 2, 3)).contains("applied");
            assertThat(body.nextLine()).contains("invalid");
            assertThat(body.nextLine()).contains("applied");
        }
    }

    @Test
    void everyLineGetsItsOutcomeHoweverManyFail() throws Exception {
        var cluster = new ScriptedPorts();
        cluster.writeRefusal = Optional.of("busy");
        try (var served = new Served(cluster.ports());
                var body = new Endless(served.connect())) {
            for (int seq = 0; seq < 80_000; seq += 500) {
                assertThat(body.send(IntStream.range(seq, seq + 500).toArray())).contains("refused");
                for (int line = 1; line < 500; line++) {
                    assertThat(body.nextLine()).contains("refused");
                }
            }
        }
    }

    @Test
    void anEndlessBodyEndsIfItsSenderNeverRetries() throws Exception {
        var cluster = new ScriptedPorts();
        try (var served = new Served(cluster.ports());
                var body = new Endless(served.connect())) {
            cluster.writeRefusal = Optional.of("busy");
            body.send(1);
            cluster.writeRefusal = Optional.empty();
            cluster.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(11));

            assertThat(body.send(2)).contains("refused");

            assertThat(body.nextLine()).contains("the first 2 lines", "Go on in a new request");
        }
    }

    private static String fix(int seq) {
        return "{\"op\":\"update\",\"id\":\"car\",\"seq\":%d,\"lon\":0,\"lat\":0}\n".formatted(seq);
    }

    private static final class Endless implements AutoCloseable {
        private final Socket socket;
        private final BufferedReader reply;

        Endless(Socket socket) throws IOException {
            this.socket = socket;
            reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            write("POST /v1/write HTTP/1.1\r\nStarling-May-Repeat: false\r\nTransfer-Encoding: chunked\r\n\r\n");
        }

        String send(int... seqs) throws IOException {
            String chunk = IntStream.of(seqs).mapToObj(BodyOrderTest::fix).collect(Collectors.joining());
            write("%x\r\n%s\r\n".formatted(chunk.length(), chunk));
            return nextLine();
        }

        String nextLine() {
            return reply.lines()
                    .filter(line -> line.startsWith("{"))
                    .findFirst()
                    .orElseThrow();
        }

        private void write(String text) throws IOException {
            socket.getOutputStream().write(text.getBytes(UTF_8));
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
