package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.AdminPort.Duty;
import io.starling.server.net.Certificates;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** Under TLS, a caller sends close_notify after its requests, and then reads. */
@Timeout(Served.PATIENCE_SECONDS)
class HalfCloseTest {
    private static final String LINE = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}\r\n";
    private static final String REQUEST =
            "POST /v1/write HTTP/1.1\r\nContent-Length: " + LINE.length() + "\r\n\r\n" + LINE;

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final BlockingQueue<Runnable> acknowledgements = new LinkedBlockingQueue<>();
    private Tls tls;

    @BeforeEach
    void issue(@TempDir Path folder) throws Exception {
        Certificates.openAuthority(folder).issue(folder.resolve("node"), List.of("127.0.0.1"), Duration.ofDays(1));
        tls = Tls.load(folder.resolve("node"));
        cluster.acknowledger = acknowledgements::add;
    }

    @Test
    void itGetsItsReplies() throws Exception {
        try (var served = serve(cluster)) {
            assertThat(repliesTo(served, REQUEST, REQUEST)).isEqualTo(2);
        }
    }

    @Test
    void twoBytesThatLookLikeTheAlertStillArrive() throws Exception {
        try (var served = serve(cluster);
                Socket socket = served.connect(tls)) {
            cluster.acknowledger = Runnable::run;
            String requests = REQUEST + REQUEST.replace("HTTP/1.1", "HTTP/1.0");
            for (int at = 0; at < requests.length(); at += 2) {
                socket.getOutputStream().write(requests.substring(at, at + 2).getBytes(ISO_8859_1));
            }

            assertThat(applied(socket)).isEqualTo(2);
        }
    }

    @Test
    void itGetsItsReplyThroughANodeThatStandsBy() throws Throwable {
        throughAStandby(node -> assertThat(repliesTo(node, REQUEST)).isEqualTo(1));
    }

    @Test
    void responsesWithoutBodiesDoNotConfuseThatNode() throws Throwable {
        String first =
                "HEAD /v1/nothing HTTP/1.1\r\n\r\n" + REQUEST.replaceFirst("\r\n", "\r\nExpect: 100-continue\r\n");

        throughAStandby(node -> assertThat(repliesTo(node, first, REQUEST)).isEqualTo(2));
    }

    private void throughAStandby(ThrowingConsumer<Served> check) throws Throwable {
        var near = new ScriptedPorts();
        try (var gateway = serve(cluster);
                var node = serve(near)) {
            near.duty = new Duty(false, List.of("127.0.0.1:" + gateway.port));
            check.accept(node);
        }
    }

    private Served serve(ScriptedPorts ports) throws IOException {
        return new Served(ports.ports(), Access.open(), tls, 64 << 20, 100);
    }

    /** No request is answered before the node has read all that it will, so the last waits until the alert has come. */
    private long repliesTo(Served served, String... requests) throws Exception {
        try (Socket socket = served.connect(tls)) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write(String.join("", requests).getBytes(ISO_8859_1));
            socket.shutdownOutput();
            for (int i = 0; i < requests.length; i++) {
                Runnable acknowledge = acknowledgements.take();
                awaitTurns(served);
                acknowledge.run();
            }
            return applied(socket);
        }
    }

    /** A few connections share one loop, which takes several turns for another's handshake and request. */
    private void awaitTurns(Served served) throws IOException {
        try (Socket other = served.connect(tls)) {
            other.getOutputStream().write("GET /readyz HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
            other.getInputStream().readAllBytes();
        }
    }

    private static long applied(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1)
                .lines()
                .filter(line -> line.contains("applied"))
                .count();
    }
}
