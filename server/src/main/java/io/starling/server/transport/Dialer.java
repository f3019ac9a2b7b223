package io.starling.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.starling.server.net.HostPort;
import io.starling.server.net.Sockets;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;

/** Makes TCP connections to one node, without ever blocking the loop. */
final class Dialer {
    private static final int CONNECT_TIMEOUT_MS = 1000;

    /**
     * The kernel breaks a connection whose data has gone unacknowledged for this long. Left alone, it would double its
     * wait between tries up to two minutes, and sit out that wait after a partition has healed. Linux applies the
     * same limit to a peer that is alive but has let its socket fill, so that one loses its backlog too.
     */
    static final int UNACKNOWLEDGED_TIMEOUT_MS = 1500;

    private final String node;
    private final EventLoop loop;
    private final Executor resolver;
    private boolean resolving;

    Dialer(String node, EventLoop loop, Executor resolver) {
        this.node = node;
        this.loop = loop;
        this.resolver = resolver;
    }

    /** Only the native library can set that limit. Without it, a {@link Link} keeps the time itself. */
    static boolean kernelTimesOut() {
        return Epoll.isAvailable();
    }

    /** Whether a look-up is still under way, so that another attempt would only wait with it. */
    boolean resolving() {
        return resolving;
    }

    Future<Channel> dial() {
        Promise<Channel> connected = loop.newPromise();
        Promise<InetSocketAddress> resolved = loop.newPromise();
        resolving = true;
        resolved.addListener(done -> {
            resolving = false;
            if (done.isSuccess()) {
                connect(resolved.getNow(), connected);
            } else {
                connected.setFailure(done.cause());
            }
        });
        try {
            HostPort target = HostPort.parse(node);
            (target.numeric() ? loop : resolver).execute(() -> resolve(target, resolved));
        } catch (IllegalArgumentException e) {
            resolved.setFailure(e);
        }
        return connected;
    }

    private static void resolve(HostPort target, Promise<InetSocketAddress> resolved) {
        try {
            resolved.setSuccess(target.resolve());
        } catch (UnknownHostException e) {
            resolved.setFailure(e);
        }
    }

    private void connect(InetSocketAddress address, Promise<Channel> connected) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channel(Sockets.channelType())
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                // The port that the kernel picks for this end must not keep a node from listening on it later.
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInboundHandlerAdapter());
        if (kernelTimesOut()) {
            bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS);
        }
        ChannelFuture attempt = bootstrap.connect(address);
        attempt.addListener(done -> {
            if (done.isSuccess()) {
                connected.setSuccess(attempt.channel());
            } else {
                connected.setFailure(done.cause());
            }
        });
    }
}
