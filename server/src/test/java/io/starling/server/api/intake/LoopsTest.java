package io.starling.server.api.intake;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LoopsTest {
    @ParameterizedTest(name = "with {0} threads, on {1}")
    @CsvSource({"1,1", "2,1", "3,1", "4,2", "8,4"})
    void fourConnectionsAreSpreadOnlyOnALargeNode(int threads, int used) throws Exception {
        var loops = new Loops(threads, () -> 0, CallerFiles.ofProcess());
        BlockingQueue<Thread> readers = new LinkedBlockingQueue<>();
        Set<Thread> distinct = new HashSet<>();
        try (Closer sockets = Closer.create()) {
            var address = (InetSocketAddress) new ServerBootstrap()
                    .group(loops.acceptor(), loops)
                    .channelFactory(loops.listeners(false, () -> {}, made -> readers.add(Thread.currentThread())))
                    .childHandler(new ChannelInboundHandlerAdapter())
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel()
                    .localAddress();
            for (int i = 0; i < 4; i++) {
                sockets.register(new Socket(address.getAddress(), address.getPort()));
                distinct.add(readers.take());
            }
        } finally {
            loops.shutdownGracefully(0, 1000, MILLISECONDS).sync();
        }
        assertThat(distinct).hasSize(used);
    }

    @Test
    void aSpacesChoreWaitsBehindNoCrowdOfOthers() throws Exception {
        var loops = new Loops(1, () -> 0, CallerFiles.ofProcess());
        BlockingQueue<String> done = new LinkedBlockingQueue<>();
        try {
            var loop = (Loop) loops.acceptor();
            loop.execute(() -> {
                for (int i = 0; i < 1000; i++) {
                    loop.addChore(() -> done.add("newcomer"));
                    loop.addChore("crowd", () -> done.add("crowd"));
                }
                loop.addChore("neighbour", () -> done.add("neighbour"));
            });

            assertThat(List.of(done.take(), done.take(), done.take()))
                    .containsExactly("newcomer", "crowd", "neighbour");
        } finally {
            loops.shutdownGracefully(0, 1000, MILLISECONDS).sync();
        }
    }
}
