package io.starling.server.api.http;

import io.starling.cluster.port.Tickets.Ticket;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.WriteLines;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Live writes that get status 503, as when the node has no place for their connection or does not know their space. It reads
 * them first, so that results are stale only until those apply elsewhere.
 */
final class TurnedAwayWrites implements Body {
    private static final int MOST_BYTES = 1 << 20;
    private static final int MOST_MS = 100;

    private final Exchange exchange;
    private final Refusal refusal;
    private @Nullable Ticket ticket;
    private final ByteBuilder lines = new ByteBuilder();

    TurnedAwayWrites(Exchange exchange, Refusal refusal, Ticket ticket) {
        this.exchange = exchange;
        this.refusal = refusal;
        this.ticket = ticket;
        var timer =
                exchange.channel.eventLoop().schedule(() -> exchange.run(this::end), MOST_MS, TimeUnit.MILLISECONDS);
        exchange.whenOver(() -> {
            timer.cancel(false);
            account();
        });
    }

    @Override
    public void chunk(byte[] bytes) {
        if (lines.add(bytes).size() > MOST_BYTES || !exchange.memory.add(2L * bytes.length)) {
            end();
        }
    }

    @Override
    public void end() {
        account();
        throw refusal;
    }

    @Override
    public long begunBytes() {
        return lines.size();
    }

    private void account() {
        if (ticket != null) {
            LiveWriters.settle(ticket, WriteLines.encode(lines));
            ticket = null;
        }
        lines.clear(0);
    }
}
