package io.starling.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.starling.server.api.Access;
import io.starling.server.net.Sockets;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsPortTest {
    private static final String TOKEN = "0123456789abcdef";

    @Test
    void aReaderGetsAllActorsMetrics(@TempDir Path folder) throws Exception {
        var metrics = new NodeMetrics();
        metrics.metersOf("host-0").counter("steps_total", "Steps.").accept(2);
        metrics.metersOf("host-1").counter("steps_total", "Steps.").accept(3);
        metrics.metersOf("host-1").gauge("objects", "Objects.").accept(7);
        metrics.metersOf("writes").histogram("ack_seconds", "Acks.").accept(0.04);
        Access access = Access.fromFile(Files.writeString(folder.resolve("tokens"), "read " + TOKEN));
        EventLoopGroup loops = Sockets.newGroup("test", 1);
        try {
            var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            var bound = (InetSocketAddress) MetricsPort.listen(any, loops, null, access, caller -> metrics.text())
                    .localAddress();
            assertThat(get(bound, "a-wrong-token-of-some-length").statusCode()).isEqualTo(401);
            assertThat(get(bound, TOKEN).body())
                    .contains(
                            "starling_steps_total 5.0",
                            "starling_objects{actor=\"host-1\"} 7.0",
                            "starling_ack_seconds_bucket{le=\"0.05\"} 1",
                            "jvm_memory_used_bytes");
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void aSiteThatPointsItsNameAtThisMachineIsRefused() throws Exception {
        EventLoopGroup loops = Sockets.newGroup("test", 1);
        var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var socket = new Socket()) {
            socket.connect(MetricsPort.listen(any, loops, null, Access.open(), caller -> "up 1")
                    .localAddress());
            socket.getOutputStream().write("GET /metrics HTTP/1.1\r\nHost: rebound.example\r\n\r\n".getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 403");
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static HttpResponse<String> get(InetSocketAddress address, String token) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + address.getPort() + "/metrics"))
                .header("Authorization", "Bearer " + token)
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }

    @Test
    void theOldestOfTooManyConnectionsIsClosed() throws Exception {
        EventLoopGroup loops = Sockets.newGroup("test", 1);
        var any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var bound = (InetSocketAddress) MetricsPort.listen(any, loops, null, Access.open(), caller -> "up 1")
                .localAddress();
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < 32) {
                sockets.add(new Socket(bound.getAddress(), bound.getPort()));
            }

            assertThat(get(bound, TOKEN).body()).isEqualTo("up 1");

            sockets.get(0).setSoTimeout(5000);
            assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
