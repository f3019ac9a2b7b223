import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteRequest;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;

/** Callers that go on until they are closed. Each writer has a connection of its own, and one request open. */
final class Callers implements AutoCloseable {
    private static final int KEPT_LINES = 5000;

    private final List<AutoCloseable> connections = new ArrayList<>();
    private volatile boolean closed;

    static Callers grpcWriters(int port, WriteRequest request, int count) {
        var callers = new Callers();
        for (int i = 0; i < count; i++) {
            var call = callers.grpc(port).write();
            callers.repeat(() -> call.write(request) && call.read() != null);
        }
        return callers;
    }

    static Callers posters(int port, String body, int count) throws Exception {
        var callers = new Callers();
        byte[] request = ("POST /v1/write HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-ndjson\r\n"
                        + "Content-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8);
        for (int i = 0; i < count; i++) {
            var socket = new Socket("127.0.0.1", port);
            socket.setTcpNoDelay(true);
            callers.connections.add(socket);
            var in = new BufferedInputStream(socket.getInputStream());
            callers.repeat(() -> {
                socket.getOutputStream().write(request);
                return readResponse(in);
            });
        }
        return callers;
    }

    static Callers grpcWatcher(int port) throws Exception {
        var callers = new Callers();
        var call = callers.grpc(port).watch();
        callers.repeat(() -> call.read() != null);
        for (int from = 0; from < MadeUpResults.QUERIES; from += 100) {
            var request = WatchRequest.newBuilder();
            for (int number = from; number < from + 100; number++) {
                var query = request.addOpsBuilder().getWatchBuilder().setName("q" + number).getQueryBuilder();
                query.getNearestBuilder().setK(5);
            }
            call.write(request.build());
        }
        return callers;
    }

    /** @param kept gets some of the lines that follow the first results */
    static Callers webSocketWatcher(int port, boolean changes, List<String> kept) {
        var listener = new WebSocket.Listener() {
            private final StringBuilder line = new StringBuilder();
            private long lines;

            @Override
            public void onOpen(WebSocket socket) {
                socket.request(Long.MAX_VALUE);
            }

            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                if (lines > 4 * MadeUpResults.QUERIES && kept.size() < KEPT_LINES) {
                    line.append(text);
                    if (last) {
                        kept.add(line.toString());
                        line.setLength(0);
                    }
                }
                lines += last ? 1 : 0;
                return null;
            }
        };
        WebSocket socket = HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + port + "/v1/watch"), listener)
                .join();
        var lines = new StringBuilder();
        for (int number = 0; number < MadeUpResults.QUERIES; number++) {
            lines.append("{\"op\":\"watch\",\"query\":\"rider-%d\",\"version\":1,%s,\"changes\":%s}\n"
                    .formatted(
                            number,
                            MadeUpResults.isArea(number)
                                    ? "\"within\":{\"type\":\"Polygon\",\"coordinates\":[[[0,0],[1,0],[1,1],[0,0]]]}"
                                    : "\"nearest\":{\"lon\":0,\"lat\":0,\"k\":5}",
                            changes || MadeUpResults.isArea(number)));
            if (number % 100 == 99) {
                socket.sendText(lines, true).join();
                lines.setLength(0);
            }
        }
        var callers = new Callers();
        callers.connections.add(socket::abort);
        return callers;
    }

    private static boolean readResponse(InputStream in) throws Exception {
        if (!line(in).contains("200")) {
            throw new IllegalStateException("A request failed");
        }
        int length = -1;
        for (String header = line(in); !header.isEmpty(); header = line(in)) {
            length = header.startsWith("content-length: ") ? Integer.parseInt(header.substring(16)) : length;
        }
        if (length >= 0) {
            in.skipNBytes(length);
        }
        while (length < 0) {
            int chunk = Integer.parseInt(line(in), 16);
            in.skipNBytes(chunk + 2);
            length = chunk == 0 ? 0 : -1;
        }
        return true;
    }

    private static String line(InputStream in) throws Exception {
        var line = new StringBuilder();
        for (int next = in.read(); next != '\n' && next >= 0; next = in.read()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private StarlingGrpc.StarlingBlockingV2Stub grpc(int port) {
        ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", port)
                .usePlaintext()
                .flowControlWindow(8 << 20)
                .build();
        connections.add(channel::shutdownNow);
        return StarlingGrpc.newBlockingV2Stub(channel);
    }

    private void repeat(Callable<Boolean> step) {
        new Thread(() -> {
                    try {
                        while (step.call()) {}
                    } catch (Exception failure) {
                        if (!closed) {
                            throw new IllegalStateException(failure);
                        }
                    }
                })
                .start();
    }

    @Override
    public void close() throws Exception {
        closed = true;
        for (AutoCloseable connection : connections) {
            connection.close();
        }
    }
}
