package io.starling.server.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel;
import java.util.Optional;

/** Has Linux end a quiet stream whose reader has vanished. By itself it would go on taking lines for a quarter of an hour. */
public final class AckTimeout {
    /** It also ends a reader who takes nothing, so it is longer than the gateway's patience with those. */
    static final int MILLIS = 45_000;

    private static final String JDK_SOCKETS = "sun.nio.ch";

    private AckTimeout() {}

    /** Only the loop of the caller's connection may call it. */
    public static void set(Channel caller) {
        nativeView(caller).ifPresent(view -> view.config().setTcpUserTimeout(MILLIS));
    }

    /** The JDK's sockets lack the option. The view shares their descriptor, and is never registered or closed. */
    static Optional<EpollSocketChannel> nativeView(Channel caller) {
        if (!(caller instanceof AbstractNioChannel socket)
                || !caller.isActive()
                || !Epoll.isAvailable()
                || !Object.class.getModule().isExported(JDK_SOCKETS, AckTimeout.class.getModule())) {
            return Optional.empty();
        }
        try {
            Object descriptor = Class.forName(JDK_SOCKETS + ".SelChImpl")
                    .getMethod("getFDVal")
                    .invoke(socket.unsafe().ch());
            return Optional.of(new EpollSocketChannel((int) descriptor));
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException(failure);
        }
    }
}
