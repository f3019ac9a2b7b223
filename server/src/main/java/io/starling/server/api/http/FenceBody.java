package io.starling.server.api.http;

import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.cluster.port.Copies;
import io.starling.cluster.port.Stamp;
import io.starling.model.FenceRules;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.LineSplitter;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.FenceJson;
import io.starling.server.api.json.FenceReader;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.WriteDraft;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Streams {@code POST /v1/fences}: lines go to the ledger a batch at a time, and are answered in their order. */
final class FenceBody implements Body, Lines.Taker {
    private static final int BATCH_BYTES = 1 << 20;

    // What a parsed line takes on the heap: so much, and so many times its encoded size.
    private static final int LINE_OVERHEAD_BYTES = 512;
    private static final int PARSED_TIMES = 4;

    private final Exchange exchange;
    private final long seen;
    private final Stamp stamp;
    private final LineSplitter splitter;
    private final Budget disk;
    private final ByteBuilder replies = new ByteBuilder();
    private final List<Line> batch = new ArrayList<>();
    private @Nullable Spool spool;
    private int batchBytes;
    private boolean sent;
    private boolean ended;
    private @Nullable String stopped;

    FenceBody(Exchange exchange, Budget disk) {
        this.exchange = exchange;
        seen = UrlParameters.whole(exchange.request, UrlParameters.SEEN);
        stamp = StampHeaders.read(exchange.request.headers());
        this.disk = disk;
        splitter = new LineSplitter(
                Limits.WRITE_LINE_BYTES, exchange.memory, exchange.workers, FenceReader::readAll, this);
        exchange.response.type(Response.JSON_LINES);
        exchange.whenOver(batch::clear);
    }

    @Override
    public boolean hungry() {
        return !sent && batchBytes < BATCH_BYTES;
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
    public void chunk(byte[] bytes) {
        stopped = spool == null || stopped != null ? stopped : spool.refusal();
        try {
            if (stopped == null) {
                splitter.chunk(bytes);
            }
        } catch (Refusal tooBad) {
            stopped = tooBad.reason;
        }
    }

    @Override
    public void end() {
        if (stopped == null) {
            splitter.endLine();
        }
        ended = true;
    }

    @Override
    public void stop(String reason) {
        stopped = reason;
        end();
    }

    @Override
    public void take(WriteDraft write) {
        throw new IllegalStateException("The reader of fences gives no writes");
    }

    @Override
    public void take(Line line) {
        if (stopped != null) {
            return;
        }
        int bytes = LINE_OVERHEAD_BYTES
                + (line instanceof Line.Fencing good ? PARSED_TIMES * good.op().getSerializedSize() : 0);
        if (exchange.memory.add(bytes) || batchBytes + bytes <= WholeBody.FREE_BYTES) {
            batch.add(line);
            batchBytes += bytes;
        } else {
            exchange.memory.give(bytes);
            stopped = exchange.memory.refusal();
        }
    }

    /** The reply begins only after the body, since many clients and proxies read nothing until they have sent all. */
    @Override
    public void lull() throws IOException {
        if (!sent && !batch.isEmpty()) {
            sent = true;
            List<FenceOp> ops = batch.stream()
                    .flatMap(line -> line instanceof Line.Fencing good ? Stream.of(good.op()) : Stream.empty())
                    .toList();
            exchange.ports()
                    .changeFences(ops, seen, stamp, results -> exchange.run(() -> onResults(results.iterator())));
        } else if (!sent && ended) {
            if (spool != null) {
                spool.pump();
            }
            if (spool == null || spool.isEmpty()) {
                exchange.answer(output -> {
                    output.next().add(replies.array(), 0, replies.size());
                    if (stopped != null) {
                        output.results().error("no further line was applied: " + stopped);
                    }
                });
            }
        }
    }

    private void onResults(Iterator<FenceResult> results) throws IOException {
        Copies copies = exchange.copies();
        for (Line line : batch) {
            if (line instanceof Line.Fencing good) {
                FenceJson.result(FenceRules.name(good.op()), copies.allowFor(results.next()), replies);
            } else if (line instanceof Line.Bad bad) {
                var result = FenceRules.invalid(bad.error()).toBuilder();
                FenceJson.result(
                        bad.query(),
                        copies.allowFor((bad.noRoom() ? result.setOutcome(Outcome.REFUSED) : result).build()),
                        replies);
            }
            if (replies.size() >= LineOutput.PIECE_BYTES) {
                if (spool == null) {
                    spool = new Spool(exchange, disk);
                    exchange.whenOver(spool::close);
                }
                spool.add(replies.array(), replies.size());
                replies.clear();
            }
        }
        exchange.memory.give(batchBytes);
        batch.clear();
        batchBytes = 0;
        sent = false;
    }
}
