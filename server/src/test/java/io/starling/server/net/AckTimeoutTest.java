package io.starling.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class AckTimeoutTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelTakesItForASocketOfTheJdk() throws Exception {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var socket = SocketChannel.open(listener.getLocalSocketAddress())) {
            var channel = new NioSocketChannel(socket);

            AckTimeout.set(channel);

            assertThat(AckTimeout.nativeView(channel).orElseThrow().config().getTcpUserTimeout())
                    .isEqualTo(AckTimeout.MILLIS);
        }
    }
}
