package io.starling.server.api.watch;

import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.Budget;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Ends a WebSocket whose peer has vanished. The kernel would take a quiet stream's lines for many minutes, while its
 * queries counted against their space's limit. Only the event loop uses it.
 */
final class Pulse {
    private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MOST_UNANSWERED = 6;

    /** A slow reader meets a ping only after the lines before it, and gets one more for each so many bytes of them. */
    private static final int BYTES_PER_PING = 5_000;

    private final Exchange exchange;
    private long quietSince;
    private int unanswered;
    private long sentWhenHeard;
    private long bytesBeforePing;

    Pulse(Exchange exchange) {
        this.exchange = exchange;
    }

    /** Takes what sends a ping, which every peer must answer. */
    void start(Runnable ping) {
        onSignOfLife();
        Future<?> timer =
                exchange.channel.eventLoop().scheduleWithFixedDelay(() -> check(ping), 1, 1, TimeUnit.SECONDS);
        var unused = exchange.channel.closeFuture().addListener(closed -> timer.cancel(false));
    }

    void onSignOfLife() {
        quietSince = exchange.memory.nanos();
        unanswered = 0;
        sentWhenHeard = exchange.response.leftBytes();
    }

    private void check(Runnable ping) {
        // The gateway judges a reader whose lines wait, and one that is not read cannot be heard.
        if (exchange.response.waitingSince() != Budget.NOT_WAITING || !exchange.hasRoomForContent()) {
            onSignOfLife();
        } else if (exchange.memory.nanos() - quietSince >= ASK_NANOS) {
            quietSince = exchange.memory.nanos();
            if (unanswered == 0) {
                bytesBeforePing =
                        Math.min(exchange.response.leftBytes() - sentWhenHeard, 2L * WatchStream.SOCKET_BYTES);
            }
            if (unanswered++ < MOST_UNANSWERED + bytesBeforePing / BYTES_PER_PING) {
                ping.run();
            } else {
                exchange.channel.abortAfter(0);
            }
        }
    }
}
