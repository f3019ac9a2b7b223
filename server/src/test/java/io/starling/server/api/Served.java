package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.Channel;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.port.Ports;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.api.intake.Connection;
import io.starling.server.metrics.NodeMetrics;
import io.starling.server.net.Tls;
import io.starling.server.runtime.TestPorts;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;

/** The public port on loopback, and ways to call it. */
final class Served implements AutoCloseable {
    /** Only a broken test waits this long. */
    static final int PATIENCE_SECONDS = 60;

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final int port;
    final NodeMetrics metrics = new NodeMetrics();
    volatile Supplier<String> metricsText = () -> "up 1\n";
    private final ApiServer server;
    private final List<ManagedChannel> channels = new ArrayList<>();

    Served(Ports ports) throws IOException {
        this(ports, Access.open(), null, 64 << 20, 100);
    }

    Served(Ports ports, Access access, Tls tls, long bufferBytes, int connections) throws IOException {
        this(ports, access, tls, bufferBytes, connections, 1, CallerFiles.ofProcess());
    }

    Served(Ports ports, int loops) throws IOException {
        this(ports, Access.open(), null, 64 << 20, 1000, loops, CallerFiles.ofProcess());
    }

    Served(Ports ports, Access access, CallerFiles files) throws IOException {
        this(ports, access, null, 64 << 20, 1000, 1, files);
    }

    private Served(Ports ports, Access access, Tls tls, long bufferBytes, int connections, int loops, CallerFiles files)
            throws IOException {
        port = TestPorts.take();
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        var setup = new ApiServer.Setup(
                address, "127.0.0.1:" + port, access, tls, loops, metrics.metersOf("public"), () -> metricsText.get());
        server = ApiServer.start(ports, setup, new NodeRoom(Long.MAX_VALUE), bufferBytes, connections, files);
    }

    HttpResponse<String> get(String path, String... headers) throws Exception {
        return HTTP.send(request(path, headers).build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> post(String path, String body, String... headers) throws Exception {
        return HTTP.send(
                request(path, headers)
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<InputStream> send(String method, String path, String body, String... headers) throws Exception {
        return HTTP.send(
                request(path, headers)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
    }

    Socket connect() throws IOException {
        return connectFrom(null);
    }

    /** From a second loopback address, which only Linux has by itself. */
    Socket connectFromElsewhere() throws IOException {
        return connectFrom(InetAddress.getByName("127.0.0.2"));
    }

    private Socket connectFrom(InetAddress own) throws IOException {
        var socket = new Socket();
        if (own != null) {
            socket.bind(new InetSocketAddress(own, 0));
        }
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.setSoTimeout(PATIENCE_SECONDS * 1000);
        return socket;
    }

    SSLSocket connect(Tls tls) throws IOException {
        return (SSLSocket) tls.toPublicPorts().getSocketFactory().createSocket(connect(), "127.0.0.1", port, true);
    }

    /** The node's end of this socket, once it has been accepted. */
    Connection endOf(Socket caller) throws InterruptedException {
        for (; ; Thread.sleep(1)) {
            for (Channel end : server.connections()) {
                if (caller.getLocalSocketAddress().equals(end.remoteAddress())) {
                    return (Connection) end;
                }
            }
        }
    }

    /** One that never blocks, and whose own buffers are small. */
    SocketChannel connectUnread() throws IOException {
        var socket = SocketChannel.open();
        socket.setOption(StandardSocketOptions.SO_RCVBUF, 64 << 10);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.configureBlocking(false);
        return socket;
    }

    /** Sends all the bytes, one for each char, shuts that side down, and only then reads all that comes back. */
    String raw(String bytes) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    /** HTTP/1.0, so that the reply is not chunked. */
    static String rawPost(String path, String body) {
        return "POST " + path + " HTTP/1.0\r\nStarling-May-Repeat: false\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;
    }

    /** Returns the stream's id. */
    static String openWebSocket(Socket socket, String header) throws IOException {
        String handshake = "GET /v1/watch HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" + header
                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
        socket.getOutputStream().write(handshake.getBytes(ISO_8859_1));
        var text = new StringBuilder();
        while (text.indexOf("}") < 0) {
            text.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
        }
        return text.substring(text.lastIndexOf(":") + 2, text.lastIndexOf("\""));
    }

    Watcher watch(String body) throws Exception {
        return watch("", body);
    }

    Watcher watch(String parameters, String body) throws Exception {
        var request = request("/v1/watch" + parameters).POST(HttpRequest.BodyPublishers.ofString(body));
        return new Watcher(HTTP.send(request.build(), HttpResponse.BodyHandlers.ofInputStream())
                .body());
    }

    ManagedChannel grpc() {
        return grpcThrough(port);
    }

    ManagedChannel grpcThrough(int way) {
        var channel =
                NettyChannelBuilder.forAddress("127.0.0.1", way).usePlaintext().build();
        channels.add(channel);
        return channel;
    }

    private HttpRequest.Builder request(String path, String... headers) {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .timeout(Duration.ofSeconds(PATIENCE_SECONDS));
        return headers.length == 0 ? request : request.headers(headers);
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        server.close();
    }

    /** Begins a clean stop that has time to spare. Its callers stay. */
    CompletableFuture<Void> stop() {
        return CompletableFuture.runAsync(
                () -> server.close(Duration.ofSeconds(PATIENCE_SECONDS)), task -> new Thread(task).start());
    }

    /** An open {@code /v1/watch}. */
    final class Watcher implements AutoCloseable {
        final String id;
        private final InputStream in;
        private final BufferedReader lines;

        Watcher(InputStream in) throws IOException {
            this.in = in;
            lines = new BufferedReader(new InputStreamReader(in, UTF_8));
            id = lines.readLine().replaceAll("\\{\"stream\":\"(.*)\"}", "$1");
        }

        String line() throws IOException {
            return lines.readLine();
        }

        /** The next line that is not progress. */
        String news() throws IOException {
            String line = line();
            while (line != null && line.startsWith("{\"progress\"")) {
                line = line();
            }
            return line;
        }

        HttpResponse<String> send(String body) throws Exception {
            return post("/v1/watch/" + id, body);
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
