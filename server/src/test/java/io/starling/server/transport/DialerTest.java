package io.starling.server.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.env.Address;
import io.starling.server.net.Sockets;
import io.starling.server.runtime.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A process loads the native library once, so each case has its own. */
@EnabledOnOs(OS.LINUX)
@Timeout(TestNode.PATIENCE_SECONDS)
class DialerTest {
    @TempDir
    Path folder;

    @Test
    void theKernelTimesALinkOut() throws Exception {
        assertThat(runWithLibrariesIn(folder, OneLink.class)).isEqualTo("1500");
    }

    /** A file in the folder's place stands for a mount with {@code noexec}, which a test cannot make. */
    @Test
    void aLinkTimesOutThoughNoLibraryCanBeUnpacked() throws Exception {
        assertThat(runWithLibrariesIn(Files.createFile(folder.resolve("file")), SilentPeer.class))
                .isEqualTo("1500");
    }

    private static String runWithLibrariesIn(Path place, Class<?> program) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dio.netty.native.workdir=" + place,
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        checkState(process.waitFor() == 0);
        return printed.strip();
    }

    /**
     * Sends one message to a peer that welcomes the link and then says nothing. Once the sender has heard of a loss, it prints for how
     * many milliseconds the link asked for receipts, by their number.
     */
    static final class SilentPeer {
        private SilentPeer() {}

        public static void main(String[] args) throws Exception {
            checkState(!Dialer.kernelTimesOut());
            try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                    var node = new TestNode("test", TestNode.freeName(), null)) {
                TestNode.Probe sender = node.spawn(Address.AGENT);
                sender.send(new Address("127.0.0.1:" + peer.getLocalPort(), Address.AGENT), TestNode.message(1));
                try (Socket socket = peer.accept()) {
                    socket.getOutputStream().write(ByteBufUtil.getBytes(Frames.welcome(true)));
                    Address lost = sender.losses.poll(TestNode.PATIENCE_SECONDS / 2, TimeUnit.SECONDS);
                    System.out.println(lost == null ? "kept" : Link.PROBE_MS * asksIn(socket));
                }
            }
            System.exit(0);
        }

        private static long asksIn(Socket socket) throws IOException {
            String sent = ByteBufUtil.hexDump(socket.getInputStream().readAllBytes());
            return Pattern.compile(ByteBufUtil.hexDump(Frames.ask(false)))
                    .matcher(sent)
                    .results()
                    .count();
        }
    }

    /** Prints for how many milliseconds a new link's data may go unacknowledged. */
    static final class OneLink {
        private OneLink() {}

        public static void main(String[] args) throws IOException {
            var loops =
                    new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("link", true), Sockets.ioHandlers());
            try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                var dialer = new Dialer("127.0.0.1:" + peer.getLocalPort(), loops.next(), Runnable::run);
                System.out.println(dialer.dial()
                        .syncUninterruptibly()
                        .getNow()
                        .config()
                        .getOption(EpollChannelOption.TCP_USER_TIMEOUT));
            }
        }
    }
}
