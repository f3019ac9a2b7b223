package io.starling.server.api.exchange;

import io.starling.cluster.port.Tickets.Ticket;
import io.starling.cluster.port.Writes;
import io.starling.model.Limits;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.WriteDraft;

/**
 * What a live sender goes on to send after the node has ended its body in order to hang up. None of it applies. Its tickets get
 * the rows, so that results are stale only until those apply elsewhere.
 */
final class RestOfWrites implements Lines.Taker {
    private final LineSplitter splitter;
    private final ByteBuilder request = new ByteBuilder();
    private boolean unreadable;

    /** @param begun the start of the line at which the body was ended */
    RestOfWrites(Exchange exchange, byte[] begun) {
        splitter = new LineSplitter(Limits.WRITE_LINE_BYTES, exchange.memory, exchange.workers, this);
        splitter.chunk(begun);
    }

    /** An empty chunk ends the body. */
    void settle(Ticket ticket, byte[] chunk) {
        try {
            if (chunk.length == 0) {
                splitter.endLine();
            } else if (!unreadable) {
                splitter.chunk(chunk);
            }
        } catch (Refusal tooBad) {
            unreadable = true;
        }
        if (unreadable) {
            ticket.fail();
        } else {
            LiveWriters.settle(ticket, new Writes(request.array(), request.size()));
        }
        request.clear();
    }

    @Override
    public void take(WriteDraft write) {
        write.addTo(request);
    }

    @Override
    public void take(Line line) {
        unreadable |= line instanceof Line.Bad bad && bad.noRoom();
    }
}
