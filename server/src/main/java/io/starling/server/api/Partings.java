package io.starling.server.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.starling.cluster.port.Ports;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.http.HttpApi;
import io.starling.server.api.intake.Connection;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Hangs up on the callers of a node that stands by, or that keeps refusing. A balancer turns only new connections
 * elsewhere, and a node that stands by passes only new ones on.
 */
final class Partings {
    /** For a new caller to make its request, and for a writer to read its refusals. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A request for the status takes two seconds to say whom the node waits for, and a write three to be given up. */
    private static final int MOST_SECONDS = 5;

    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(MOST_SECONDS);
    private static final int LOOK_MS = 100;

    private static final AttributeKey<Served> SERVED = AttributeKey.valueOf("served");

    private final Ports ports;
    private volatile boolean parting;
    private long partingNanos;

    /** Only its connection's loop changes it. */
    private static final class Served {
        final long sinceNanos = System.nanoTime();
        boolean told;
        boolean ending;

        Served(boolean told) {
            this.told = told;
        }
    }

    Partings(Ports ports) {
        this.ports = ports;
    }

    /** This node answers the connection itself. */
    static void onServed(Connection connection) {
        connection.attr(SERVED).set(new Served(false));
    }

    /** A link has no way of being told, and its end would cut off the responses that are on their way. */
    static void onLinked(Connection connection) {
        connection.attr(SERVED).set(new Served(true));
    }

    /** Returns once all open writes have their replies, and the last has had one more look's time to leave. */
    static void answerBeforeStop(Iterable<Channel> connections, Duration within) {
        boolean wasAnswering = false;
        for (long look = 0; look < Math.min(within.toMillis(), 1000L * MOST_SECONDS) / LOOK_MS; look++) {
            boolean answering = false;
            for (Channel connection : connections) {
                answering |= OpenWrites.of(connection).stop("this node is stopping. Try another node.");
            }
            if (!answering && !wasAnswering) {
                return;
            }
            wasAnswering = answering;
            Uninterruptibles.sleepUninterruptibly(LOOK_MS, TimeUnit.MILLISECONDS);
        }
    }

    boolean isOn() {
        return parting;
    }

    /** Call it several times a second, on one thread. */
    void follow(Iterable<Channel> connections) {
        long nowNanos = System.nanoTime();
        partingNanos = parting ? partingNanos : nowNanos;
        parting = ports.writes().lastingRefusal().isPresent()
                || !ports.admin().duty().gateways().isEmpty();
        if (!parting) {
            return;
        }
        for (Channel channel : connections) {
            Served served = channel.attr(SERVED).get();
            if (served != null && channel instanceof Connection connection) {
                boolean cameBefore = served.sinceNanos - partingNanos < 0;
                long waitedNanos = nowNanos - (cameBefore ? partingNanos : served.sinceNanos);
                if (cameBefore || waitedNanos > GRACE_NANOS) {
                    connection.post(() -> part(connection, served, waitedNanos));
                }
            }
        }
    }

    private static void part(Connection connection, Served served, long waitedNanos) {
        if (!connection.isSpared() && waitedNanos > (connection.isPaced() ? MOST_NANOS : GRACE_NANOS)) {
            if (!served.ending) {
                served.ending = true;
                connection.abortAfter(MOST_SECONDS);
                hangUpOnceAnswered(connection, false);
            }
        } else if (!served.told) {
            served.told = true;
            HttpApi.closeSoon(connection);
        }
    }

    /** A close with unread input discards what the kernel has yet to send, so the last reply gets one more look's time. */
    private static void hangUpOnceAnswered(Connection connection, boolean wasAnswering) {
        boolean answering = OpenWrites.of(connection).stop("this node is sending its callers away. Try another node.");
        if (connection.isOpen() && (answering || wasAnswering)) {
            var unused = connection
                    .eventLoop()
                    .schedule(() -> hangUpOnceAnswered(connection, answering), LOOK_MS, TimeUnit.MILLISECONDS);
        } else {
            connection.unsafe().close(connection.voidPromise());
        }
    }
}
