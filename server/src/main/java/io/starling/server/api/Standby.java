package io.starling.server.api;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.starling.cluster.port.AdminPort;
import io.starling.model.Limits;
import io.starling.server.api.intake.Connection;
import io.starling.server.net.Passage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the connections of a node that stands by on to a gateway, byte for byte, so that any node can be behind a load
 * balancer. When the gateway holds a sender back, this does too, and the gateway counts that time.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the connection.
final class Standby {
    /** Starts a connection that was passed on. It is never passed again, whatever two nodes think of each other. */
    static final int PASSED = 0x50415353;

    /** Enough of a request's first line to tell whether it is about this node. */
    static final int FIRST_BYTES = 12;

    private static final long MOST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);

    private final AdminPort admin;
    private final @Nullable SslContext tls;
    private final Executor resolver;

    /** All go to one gateway while it lasts, since a stream is steered where it was opened. */
    private volatile String chosen = "";

    private final int lot = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    Standby(AdminPort admin, @Nullable SslContext tls, Executor resolver) {
        this.admin = admin;
        this.tls = tls;
        this.resolver = resolver;
    }

    boolean isOn() {
        return !admin.duty().gateways().isEmpty();
    }

    /** A node's metrics are its own, and one that is leaving tells its balancer so. */
    boolean passes(String start) {
        return !start.contains(" /metric")
                && !(start.contains(" /readyz") && admin.duty().leaving());
    }

    /** Tells on the connection's loop whether a gateway has taken it. If so, its pipeline ends in a passage. */
    void pass(Connection connection, String start, Consumer<Boolean> then) {
        boolean mayWrite = start.startsWith("PRI") || start.equals("POST /v1/wri") || start.equals("POST /starli");
        List<String> gateways = new ArrayList<>(admin.duty().gateways());
        int first = gateways.indexOf(chosen);
        Collections.rotate(gateways, first >= 0 ? -first : lot);
        Passage.dial(connection, gateways.iterator(), tls, resolver, (address, gateway) -> {
            if (address == null || gateway == null) {
                then.accept(false);
                return;
            }
            chosen = address;
            gateway.write(Unpooled.copyInt(PASSED));
            if (mayWrite && isLate(connection)) {
                connection.close();
            }
            Passage.join(connection, gateway);
            then.accept(true);
            // A WebSocket brings no writes, but any other connection may do so later.
            if (!start.equals("GET /v1/watc") && connection.isActive()) {
                connection.pipeline().addFirst(new Punctuality(connection));
            }
        });
    }

    /**
     * No gateway knows of bytes that wait here while this node stands still. So after a pause it hangs up rather than pass
     * them on, which makes their outcome unknown and not late.
     */
    private static boolean isLate(Connection connection) {
        return connection.unattendedNanos() > MOST_WAIT_NANOS;
    }

    private static final class Punctuality extends ChannelInboundHandlerAdapter {
        private final Connection connection;

        Punctuality(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (isLate(connection)) {
                ReferenceCountUtil.release(bytes);
                context.close();
            } else {
                context.fireChannelRead(bytes);
            }
        }
    }
}
