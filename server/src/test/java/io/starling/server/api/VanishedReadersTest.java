package io.starling.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To drop packets takes root. So this shows only that the kernel is told to give up on a stream's reader. */
@Timeout(Served.PATIENCE_SECONDS)
@EnabledOnOs(OS.LINUX)
class VanishedReadersTest {
    @ParameterizedTest
    @ValueSource(strings = {"GET /v1/events?channel=tolls", "POST /v1/watch"})
    void theKernelWaitsForNoReaderForLong(String request, @TempDir Path data) throws Exception {
        try (var node = new OneNode(data);
                var served = new Served(node.ports);
                Socket reader = served.connect()) {
            reader.getOutputStream().write((request + " HTTP/1.1\r\nContent-Length: 0\r\n\r\n").getBytes(US_ASCII));
            var lines = new BufferedReader(new InputStreamReader(reader.getInputStream(), US_ASCII));
            assertThat(lines.lines().anyMatch(line -> line.contains("progress")))
                    .isTrue();

            assertThat(otherEndOf(reader).config().getTcpUserTimeout()).isBetween(1, 60_000);
        }
    }

    /** The views share this process's descriptors, and are never closed. */
    private static EpollSocketChannel otherEndOf(Socket socket) {
        Epoll.ensureAvailability();
        return Stream.of(new File("/proc/self/fd").list())
                .flatMap(descriptor -> viewOf(Integer.parseInt(descriptor)))
                .filter(view -> socket.getLocalSocketAddress().equals(view.remoteAddress()))
                .findAny()
                .orElseThrow();
    }

    private static Stream<EpollSocketChannel> viewOf(int descriptor) {
        try {
            return Stream.of(new EpollSocketChannel(descriptor));
        } catch (ChannelException noSocket) {
            return Stream.empty();
        }
    }
}
