package io.starling.server.api.intake;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.starling.cluster.port.Tickets;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node has stopped reading a long body, of which 100 bytes are to come. */
@Timeout(60)
class UnreadRequestsTest implements UnreadRequests.Reader {
    private final AtomicLong nowNanos = new AtomicLong();
    private final Loops loops = new Loops(1, nowNanos::get, CallerFiles.ofProcess());
    private final List<Long> ticketsFrom = new CopyOnWriteArrayList<>();
    private volatile boolean skims;

    @Test
    void onlyBytesBeyondItsDeclaredEndMayBeAWrite() throws Exception {
        var accepted = new CompletableFuture<Connection>();
        var address = (InetSocketAddress) new ServerBootstrap()
                .group(loops.acceptor(), loops)
                .channelFactory(loops.listeners(false, () -> {}, accepted::complete))
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress();
        try (var caller = new Socket(address.getAddress(), address.getPort())) {
            Connection connection = accepted.get();
            while (!connection.isAnsweredFor()) {
                pollAt(0);
            }
            connection.eventLoop().submit(() -> watch(connection)).sync();
            send(caller, 100, connection);
            pollAt(5000);
            assertThat(ticketsFrom).isEmpty();

            send(caller, 1, connection);
            pollAt(5100);
            assertThat(ticketsFrom).containsExactly(MILLISECONDS.toNanos(5000));
            pollAt(10_000);
            assertThat(skims).isFalse();
        } finally {
            loops.shutdownGracefully(0, 1000, MILLISECONDS).sync();
        }
    }

    private UnreadRequests watch(Connection connection) {
        connection.setReading(false);
        return new UnreadRequests(
                connection,
                this,
                nanos -> {
                    ticketsFrom.add(nanos);
                    return Tickets.NONE.open("", nanos);
                },
                nanos -> Tickets.NONE.open("", nanos));
    }

    private static void send(Socket caller, int count, Connection connection) throws Exception {
        long bytes = connection.arrivedBytes() + count;
        caller.getOutputStream().write(new byte[count]);
        while (connection.arrivedBytes() < bytes) {
            Thread.sleep(1);
        }
    }

    private void pollAt(int ms) throws InterruptedException {
        nowNanos.set(MILLISECONDS.toNanos(ms));
        var loop = (Loop) loops.acceptor();
        for (long turn = loop.answeredTurn(); loop.answeredTurn() < turn + 3; Thread.sleep(1)) {
            loop.pollNow();
        }
    }

    @Override
    public boolean hasQueue() {
        return true;
    }

    @Override
    public long declaredBytes() {
        return 100;
    }

    @Override
    public boolean isUploading() {
        return false;
    }

    @Override
    public boolean readAhead() {
        return false;
    }

    @Override
    public void skim() {
        skims = true;
    }

    @Override
    public void hangUp() {}
}
