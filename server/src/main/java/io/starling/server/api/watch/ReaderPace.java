package io.starling.server.api.watch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Standstill;
import io.starling.server.net.SendQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps lines back from a reader who has fallen behind, since they can be merged only while the node has them. Buffers hold
 * minutes of a quiet stream, so this goes by time: now and then a <i>probe</i> follows a round. It is through once the socket
 * has sent all before it, and a WebSocket's peer has answered its ping. Only the event loop may call, but for
 * {@link #onOperation} and {@link #isOverdue}.
 */
final class ReaderPace {
    /** Between two probes, and what one may take beyond the way there and back. */
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(200);

    private final Exchange exchange;
    private final SendQueue socket;
    private final @Nullable Pulse pulse;
    private long probedNanos;
    private boolean probeDue;
    private boolean behind;

    /** Whether a round has followed the last probe. */
    private boolean unprobed;

    private volatile long firstOperationNanos = Budget.NOT_WAITING;
    private volatile boolean pings;
    private volatile boolean overdue;

    ReaderPace(Exchange exchange) {
        this.exchange = exchange;
        socket = new SendQueue(exchange.channel);
        WebSocket webSocket = exchange.channel.pipeline().get(WebSocket.class);
        pulse = webSocket == null ? null : webSocket.pulse;
        probedNanos = exchange.memory.nanos();
    }

    /** One thread at a time may call. */
    void onOperation(boolean isPing) {
        if (isPing) {
            pings = true;
        } else if (firstOperationNanos == Budget.NOT_WAITING) {
            firstOperationNanos = exchange.memory.nanos();
        }
    }

    /** Whether a round may begin now. After a late probe none may, until the reader has had all lines. */
    boolean admitsRound() {
        long now = exchange.memory.nanos();
        if (behind || now - probedNanos >= PERIOD_NANOS) {
            if (!socket.hasPassedMark() || (pulse != null && pulse.awaitsPong())) {
                setBehind(behind || now - probedNanos >= PERIOD_NANOS + (pulse == null ? 0 : pulse.tripNanos()), now);
            } else if (behind && unprobed) {
                probe();
            } else {
                setBehind(false, now);
                probeDue = true;
            }
        }
        unprobed |= !behind;
        overdue = pulse != null && !pings && pulse.isOverdue(now);
        return !behind;
    }

    /** Whether the round that was admitted last goes behind lines that have been unread for too long. */
    boolean isOverdue() {
        return overdue;
    }

    /** Whether {@link #probe} should follow the round that was just admitted. */
    boolean isProbeDue() {
        return probeDue;
    }

    void probe() {
        probedNanos = exchange.memory.nanos();
        probeDue = false;
        unprobed = false;
        socket.mark();
        if (pulse != null && isBlind()) {
            pulse.probe();
        }
    }

    /** A reader who pings sees its own delay, and is spared the node's pings. */
    private boolean isBlind() {
        long first = firstOperationNanos;
        return !pings && first != Budget.NOT_WAITING && Standstill.isLate(first, probedNanos);
    }

    private void setBehind(boolean next, long nowNanos) {
        if (next != behind) {
            behind = next;
            exchange.setReaderAwaited(behind ? nowNanos : Budget.NOT_WAITING);
        }
    }
}
