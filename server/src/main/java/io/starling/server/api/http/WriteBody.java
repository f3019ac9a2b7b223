package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.starling.api.flow.Window;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Copies;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.LineSplitter;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.OutcomeLines;
import io.starling.server.api.json.WriteDraft;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Streams {@code /v1/write}: lines go to the ledger in batches as they arrive, and are answered in their order. */
final class WriteBody implements Body, Lines.Taker {
    static final String PATH = LiveWriters.HTTP_PATH;

    static final String LIVE = LiveWriters.LIVE;

    /** From a proxy that, once a reply has begun, goes on with a body only while it never has to wait for this node. */
    private static final String HALF_DUPLEX = "starling-half-duplex";

    // A body that brings no more than so many lines in this time is not likely to make it wait.
    private static final int MOST_TRICKLED_LINES = 1_000;
    private static final int TRICKLE_MS = 500;

    private static final int BATCH_LINES = 2_000;

    /** The writes of a long body are answered, and give their memory back, bit by bit. */
    private static final int BATCH_BYTES = 256 << 10;

    /** Half a million lines a second at 40 ms to an acknowledgement. */
    private static final int MOST_KEPT_LINES = 20_000;

    /** Bad lines are slow to read. A body that is mostly those would otherwise make other spaces stale. */
    private static final long MOST_WAIT_BEHIND_BAD_NANOS = Freshness.STAGE_NANOS;

    private static final int BAD_LINES_BETWEEN_LOOKS = 256;

    /** A batch is submitted before its task ends, so one array for each thread is enough. */
    private static final FastThreadLocal<ByteBuilder> REQUEST = new FastThreadLocal<>() {
        @Override
        protected ByteBuilder initialValue() {
            return new ByteBuilder();
        }
    };

    private static final class Batch {
        final OutcomeLines lines = new OutcomeLines();
        final Arrival oldest;

        @Nullable
        WriteReply reply;

        Batch(Arrival oldest) {
            this.oldest = oldest;
        }
    }

    private final Exchange exchange;
    private final WritePort writes;
    private final LineSplitter splitter;
    private final Budget disk;
    private final Copies copies;
    private final Stamp stamp;
    private final long heldNanos;

    /** Only for a body without a length or a stamp. */
    private final @Nullable EndlessOrder endless;

    /** Those whose lines have not been written. */
    private final ArrayDeque<Batch> kept = new ArrayDeque<>(2);

    /** In lines. While it is full the body is not read, so a caller who sends too much is slowed down and not refused. */
    private final Window window = new Window(BATCH_LINES);

    private @Nullable Batch filling;
    private @Nullable Spool spool;
    private Arrival arriving;
    private Turn turn = Turn.first();
    private int keptLines;
    private long takenLines;
    private long badLines;
    private boolean withinBudget = true;

    /** A proxy such as nginx has the whole body, gives its length, and sends no more once the reply has begun. */
    private boolean held;

    private boolean granted;
    private boolean ended;
    private boolean cutShort;
    private @Nullable String stopped;

    WriteBody(Exchange exchange, WritePort writes, Budget disk) {
        this.exchange = exchange;
        this.writes = writes;
        this.disk = disk;
        stamp = StampHeaders.read(exchange.request.headers());
        heldNanos = StampHeaders.heldNanos(exchange.request.headers());
        copies = exchange.copies();
        arriving = Arrival.live(writes.nanos());
        splitter = new LineSplitter(Limits.WRITE_LINE_BYTES, exchange.memory, exchange.workers, this);
        held = HttpUtil.isContentLengthSet(exchange.request);
        endless = !held && stamp.equals(Stamp.NONE) ? new EndlessOrder(exchange.memory, writes::nanos) : null;
        if (!held && exchange.request.headers().contains(HALF_DUPLEX)) {
            held = true;
            awaitTrickle();
        }
        exchange.response.type(Response.JSON_LINES);
    }

    static boolean isLive(HttpRequest request) {
        return UrlParameters.flag(request, LIVE, true);
    }

    @Override
    public void arriving(Arrival arrival) {
        if (filling != null && arrival.kind() != filling.oldest.kind()) {
            submit();
        }
        arriving = arrival;
    }

    @Override
    public boolean hungry() {
        return window.hasRoom()
                && keptLines < (withinBudget ? MOST_KEPT_LINES : 1)
                && (endless == null || !endless.awaitsReplies());
    }

    /** A file's load ends by itself, and its sender may read no reply before that. */
    @Override
    public Optional<String> deadEnd() {
        if (cutShort && !held) {
            return Optional.ofNullable(stopped);
        }
        return endless == null || arriving.kind() == Arrival.Kind.BULK ? Optional.empty() : endless.deadEnd();
    }

    /** Writing out many replies counts too, and a file is no work for an event loop. */
    @Override
    public long begunBytes() {
        return spool != null || !withinBudget ? Exchange.LIGHT_BYTES + 1 : splitter.begunBytes() + 16L * keptLines;
    }

