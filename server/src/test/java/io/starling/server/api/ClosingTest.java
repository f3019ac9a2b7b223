package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.starling.api.v1.RecoverRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.AdminPort.Duty;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.intake.Connection;
import io.starling.server.net.Certificates;
import io.starling.server.net.Tls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Closes every kind of connection at every stage of a write. The connection's loop is held while the rest of that write arrives, as in a
 * stall, so no case depends on time.
 */
@Timeout(2 * Served.PATIENCE_SECONDS)
@SuppressWarnings("FutureReturnValueIgnored") // Each case awaits the close itself.
class ClosingTest {
    private static final String WRITER = "writer-0123456789";
    private static final String READER = "reader-0123456789";

    private enum Kind {
        HTTP,
        HTTP_AFTER_A_WRITE,
        HTTP_AFTER_A_QUERY,
        HTTP_BEHIND_A_SLOW_QUERY,
        ENDLESS_BODY,
        GRPC,
        GRPC_AFTER_A_WRITE,
        GRPC_BESIDE_A_WATCH,
        GRPC_OVER_HTTP1
    }

    private enum Way {
        /** With the rest in the socket, as by a timer after a stall. */
        UNREAD,
        /** The same, as when a caller is thrown out. */
        RESET,
        /** The rest arrives once the node has hung up. */
        CROSSING
    }

    /** All in one char for each byte. The earlier bytes are read in any case. */
    private record Script(String earlier, String head, String body) {}

