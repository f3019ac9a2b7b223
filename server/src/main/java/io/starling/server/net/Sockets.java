package io.starling.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The kinds of socket that this process uses. Loops and channels must match.
 *
 * <p>Between nodes it is Netty's epoll on Linux, for its timeout on unacknowledged data. The public ports use the JDK's
 * sockets everywhere. Netty's epoll (4.2.22 too) takes a half-closed socket out of the poll set and forgets that it
 * did, so the next write that has to wait fails, and a client that has shut its side down gets half a reply.
 */
public final class Sockets {
    public static final Class<NioServerSocketChannel> PUBLIC_LISTENER = NioServerSocketChannel.class;

    private Sockets() {}

    /** Loops for the metrics port. */
    public static EventLoopGroup newGroup(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    /** This and the two channel types below are for connections between nodes. */
    public static IoHandlerFactory ioHandlers() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Class<? extends ServerSocketChannel> serverChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends SocketChannel> channelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Binds a port, and has {@code setUp} fill the pipeline of each connection. */
    public static Channel listen(
            InetSocketAddress address,
            EventLoopGroup loops,
            Class<? extends ServerSocketChannel> listener,
            Consumer<Channel> setUp)
            throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(listener)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        setUp.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw cannotListen(address, bound.cause());
        }
        return bound.channel();
    }

    public static IOException cannotListen(InetSocketAddress address, Throwable cause) {
        return new IOException(
                "Cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + reason(cause), cause);
    }

    /** The innermost message, which has no wrappers' class names in it. */
    public static String reason(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause != null ? reason(cause) : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }
}
