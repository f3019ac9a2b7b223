package io.starling.server.api.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Tickets;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A crowd connects and sends while the loop stands still. To take one of them then costs it 100 ms, and a read 30 ms. */
@Timeout(60)
class ListenerTest {
    private static final int CROWD = 30;
    private static final int BYTES_EACH = 48 << 10;

    private final AtomicLong nowNanos = new AtomicLong();
    private final Loops loops = new Loops(1, nowNanos::get, CallerFiles.ofProcess());
    private final AtomicLong longestLagNanos = new AtomicLong();
    private final Semaphore readBytes = new Semaphore(0);
    private final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
    private boolean handshakes;

    @Test
    void aWriteAtTheEndOfAFloodOfNewConnectionsIsWaitedFor() throws Exception {
        serveCrowd(CROWD - 1);

        assertThat(longestLagNanos).hasValueGreaterThan(MILLISECONDS.toNanos(CROWD * 100));
        assertThat(arrivals).containsOnly(Arrival.live(0));
    }

    @Test
    void aFloodOfHandshakesHoldsLittleTimeBack() throws Exception {
        handshakes = true;
        serveCrowd(CROWD);
        assertThat(longestLagNanos).hasValueLessThan(MILLISECONDS.toNanos(1000));
    }

    @Test
    @ExpectedToFail(
            value = "hole-1: any unread connection may hold a write, so results wait for it",
            withExceptions = AssertionError.class)
    void aFloodOfNewConnectionsHoldsLittleTimeBack() throws Exception {
        serveCrowd(CROWD);
        assertThat(longestLagNanos).hasValueLessThan(MILLISECONDS.toNanos(1000));
    }

    @Test
    void aCrowdOfWritersIsWaitedFor() throws Exception {
        serveCrowd(0);

        assertThat(longestLagNanos).hasValueGreaterThan(MILLISECONDS.toNanos(CROWD * 100));
        assertThat(arrivals).containsOnly(Arrival.live(0));
    }

    /** It closes between a read and the next poll, while that socket is ready again. */
    @Test
    void aBusyLoopStillTakesTheCallersWhoWaitAtItsClose() throws Exception {
        var accepted = new Semaphore(0);
        var onRead = new AtomicReference<Callable<Boolean>>(() -> false);
        var failure = new CompletableFuture<Optional<Throwable>>();
        try (var first = new Socket();
                var waiting = new Socket()) {
            Channel listener = new ServerBootstrap()
                    .group(loops.acceptor(), loops)
                    .channelFactory(loops.listeners(false, () -> {}, connection -> {
                        connection.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                                var unused = context.executor().submit(onRead.getAndSet(() -> false));
                            }
                        });
                        accepted.release();
                    }))
                    .childHandler(new ChannelInboundHandlerAdapter())
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            first.connect(listener.localAddress());
            first.setTcpNoDelay(true);
            accepted.acquire();
            onRead.set(() -> {
                first.getOutputStream().write(2);
                waiting.connect(listener.localAddress());
                var unused = listener.close().addListener(done -> failure.complete(Optional.ofNullable(done.cause())));
                return true;
            });

            first.getOutputStream().write(1);

            assertThat(failure.get()).isEmpty();
            accepted.acquire();
        } finally {
            loops.shutdownGracefully(0, 1000, MILLISECONDS).sync();
        }
    }

    @Test
    void nobodyGetsInOnceItHasClosedThoughItsLoopHasNotPolledSince() throws Exception {
        try {
            Channel listener = new ServerBootstrap()
                    .group(loops.acceptor(), loops)
                    .channelFactory(loops.listeners(false, () -> {}, this::setUp))
                    .childHandler(new ChannelInboundHandlerAdapter())
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            var address = (InetSocketAddress) listener.localAddress();

            Throwable refusal = loops.acceptor()
                    .submit(() -> {
                        listener.close().sync();
                        return catchThrowable(() -> new Socket(address.getAddress(), address.getPort()).close());
                    })
                    .get();

            assertThat(refusal).isInstanceOf(ConnectException.class);
        } finally {
            loops.shutdownGracefully(0, 1000, MILLISECONDS).sync();
        }
    }

    /** Those after the first so many bring writes. */
    private void serveCrowd(int strangers) throws Exception {
        var resume = new CountDownLatch(1);
        try (Closer sockets = Closer.create()) {
            var address = (InetSocketAddress) new ServerBootstrap()
                    .group(loops.acceptor(), loops)
                    .channelFactory(loops.listeners(
                            handshakes, () -> Uninterruptibles.awaitUninterruptibly(resume), this::setUp))
                    .childHandler(new ChannelInboundHandlerAdapter())
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel()
                    .localAddress();
            for (int i = 0; i < CROWD; i++) {
                String bytes = (i < strangers ? "s" : "w").repeat(BYTES_EACH);
                sockets.register(new Socket(address.getAddress(), address.getPort()))
                        .getOutputStream()
                        .write(bytes.getBytes(US_ASCII));
            }
            resume.countDown();
            readBytes.acquire(CROWD * BYTES_EACH);
        } finally {
            resume.countDown();
            loops.shutdownGracefully(0, 1000, MILLISECONDS).sync();
        }
    }

    private void setUp(Connection connection) {
        spend(100);
        if (handshakes) {
            connection.expectHandshake();
        }
        connection.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                if (bytes.getByte(0) == 'w') {
                    arrivals.add(
                            new Writer(connection, true, Writer.ENDLESS_PATIENCE, nanos -> Tickets.NONE.open("", nanos))
                                    .arrival());
                }
                spend(30);
                readBytes.release(bytes.readableBytes());
            }
        });
    }

    private void spend(int ms) {
        longestLagNanos.accumulateAndGet(nowNanos.addAndGet(MILLISECONDS.toNanos(ms)) - loops.handedNanos(), Math::max);
    }
}
