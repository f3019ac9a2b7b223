package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A live write is invalid behind traffic for which its space does not wait, and only there. */
@Timeout(Served.PATIENCE_SECONDS)
class PipeliningTest {
    private static final String WRITER = "Authorization: Bearer writer-0123456789\r\n";
    private static final String READER = "Authorization: Bearer reader-0123456789\r\n";
    private static final String OF_PARIS = "Authorization: Bearer paris-0123456789\r\n";
    private static final String LOAD = write("?live=false", WRITER, 1);
    private static final String LIVE = write("", WRITER + "Connection: close\r\n", 2);

    private final ScriptedPorts ports = new ScriptedPorts();
    private final List<Long> applied = new CopyOnWriteArrayList<>();
    private Served node;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        String tokens = "read,write writer-0123456789\nread reader-0123456789\nwrite paris-0123456789 space=paris\n";
        ports.onWrite = (seq, arrival) -> applied.add(seq);
        node = new Served(
                ports.ports(),
                Access.fromFile(Files.writeString(folder.resolve("tokens"), tokens)),
                null,
                64 << 20,
                100);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    static Stream<String> hiding() {
        return Stream.of(
                LOAD,
                write("", OF_PARIS, 1),
                get(READER),
                get(""),
                "POST /v1/query HTTP/1.1\r\n" + WRITER + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n");
    }

    static Stream<String> queues() {
        return Stream.concat(hiding(), Stream.of(LOAD.repeat(2_000), LOAD + get(WRITER), get("").repeat(2_000)));
    }

    static Stream<String> awaited() {
        return Stream.of(write("", WRITER, 1), get(WRITER), get(WRITER) + write("", WRITER, 1) + get(WRITER));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("queues")
    void itIsInvalid(String before) throws Exception {
        assertThat(lastReply(before + LIVE)).startsWith("400").contains("may not be pipelined");
        assertThat(applied).doesNotContain(2L);
        assertThat(ports.tickets).doesNotContain("default 2", "default unread");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("awaited")
    void butNotBehindItsOwnSpacesWritesAndQueries(String before) throws Exception {
        assertThat(lastReply(before + LIVE)).startsWith("200");
        assertThat(applied).contains(2L);
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("hiding")
    void norOnceTheReplyHasCome(String before) throws Exception {
        for (int round = 0; round < 50; round++) {
            try (Socket caller = node.connect()) {
                caller.getOutputStream().write(before.getBytes(UTF_8));
                while (caller.getInputStream().read() != '}') {}
                caller.getOutputStream().write(LIVE.getBytes(UTF_8));

                assertThat(lastOf(caller.getInputStream().readAllBytes())).startsWith("200");
            }
        }
    }

    private String lastReply(String requests) throws Exception {
        try (Socket caller = node.connect()) {
            var replies = new FutureTask<>(caller.getInputStream()::readAllBytes);
            new Thread(replies).start();
            caller.getOutputStream().write(requests.getBytes(UTF_8));
            return lastOf(replies.get());
        }
    }

    private static String lastOf(byte[] replies) {
        String text = new String(replies, UTF_8);
        return text.substring(text.lastIndexOf("HTTP/1.1 ") + "HTTP/1.1 ".length());
    }

    private static String get(String headers) {
        return "GET /v1/objects/car HTTP/1.1\r\n" + headers + "\r\n";
    }

    private static String write(String parameters, String headers, int seq) {
        String row = "{\"op\":\"remove\",\"id\":\"car\",\"seq\":" + seq + "}\n";
        return "POST /v1/write" + parameters + " HTTP/1.1\r\n" + headers + "Content-Length: " + row.length()
                + "\r\n\r\n" + row;
    }
}
