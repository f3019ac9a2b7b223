package io.starling.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.UnknownHostException;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes what one connection reads to another on the same event loop, and no faster than that one takes it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends both connections.
public final class Passage extends ChannelInboundHandlerAdapter {
    /** Sent in the clear before TLS. It has a public port demand a node's certificate, which it never asks of a browser. */
    public static final int FROM_NODE = 0x4e4f4445;

    /** Far longer than a round trip within a cluster. After it, the next address is tried. */
    private static final int CONNECT_MS = 500;

    private final Channel to;
    private final Consumer<Boolean> reading;
    private int unsent;
    private boolean inputEnded;
    private boolean closed;

    private Passage(Channel to, Consumer<Boolean> reading) {
        this.reading = reading;
        this.to = to;
    }

    /**
     * Connects to the first of these addresses that answers, and reads nothing from the caller meanwhile.
     *
     * @param resolver for looking names up
     * @param then gets that address and its connection on the caller's loop, or nulls if none answered
     */
    public static void dial(
            Channel caller,
            Iterator<String> addresses,
            @Nullable SslContext tls,
            Executor resolver,
            BiConsumer<@Nullable String, @Nullable Channel> then) {
        caller.config().setAutoRead(false);
        if (!addresses.hasNext()) {
            caller.eventLoop().execute(() -> {
                caller.config().setAutoRead(true);
                then.accept(null, null);
            });
            return;
        }
        String address = addresses.next();
        connect(caller.eventLoop(), address, tls, resolver, server -> {
            if (server == null) {
                dial(caller, addresses, tls, resolver, then);
            } else {
                then.accept(address, server);
            }
        });
    }

    /** Gives, on the loop, a connection that is past its handshake and is not being read, or null. */
    public static void connect(
            EventLoop loop,
            String address,
            @Nullable SslContext tls,
            Executor resolver,
            Consumer<@Nullable Channel> then) {
        HostPort target = HostPort.parse(address);
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ChannelInboundHandlerAdapter());
        (target.numeric() ? (Executor) Runnable::run : resolver).execute(() -> {
            try {
                bootstrap.connect(target.resolve()).addListener((ChannelFuture connected) -> {
                    Channel server = connected.channel();
                    if (tls == null || !connected.isSuccess()) {
                        loop.execute(() -> then.accept(connected.isSuccess() ? server : null));
                        return;
                    }
                    SslHandler secure = tls.newHandler(server.alloc(), target.bareHost(), target.port());
                    server.writeAndFlush(Unpooled.copyInt(FROM_NODE));
                    server.pipeline().addFirst(secure);
                    server.read();
                    secure.handshakeFuture().addListener(shaken -> then.accept(shaken.isSuccess() ? server : null));
                });
            } catch (UnknownHostException gone) {
                loop.execute(() -> then.accept(null));
            }
        });
    }

    /** From now on each gets what the other's pipeline hands on. A caller may shut its side down and still read. */
    public static void join(Channel caller, Channel server) {
        join(caller, caller.config()::setAutoRead, server);
    }

    /** The same, for a caller whose reading must be started and stopped in its own way. */
    public static void join(Channel caller, Consumer<Boolean> readCaller, Channel server) {
        caller.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        caller.pipeline().addLast(new Passage(server, readCaller));
        server.pipeline().addLast(new Passage(caller, server.config()::setAutoRead));
        readCaller.accept(true);
        server.config().setAutoRead(true);
        if (!caller.isActive()) {
            server.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        unsent++;
        to.writeAndFlush(bytes).addListener(written -> {
            if (!written.isSuccess()) {
                context.close();
                to.close();
            } else if (--unsent == 0) {
                onAllSent(context);
            }
        });
        if (unsent > 0) {
            reading.accept(false);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && !inputEnded) {
            onInputEnded(context);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        onInputEnded(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void onInputEnded(ChannelHandlerContext context) {
        inputEnded = true;
        if (unsent == 0) {
            onAllSent(context);
        }
    }

    private void onAllSent(ChannelHandlerContext context) {
        if (closed || !context.channel().isActive()) {
            to.close();
        } else if (inputEnded) {
            ((DuplexChannel) to).shutdownOutput().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        } else {
            reading.accept(true);
        }
    }
}