    @Override
    public byte[] begunLine() {
        return splitter.begunLine();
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
            cutShort = true;
        }
        if (stopped != null) {
            exchange.onDropped(arriving);
        }
    }

    @Override
    public void end() {
        if (stopped == null) {
            splitter.endLine();
        }
        ended = true;
        held = false;
    }

    @Override
    public void stop(String reason) {
        stopped = reason;
        end();
    }

    @Override
    public void take(WriteDraft write) {
        lines().add(write);
        write.addTo(REQUEST.get());
        if (endless != null) {
            endless.add(write);
        }
    }

    @Override
    public void take(Line line) {
        if (++badLines % BAD_LINES_BETWEEN_LOOKS == 0 && 2 * badLines > takenLines) {
            submit();
            long lateNanos = writes.nanos() - MOST_WAIT_BEHIND_BAD_NANOS;
            arriving = exchange.passOver(lateNanos).orElse(arriving);
        }
        if (line instanceof Line.Bad bad && bad.noRoom()) {
            submit();
            if (endless == null) {
                takeTurn().fail();
            } else {
                endless.loseTrack();
            }
            exchange.onDropped(arriving);
        }
        lines().add(
                        line instanceof Line.Bad bad
                                ? bad
                                : new Line.Bad("op must be update, remove or mark here; watches go to /v1/watch"),
                        copies != Copies.NONE);
    }

    private OutcomeLines lines() {
        if (filling != null
                && (filling.lines.size() == BATCH_LINES || REQUEST.get().size() >= BATCH_BYTES)) {
            submit();
        }
        if (filling == null) {
            filling = new Batch(arriving);
            REQUEST.get().clear(Limits.WRITE_LINE_BYTES);
        }
        takenLines++;
        return filling.lines;
    }

    private Turn takeTurn() {
        turn = turn.next();
        return turn;
    }

    private void submit() {
        Batch batch = filling;
        if (batch == null) {
            return;
        }
        filling = null;
        kept.add(batch);
        keptLines += batch.lines.size();
        withinBudget = exchange.memory.add(batch.lines.heldBytes());
        Window.Ticket ticket = window.take(batch.lines.size(), writes.nanos());
        ByteBuilder request = REQUEST.get();
        var answered = new CompletableFuture<WriteReply>();
        writes.write(
                new Writes(request.array(), request.size())
                        .sentBy(exchange.scope().client)
                        .withCopies(copies)
                        .stamped(stamp)
                        .heldFor(heldNanos)
                        .inTurn(endless == null ? takeTurn() : endless.takeTurn(answered)),
                batch.oldest,
                encoded -> {
                    WriteReply reply = Encodings.parse(WriteReply.parser(), encoded);
                    answered.complete(reply);
                    exchange.run(() -> {
                        batch.reply = reply;
                        window.onAnswered(ticket, TimeUnit.MILLISECONDS.toNanos(reply.getCreditMs()), writes.nanos());
                    });
                });
    }

    @Override
    public void lull() throws IOException {
        submit();
        if (spool != null && !held) {
            spool.pump();
        }
        while (!kept.isEmpty() && kept.element().reply != null) {
            boolean direct = !held && (spool == null || spool.isEmpty()) && exchange.response.hasRoom();
            if (!direct && withinBudget && (ended || keptLines < MOST_KEPT_LINES / 2)) {
                return; // A few wait where they are, and need no file.
            }
            var output = new LineOutput(direct ? exchange.response::sendNow : spool()::add);
            write(kept.remove(), output);
            if (direct && ended && kept.isEmpty() && stopped == null) {
                output.finish(exchange.response::end);
                return;
            }
            output.finish();
        }
        if (spool != null && !held) {
            spool.pump();
        }
        if (ended && kept.isEmpty() && (spool == null || spool.isEmpty())) {
            var output = new LineOutput(exchange.response::sendNow);
            if (stopped != null) {
                output.results().error("nothing after the first " + takenLines + " lines was applied: " + stopped);
            }
            output.finish(exchange.response::end);
        }
    }

    private void write(Batch batch, LineOutput output) throws IOException {
        keptLines -= batch.lines.size();
        exchange.memory.give(batch.lines.heldBytes());
        WriteReply reply = Objects.requireNonNull(batch.reply);
        if (!granted) {
            granted = true;
            StampHeaders.grant(exchange.response.headers(), reply.getCreditMs());
        }
        while (batch.lines.hasNext()) {
            batch.lines.writeNext(reply, output.next());
        }
    }

    private void awaitTrickle() {
        long before = takenLines;
        Exchange.Task check = () -> {
            held &= takenLines - before > MOST_TRICKLED_LINES || exchange.hasUnreadBody();
            if (held) {
                awaitTrickle();
            }
        };
        var unused =
                exchange.channel.eventLoop().schedule(() -> exchange.run(check), TRICKLE_MS, TimeUnit.MILLISECONDS);
    }

    private Spool spool() {
        if (spool == null) {
            spool = new Spool(exchange, disk);
            exchange.whenOver(spool::close);
        }
        return spool;
    }
}
