package io.starling.server.api.http;

import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineSplitter;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.WriteDraft;

/**
 * Live writes on a connection that the node has no place for. It reads their first lines before it gives the 503, so that
 * results are stale unless those apply elsewhere.
 */
final class TurnedAwayWrites implements Body, Lines.Taker {
    private final WritePort writes;
    private final Refusal refusal;
    private final Arrival arrival;
    private final LineSplitter splitter;
    private final ByteBuilder request = new ByteBuilder();
    private boolean hasLine;

    TurnedAwayWrites(Exchange exchange, WritePort writes, Refusal refusal) {
        this.writes = writes;
        this.refusal = refusal;
        arrival = new Arrival(writes.nanos(), Arrival.Kind.OVERDUE);
        splitter = new LineSplitter(Limits.WRITE_LINE_BYTES, exchange.memory, this);
    }

    @Override
    public void chunk(byte[] bytes) {
        splitter.chunk(bytes);
        if (hasLine) {
            refuse();
        }
    }

    @Override
    public void end() {
        splitter.endLine();
        refuse();
    }

    @Override
    public long begunBytes() {
        return splitter.begunBytes();
    }

    @Override
    public long begunNanos() {
        return splitter.begunNanos();
    }

    @Override
    public void take(WriteDraft write) {
        hasLine = true;
        write.addTo(request);
    }

    @Override
    public void take(Line line) {
        hasLine = true;
    }

    private void refuse() {
        writes.write(new Writes(request.array(), request.size()), arrival, refused -> {});
        throw refusal;
    }
}
