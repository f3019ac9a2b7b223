package io.starling.server.api.watch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Standstill;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A WebSocket's pings. They tell how far its peer has read, and end it if that has vanished: the kernel would take a quiet
 * stream's lines for many minutes, while its queries counted against their space's limit. Only the event loop uses it.
 */
final class Pulse {
    private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MOST_UNANSWERED = 6;

    /** A slow reader meets a ping only after the lines before it, and gets one more for each so many bytes of them. */
    private static final int BYTES_PER_PING = 5_000;

    /** A slower answer says more of the reader than of its link. */
    private static final long LONGEST_TRIP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Exchange exchange;
    private Consumer<ByteBuf> pings = payload -> {};
    private long pingedNanos;
    private long quietSince;
    private int unanswered;
    private long sentWhenHeard;
    private long bytesBeforePing;

    private long probedNanos = Budget.NOT_WAITING;

    /** It starts anywhere, since a heartbeat may have a counter of its own. */
    private long probeNumber = ThreadLocalRandom.current().nextLong();

    private long sentWhenProbed;
    private long tripNanos = LONGEST_TRIP_NANOS;

    private boolean hasAnswered;

    /** What came before the last probe that was answered. */
    private long readBytes;

    Pulse(Exchange exchange) {
        this.exchange = exchange;
    }

    /** Takes what sends a ping with this payload, which every peer must repeat in a pong. */
    void start(Consumer<ByteBuf> sendPing) {
        pings = sendPing;
        onSignOfLife();
        Future<?> timer = exchange.channel.eventLoop().scheduleWithFixedDelay(this::check, 1, 1, TimeUnit.SECONDS);
        var unused = exchange.channel.closeFuture().addListener(closed -> timer.cancel(false));
    }

    void onSignOfLife() {
        quietSince = exchange.memory.nanos();
        unanswered = 0;
        sentWhenHeard = exchange.response.leftBytes();
    }

    /** One is under way at a time, and every ping has its number until it is answered. */
    void probe() {
        if (probedNanos == Budget.NOT_WAITING) {
            probedNanos = exchange.memory.nanos();
            sentWhenProbed = exchange.response.leftBytes();
            probeNumber++;
            ping();
        }
    }

    private void ping() {
        pingedNanos = exchange.memory.nanos();
        pings.accept(probedNanos == Budget.NOT_WAITING ? Unpooled.EMPTY_BUFFER : Unpooled.copyLong(probeNumber));
    }

    /** A peer may also send pongs unasked, as a heartbeat, however far behind it is. */
    void onPong(ByteBuf payload) {
        if (probedNanos != Budget.NOT_WAITING
                && payload.readableBytes() == Long.BYTES
                && payload.getLong(payload.readerIndex()) == probeNumber) {
            tripNanos = Math.min(tripNanos, exchange.memory.nanos() - probedNanos);
            probedNanos = Budget.NOT_WAITING;
            hasAnswered = true;
            readBytes = sentWhenProbed;
        }
    }

    /** Not from a peer that has never sent one, nor while it may be among the bytes that the node has yet to read. */
    boolean awaitsPong() {
        return probedNanos != Budget.NOT_WAITING && hasAnswered && !exchange.channel.hasUnreadBytes();
    }

    /** Whether the peer has yet to show that it has read what was sent 500 ms ago, even if it has never sent a pong. */
    boolean isOverdue(long nowNanos) {
        return probedNanos != Budget.NOT_WAITING
                && Standstill.isLate(probedNanos, nowNanos)
                && !exchange.channel.hasUnreadBytes();
    }

    /** The least time that a pong has taken. */
    long tripNanos() {
        return tripNanos;
    }

    private void check() {
        // The gateway judges a reader whose lines wait, and one that is not read cannot be heard.
        if (exchange.response.waitingSince() != Budget.NOT_WAITING || !exchange.hasRoomForContent()) {
            onSignOfLife();
        } else if (exchange.memory.nanos() - quietSince >= ASK_NANOS) {
            quietSince = exchange.memory.nanos();
            if (unanswered == 0) {
                long unreadBytes = exchange.response.leftBytes() - (hasAnswered ? readBytes : sentWhenHeard);
                bytesBeforePing = Math.min(unreadBytes, 2L * WatchStream.SOCKET_BYTES);
            }
            if (unanswered++ < MOST_UNANSWERED + bytesBeforePing / BYTES_PER_PING) {
                ping();
            } else {
                exchange.channel.abortAfter(0);
            }
        } else if (exchange.memory.nanos() - pingedNanos >= ASK_NANOS && awaitsPong()) {
            ping(); // A peer may drop a pong while it is busy sending.
        }
    }
}
