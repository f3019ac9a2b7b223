package io.starling.server.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.starling.cluster.port.Ports;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.http.HttpApi;
import io.starling.server.api.intake.Connection;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hangs up on the callers of a node that stops, stands by, or keeps refusing. A balancer turns only new connections
 * elsewhere, and a node that stands by passes only new ones on.
 */
final class Partings {
    /** For a new caller to make its request, and for a writer to read its refusals. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final AttributeKey<Served> SERVED = AttributeKey.valueOf("served");

    private final Ports ports;
    private volatile boolean parting;
    /** Why it takes no more writes, once that is so. */
    private volatile @Nullable String stopping;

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
    void onServed(Connection connection) {
        connection.attr(SERVED).set(new Served(false));
        String reason = stopping;
        if (reason != null) {
            OpenWrites.of(connection).stop(reason);
        }
    }

    /** A link has no way of being told, and its end would cut off the responses that are on their way. */
    static void onLinked(Connection connection) {
        connection.attr(SERVED).set(new Served(true));
    }

    /**
     * For one look the node still serves, and each response ends its connection, so a busy caller leaves without a failure. Then it
     * takes no more writes. Returns once all have their replies, and the last has had one more look's time to leave.
     */
    void answerBeforeStop(Collection<Channel> connections, String reason, Duration within) {
        if (!connections.isEmpty()) {
            connections.forEach(HttpApi::closeAfterResponse);
            Uninterruptibles.sleepUninterruptibly(OpenWrites.LOOK);
        }
        stopping = reason;
        connections.forEach(HttpApi::closeIfIdle);
        boolean wasAnswering = false;
        for (long look = 1;
                look < Math.min(within.toMillis(), 1000L * OpenWrites.MOST_SECONDS) / OpenWrites.LOOK.toMillis();
                look++) {
            boolean answering = false;
            for (Channel connection : connections) {
                answering |= OpenWrites.of(connection).stop(reason);
            }
            if (!answering && !wasAnswering) {
                return;
            }
            wasAnswering = answering;
            Uninterruptibles.sleepUninterruptibly(OpenWrites.LOOK);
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
        if (!connection.isSpared()
                && waitedNanos
                        > (connection.isPaced() ? TimeUnit.SECONDS.toNanos(OpenWrites.MOST_SECONDS) : GRACE_NANOS)) {
            if (!served.ending) {
                served.ending = true;
                OpenWrites.hangUpOnceAnswered(connection, "this node is sending its callers away. Try another node.");
            }
        } else if (!served.told) {
            served.told = true;
            HttpApi.closeSoon(connection);
        }
    }
}
