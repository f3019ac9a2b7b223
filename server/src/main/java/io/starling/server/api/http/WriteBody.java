package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.LineSplitter;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.intake.Writer;
import io.starling.server.api.json.Line;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams {@code /v1/write}: lines go to the ledger in batches as they arrive, and are answered in their order. */
final class WriteBody implements Body {
    static final String PATH = "/v1/write";

    private static final String NOT_LIVE = "live=false";
    private static final int BATCH_LINES = 2_000;

    /** Half a million lines a second at 40 ms to an acknowledgement. */
    private static final int MOST_UNANSWERED_LINES = 20_000;

    /** About what a line costs until it is answered. Only its id or its error is kept. */
    private static final int LINE_BYTES = 200;

    private static final class Batch {
        /** For each line, the id of its write or its {@link Line.Bad}. */
        final List<Object> lines = new ArrayList<>();

        @Nullable
        WriteReply reply;
    }

    private final Exchange exchange;
    private final WritePort writes;
    private final LineSplitter splitter;
    private final Spool spool;
    private final LineOutput output;
    private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();
    private final WriteRequest.Builder request = WriteRequest.newBuilder();
    private Batch filling = new Batch();
    private Arrival arriving;
    private Arrival oldest;
    private int unansweredLines;
    private long takenLines;
    private boolean withinBudget = true;
    private boolean ended;
    private @Nullable String stopped;

    WriteBody(Exchange exchange, WritePort writes, Budget disk) throws IOException {
        this.exchange = exchange;
        this.writes = writes;
        checkParameters(exchange.request);
        arriving = Arrival.live(writes.nanos());
        oldest = arriving;
        splitter = new LineSplitter(Limits.WRITE_LINE_BYTES, exchange.memory, this::take);
        spool = new Spool(exchange.response.type(Response.JSON_LINES), disk);
        // A proxy such as nginx has the whole body, gives its length, and sends no more once the reply has begun.
        spool.setHeld(HttpUtil.isContentLengthSet(exchange.request));
        output = new LineOutput(spool::add);
        exchange.whenOver(spool::close);
    }

    /** Tells on the event loop, before any of its body has to wait, whether a request brings writes. */
    static @Nullable Writer writerOf(Connection connection, HttpRequest request) {
        var uri = new QueryStringDecoder(request.uri());
        return request.method().equals(HttpMethod.POST) && uri.rawPath().equals(PATH)
                ? new Writer(connection, !uri.rawQuery().equals(NOT_LIVE), Writer.ENDLESS_PATIENCE)
                : null;
    }

    private static void checkParameters(HttpRequest request) {
        String parameters = new QueryStringDecoder(request.uri()).rawQuery();
        if (!List.of("", "live=true", NOT_LIVE).contains(parameters)) {
            throw BadInput.of("this path takes only ?%s, not %s", NOT_LIVE, BadInput.quote(parameters));
        }
    }

    @Override
    public void arriving(Arrival arrival) {
        if (arrival.kind() != oldest.kind()) {
            submit();
        }
        arriving = arrival;
    }

    @Override
    public boolean hungry() {
        return unansweredLines < (withinBudget ? MOST_UNANSWERED_LINES : 1);
    }

    @Override
    public void chunk(byte[] bytes) {
        stopped = spool.refusal();
        if (stopped == null) {
            splitter.chunk(bytes);
        }
    }

    @Override
    public void end() {
        if (stopped == null) {
            splitter.endLine();
        }
        ended = true;
        spool.setHeld(false);
    }

    @Override
    public void lull() throws IOException {
        submit();
        if (spool.isHeld()) {
            return;
        }
        spool.pump();
        if (!ended || !unanswered.isEmpty()) {
            output.push();
            return;
        }
        if (stopped != null) {
            output.results.error("nothing after the first " + takenLines + " lines was applied: " + stopped);
            stopped = null;
        }
        byte[] rest = output.rest();
        if (!spool.isEmpty() && rest.length > 0) {
            spool.add(rest);
            rest = new byte[0];
        }
        if (spool.isEmpty()) {
            exchange.response.end(rest);
        }
    }

    private void take(Line line) {
        if (filling.lines.isEmpty()) {
            oldest = arriving;
        }
        if (line instanceof Line.Writing writing) {
            Write write = writing.write();
            request.addWrites(write);
            filling.lines.add(write.getId());
        } else if (line instanceof Line.Bad bad) {
            filling.lines.add(bad);
        } else {
            filling.lines.add(new Line.Bad("op must be update, remove or mark here; watches go to /v1/watch"));
        }
        takenLines++;
        if (filling.lines.size() == BATCH_LINES) {
            submit();
        }
    }

    private void submit() {
        if (filling.lines.isEmpty()) {
            return;
        }
        Batch batch = filling;
        filling = new Batch();
        unanswered.add(batch);
        unansweredLines += batch.lines.size();
        withinBudget = exchange.memory.add((long) LINE_BYTES * batch.lines.size());
        boolean mayRepeat = Repeats.arePossible(exchange.request.headers().get(WriteHeaders.MAY_REPEAT.name()));
        writes.write(Writes.of(request.build()), oldest, encoded -> {
            WriteReply reply =
                    Encodings.parse(WriteReply.parser(), mayRepeat ? Repeats.withoutRefusals(encoded) : encoded);
            exchange.run(() -> answered(batch, reply));
        });
        request.clear();
    }

    private void answered(Batch batch, WriteReply reply) throws IOException {
        batch.reply = reply;
        for (Batch first = unanswered.peek(); first != null && first.reply != null; first = unanswered.peek()) {
            unanswered.remove();
            unansweredLines -= first.lines.size();
            exchange.memory.give((long) LINE_BYTES * first.lines.size());
            print(first.lines, first.reply);
        }
    }

    private void print(List<Object> lines, WriteReply reply) throws IOException {
        int index = 0;
        int details = 0;
        for (Object line : lines) {
            if (line instanceof Line.Bad bad) {
                output.results.invalid(bad.id(), bad.error());
                continue;
            }
            boolean detailed = details < reply.getDetailsCount()
                    && reply.getDetails(details).getIndex() == index;
            WriteDetail detail = detailed ? reply.getDetails(details++) : WriteDetail.getDefaultInstance();
            output.results.outcome((String) line, reply, index++, detail);
        }
    }
}
