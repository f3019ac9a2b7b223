package io.starling.server.api.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.starling.cluster.port.Tickets.Ticket;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.WriteLines;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** The tickets of the live writes that wait behind an earlier request of their connection. Only its loop may call. */
final class QueuedWrites {
    private static final int MOST_BYTES = 2 * Exchange.LIGHT_BYTES;

    private final IdentityHashMap<HttpRequest, Ticket> tickets = new IdentityHashMap<>(0);
    private final ByteBuilder lines = new ByteBuilder();

    /** Of the request whose parts are being thrown away. */
    private @Nullable Ticket discarded;

    void add(HttpRequest request, Ticket ticket) {
        tickets.put(request, ticket);
    }

    boolean isEmpty() {
        return tickets.isEmpty();
    }

    /** The exchange has what was read of its request. The tasks before these hand its writes to the gateway. */
    void onTaken(Exchange exchange) {
        Ticket ticket = tickets.remove(exchange.request);
        if (ticket != null) {
            exchange.run(ticket::close);
            exchange.whenOver(ticket::close);
        }
    }

    /** Takes each part of the requests that are never served. A short one leaves its rows, so that its retry ends the ticket. */
    void discard(HttpObject part) {
        if (part instanceof HttpRequest request) {
            discarded = tickets.remove(request);
            if (!request.uri().startsWith(WriteBody.PATH)) {
                failDiscarded();
            }
        }
        if (discarded == null || !(part instanceof HttpContent content)) {
            return;
        }
        lines.add(ByteBufUtil.getBytes(content.content()));
        if (lines.size() > MOST_BYTES || part.decoderResult().isFailure()) {
            failDiscarded();
        } else if (part instanceof LastHttpContent) {
            settleDiscarded();
        }
    }

    /** The connection is closing, and its last reader accounts for the rest of a body. */
    void failAll() {
        settleDiscarded();
        tickets.values().forEach(Ticket::fail);
        tickets.clear();
    }

    private void settleDiscarded() {
        if (discarded != null) {
            LiveWriters.settle(discarded, WriteLines.encode(lines));
        }
        discarded = null;
        lines.clear(0);
    }

    private void failDiscarded() {
        if (discarded != null) {
            discarded.fail();
        }
        discarded = null;
        lines.clear(0);
    }
}
