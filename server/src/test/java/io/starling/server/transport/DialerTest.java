package io.starling.server.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.server.net.Sockets;
import io.starling.server.runtime.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A process loads the native library once, so each case has its own. */
@EnabledOnOs(OS.LINUX)
@Timeout(TestNode.PATIENCE_SECONDS)
class DialerTest {
    @TempDir
    Path folder;

    /** A file in the folder's place stands for a mount with {@code noexec}, which a test cannot make. */
    @Test
    @ExpectedToFail(
            value = "K142: the timeout needs a library that is unpacked among the temporary files",
            withExceptions = AssertionError.class)
    void aLinkTimesOutThoughNoLibraryCanBeUnpacked() throws Exception {
        assertThat(timeoutWithLibrariesIn(Files.createFile(folder.resolve("file"))))
                .isEqualTo("1500");
    }

    private static String timeoutWithLibrariesIn(Path place) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dio.netty.native.workdir=" + place,
                        "-cp",
                        System.getProperty("java.class.path"),
                        OneLink.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        checkState(process.waitFor() == 0);
        return printed.strip();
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