    private final ScriptedPorts near = new ScriptedPorts();
    private final ScriptedPorts far = new ScriptedPorts();
    private final List<Served> nodes = new ArrayList<>();
    private Served node;
    private Tls tls;
    private int seq = 100;

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        nodes.forEach(Served::close);
    }

    @ParameterizedTest(name = "TLS {0}, standing by {1}")
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void aWriteIsTakenOrLeavesATicketWithItsRow(boolean secure, boolean standsBy) throws Exception {
        start(secure, standsBy);
        near.onWrite = (number, arrival) -> near.tickets.add("taken " + number); // gRPC closes once its calls are over.
        for (Kind kind : Kind.values()) {
            for (Way way : Way.values()) {
                for (int stage = 0; stage < 6; stage++) {
                    close(script(kind, WRITER, ++seq), stage, way);

                    awaitRow("%s, %s at stage %d".formatted(kind, way, stage));
                }
            }
        }
    }

    @ParameterizedTest(name = "TLS {0}, standing by {1}")
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void theBytesOfThoseWhoMayNotWriteLeaveNone(boolean secure, boolean standsBy) throws Exception {
        start(secure, standsBy);
        for (Kind kind : Kind.values()) {
            for (Way way : Way.values()) {
                close(script(kind, READER, ++seq), 0, way);
                close(script(kind, "wrong", ++seq), 3, way);
            }
        }
        close(new Script("", "", "\1".repeat(60_000)), 0, Way.RESET);

        assertThat(near.tickets).isEmpty();
        assertThat(far.tickets).isEmpty();
    }

    @Test
    void norDoAWritersLoadsAndQueries() throws Exception {
        start(false, false);
        String load = head("/v1/write?live=false", WRITER, "Content-Length: 1000000");
        for (Way way : Way.values()) {
            close(new Script(load, "", line(1).repeat(1000)), 0, way);
            close(new Script(query(WRITER), "", query(WRITER)), 0, way);
            close(
                    new Script(preface() + call(1, "/starling.v1.Starling/Watch", WRITER), "", data(1, message(1))),
                    0,
                    way);
        }

        assertThat(near.tickets).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteBehindTheEndOfAHandshakeLeavesOne(boolean standsBy) throws Exception {
        start(true, standsBy);
        try (var socket = new GatheringSocket(node.port);
                SSLSocket caller = secure(socket)) {
            caller.startHandshake();
            send(caller, write(WRITER, ++seq));
            Connection end = node.endOf(socket);
            CountDownLatch release = hold(end, end::close);
            socket.sendGathered();
            release.countDown();

            awaitRow("behind the handshake");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneBehindMoreThanIsReadAtOnce(boolean standsBy) throws Exception {
        start(false, standsBy);
        try (Socket caller = node.connect()) {
            Connection end = node.endOf(caller);
            send(caller, query(WRITER));
            assertThat(caller.getInputStream().read()).isPositive();
            caller.setSendBufferSize(1 << 20);
            CountDownLatch release = hold(end, end::close);
            send(caller, query(WRITER).repeat(4000) + write(WRITER, ++seq));
            caller.shutdownOutput();
            release.countDown();
            end.closeFuture().await();

            // It has no row only if the machine was too slow to read so far.
            assertThat(near.nextEndOfTicket()).isIn("default " + seq, "default unread");
        }
    }

    @Test
    void soDoesOneForACallThatTheNodeHasEndedInOrderToHangUp() throws Exception {
        start(false, false);
        try (Socket caller = node.connect()) {
            Connection end = node.endOf(caller);
            send(caller, preface() + call(1, LiveWriters.GRPC_PATH, WRITER));
            awaitRead(end);
            OpenWrites.of(end).stop("it stops");
            while (OpenWrites.of(end).stop("it stops")) {
                Thread.sleep(1);
            }
            send(caller, data(1, message(++seq)));

            awaitRow("after the call's end");
        }
    }

    /** gRPC resets the open calls after it has closed. If that left, their callers would not try again. */
    @Test
    void nothingLeavesOnceTheCloseHasBegun() throws Exception {
        node = new Served(near.ports());
        nodes.add(node);
        Future<?> call = StarlingGrpc.newFutureStub(node.grpc()).recover(RecoverRequest.getDefaultInstance());
        near.recoveries.take();
        node.stop().get();

        assertThat(Status.fromThrowable(catchThrowable(call::get)).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    private void start(boolean secure, boolean standsBy) throws Exception {
        if (secure) {
            Path issued = folder.resolve("node");
            Certificates.openAuthority(Files.createDirectory(folder.resolve("authority")))
                    .issue(issued, List.of("127.0.0.1"), Duration.ofDays(1));
            tls = Tls.load(issued);
        }
        Path tokens = Files.writeString(folder.resolve("tokens"), "read " + READER + "\nread,write " + WRITER + "\n");
        near.leader = never -> {};
        far.leader = never -> {};
        node = new Served(near.ports(), Access.fromFile(tokens), tls, 64 << 20, 1000);
        nodes.add(node);
        if (standsBy) {
            nodes.add(new Served(far.ports(), Access.fromFile(tokens), tls, 64 << 20, 1000));
            near.outage = Optional.of("stands by");
            near.duty = new Duty(false, List.of("127.0.0.1:" + nodes.get(1).port));
        }
    }

    /** Returns once the node has closed its socket. */
    private void close(Script script, int stage, Way way) throws Exception {
        String all = script.head + script.body;
        int head = script.head.length();
        int split = Math.min(all.length(), new int[] {0, 3, head / 2, head, head + 9, all.length() - 1}[stage]);
        try (Socket socket = node.connect()) {
            socket.setTcpNoDelay(true);
            Socket caller = tls == null ? socket : secure(socket);
            if (caller instanceof SSLSocket secure) {
                secure.startHandshake();
            }
            Connection end = node.endOf(socket);
            send(caller, script.earlier + all.substring(0, split));
            awaitRead(end);
            // The node's first task after this one cuts the connection off.
            Runnable hangUp = () -> end.unsafe().close(end.voidPromise());
            CountDownLatch release = switch (way) {
                case UNREAD -> hold(end, end::close);
                case RESET -> hold(end, () -> end.abortAfter(0));
                case CROSSING ->
                    holdAfter(end, () -> {
                        end.close();
                        hangUp.run();
                    });
            };
            send(caller, all.substring(split));
            socket.shutdownOutput();
            release.countDown();
            end.closeFuture().await();
        }
    }

    private void awaitRow(String when) throws InterruptedException {
        for (String next = ""; !next.endsWith(" " + seq); ) {
            next = near.nextEndOfTicket();
            assertThat(next).as(when).isNotNull().doesNotEndWith("unread");
        }
    }

    private static void awaitRead(Connection end) throws Exception {
        while (end.eventLoop().submit(end::hasUnreadBytes).get()) {
            Thread.sleep(1);
        }
    }

    /** Holds the connection's loop, which runs this task before it looks at a socket again. */
    private static CountDownLatch hold(Connection end, Runnable then) throws InterruptedException {
        var held = new CountDownLatch(1);
        var release = new CountDownLatch(1);
        end.post(() -> {
            held.countDown();
            Uninterruptibles.awaitUninterruptibly(release);
            then.run();
        });
        held.await();
        return release;
    }

    private static CountDownLatch holdAfter(Connection end, Runnable task) throws InterruptedException {
        var held = new CountDownLatch(1);
        var release = new CountDownLatch(1);
        end.post(() -> {
            task.run();
            end.post(() -> {
                held.countDown();
                Uninterruptibles.awaitUninterruptibly(release);
            });
        });
        held.await();
        return release;
    }

    private static Script script(Kind kind, String token, int seq) {
        String head = head("/v1/write", token, "Content-Length: " + line(seq).length());
        String firstCall = preface() + call(1, LiveWriters.GRPC_PATH, token);
        return switch (kind) {
            case HTTP -> new Script("", head, line(seq));
            case HTTP_AFTER_A_WRITE -> new Script(write(token, 1), head, line(seq));
            case HTTP_AFTER_A_QUERY -> new Script(query(token), head, line(seq));
            case HTTP_BEHIND_A_SLOW_QUERY -> new Script(query(token).replace("objects/car", "status"), head, line(seq));
            case ENDLESS_BODY ->
                new Script("", head("/v1/write", token, "Transfer-Encoding: chunked"), opening(line(seq)));
            case GRPC -> new Script("", firstCall, data(1, message(seq)));
            case GRPC_AFTER_A_WRITE ->
                new Script(
                        firstCall + data(1, message(1)),
                        data(1, message(seq).substring(0, 8)),
                        data(1, message(seq).substring(8)));
            case GRPC_BESIDE_A_WATCH ->
                new Script(
                        preface() + call(1, "/starling.v1.Starling/Watch", token),
                        call(3, LiveWriters.GRPC_PATH, token),
                        data(3, message(seq)));
            case GRPC_OVER_HTTP1 ->
                new Script(
                        "",
                        head(
                                LiveWriters.GRPC_PATH,
                                token,
                                "Content-Type: application/grpc\r\nTransfer-Encoding: chunked"),
                        opening(message(seq)));
        };
    }

    private static String head(String path, String token, String more) {
        return "POST " + path + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n" + more + "\r\n\r\n";
    }

    private static String write(String token, int seq) {
        return head("/v1/write", token, "Content-Length: " + line(seq).length()) + line(seq);
    }

    private static String query(String token) {
        return "GET /v1/objects/car HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    }

    private static String line(int seq) {
        return "{\"op\":\"update\",\"id\":\"car\",\"seq\":" + seq + ",\"lon\":1,\"lat\":1}\n";
    }

    /** A chunk, without the line end that follows it. */
    private static String opening(String content) {
        return Integer.toHexString(content.length()) + "\r\n" + content;
    }

    private static String preface() {
        return Http2CodecUtil.connectionPrefaceBuf().toString(ISO_8859_1)
                + frame(Http2FrameTypes.SETTINGS, new Http2Flags(), 0, "");
    }

    /** The first call of a connection puts its headers into HPACK's table, and a later one refers to that. */
    private static String call(int stream, String path, String token) {
        List<String> shared = List.of(
                ":authority",
                "127.0.0.1",
                "content-type",
                "application/grpc",
                "te",
                "trailers",
                "authorization",
                "Bearer " + token);
        var block = new StringBuilder("\203\206\0" + text(":path") + text(path));
        for (int pair = 0; pair < shared.size() / 2; pair++) {
            block.append(
                    stream == 1
                            ? "\100" + text(shared.get(2 * pair)) + text(shared.get(2 * pair + 1))
                            : String.valueOf((char) (128 + 61 + shared.size() / 2 - pair)));
        }
        return frame(Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), stream, block.toString());
    }

    private static String text(String text) {
        return (char) text.length() + text;
    }

    private static String data(int stream, String content) {
        return frame(Http2FrameTypes.DATA, new Http2Flags(), stream, content);
    }

    private static String message(int seq) {
        byte[] request = WriteRequest.newBuilder()
                .addWrites(Write.newBuilder().setId("car").setSeq(seq).setLon(1).setLat(1))
                .build()
                .toByteArray();
        return Unpooled.buffer()
                .writeByte(0)
                .writeInt(request.length)
                .writeBytes(request)
                .toString(ISO_8859_1);
    }

    private static String frame(byte type, Http2Flags flags, int stream, String payload) {
        ByteBuf header = Unpooled.buffer();
        Http2CodecUtil.writeFrameHeader(header, payload.length(), type, flags, stream);
        return header.toString(ISO_8859_1) + payload;
    }

    private SSLSocket secure(Socket socket) throws IOException {
        return (SSLSocket) tls.toPublicPorts().getSocketFactory().createSocket(socket, "127.0.0.1", node.port, true);
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    /** Only its first write leaves by itself. */
    private static final class GatheringSocket extends Socket {
        private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
        private boolean hasGreeted;

        GatheringSocket(int port) throws IOException {
            super("127.0.0.1", port);
        }

        void sendGathered() throws IOException {
            gathered.writeTo(super.getOutputStream());
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            OutputStream wire = super.getOutputStream();
            return new OutputStream() {
                @Override
                public void write(int value) {
                    gathered.write(value);
                }

                @Override
                public void write(byte[] bytes, int from, int length) throws IOException {
                    (hasGreeted ? gathered : wire).write(bytes, from, length);
                    hasGreeted = true;
                }
            };
        }
    }
}
