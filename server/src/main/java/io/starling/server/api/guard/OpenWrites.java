package io.starling.server.api.guard;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.starling.server.api.intake.Connection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The calls on one connection that bring writes. A node answers them before it hangs up. Any thread may call. */
public final class OpenWrites {
    /** A request for the status takes two seconds to say whom the node waits for, and a write three to be given up. */
    public static final int MOST_SECONDS = 5;

    /** A close with unread input discards what the kernel has yet to send, so the last reply gets this long. */
    public static final Duration LOOK = Duration.ofMillis(100);

    private static final AttributeKey<OpenWrites> KEY = AttributeKey.valueOf("openWrites");

    private final Set<Runnable> calls = new HashSet<>(0);
    private final Set<OpenWrites> carried = new HashSet<>(0);
    private volatile Optional<String> stopped = Optional.empty();

    private OpenWrites() {}

    public static OpenWrites of(Channel connection) {
        if (connection.attr(KEY).get() == null) {
            connection.attr(KEY).setIfAbsent(new OpenWrites());
        }
        return connection.attr(KEY).get();
    }

    /** Stops the connection's writes, and closes it once those that it has taken have their replies. */
    public static void hangUpOnceAnswered(Connection connection, String reason) {
        connection.abortAfter(MOST_SECONDS);
        connection.post(() -> look(connection, reason, false));
    }

    private static void look(Connection connection, String reason, boolean wasAnswering) {
        boolean answering = of(connection).stop(reason);
        if (connection.isOpen() && (answering || wasAnswering)) {
            var unused = connection
                    .eventLoop()
                    .schedule(() -> look(connection, reason, answering), LOOK.toNanos(), TimeUnit.NANOSECONDS);
        } else {
            connection.unsafe().close(connection.voidPromise());
        }
    }

    /** Takes what makes a call look at {@link #stopped}, and returns what it runs once its last reply has left. */
    public synchronized Runnable add(Runnable wake) {
        calls.add(wake);
        return () -> remove(wake);
    }

    private synchronized void remove(Runnable wake) {
        calls.remove(wake);
    }

    /** For a link from a node that stands by, whose end would cut this connection off. */
    public synchronized void carry(Channel passed) {
        carried.add(of(passed));
        var unused = passed.closeFuture().addListener(closed -> drop(passed));
    }

    private synchronized void drop(Channel passed) {
        carried.remove(of(passed));
    }

    /** Why calls must take no further write, answer those that they have taken, and end. */
    public Optional<String> stopped() {
        return stopped;
    }

    /** Returns whether any call has yet to end. */
    public boolean stop(String reason) {
        stopped = Optional.of(reason);
        List<Runnable> open;
        List<OpenWrites> others;
        synchronized (this) {
            open = List.copyOf(calls);
            others = List.copyOf(carried);
        }
        open.forEach(Runnable::run);
        boolean answering = !open.isEmpty();
        for (OpenWrites other : others) {
            answering |= other.stop(reason);
        }
        return answering;
    }
}
