package io.starling.server.api.watch;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelOption;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.QueryPort;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.ResultWriter;
import io.starling.server.net.AckTimeout;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One reader of {@code /v1/watch}, as a subscriber of the gateway. While the reader is behind, frames queue up, and the
 * gateway sees the backlog and merges changes instead.
 */
public final class WatchStream implements QueryPort.Subscriber {
    public static final String PATH = "/v1/watch";
    public static final String REPORTS = "reports";

    /** Left alone, the kernel would hold megabytes of old lines for a slow reader. */
    public static final int SOCKET_BYTES = 128 << 10;

    /** Whoever knows it can steer the stream, so it cannot be guessed. */
    public final String id;

    /** Completes once lines from other requests no longer have to wait for the opening body's. */
    final CompletableFuture<@Nullable Void> opened = new CompletableFuture<>();

    final Posts.Series series = new Posts.Series();

    // Once both are set, an event loop that took lines for it might have to wait for a worker's lock.
    volatile boolean hasLargeInput;
    volatile boolean hasLaterRequests;

    private final Exchange exchange;
    private final WatchLines lines;
    private final QueryPort queries;
    private final Streams streams;
    private final Rounds rounds;
    private volatile QueryPort.@Nullable Stream gateway;
    private final BooleanSupplier leaving;
    private final boolean reports;
    private boolean heard;
    private boolean saidLeaving;

    /** @param leaving whether to tell the reader now that this node is about to leave */
    public WatchStream(String id, Exchange exchange, QueryPort queries, Streams streams, BooleanSupplier leaving) {
        this.leaving = leaving;
        this.id = id;
        reports = UrlParameters.flag(exchange.request, REPORTS, false);
        this.exchange = exchange;
        lines = new WatchLines(exchange.memory);
        rounds = new Rounds(exchange, lines, this::write);
        this.queries = queries;
        this.streams = streams;
    }

    void startSoon() {
        exchange.run(this::start);
    }

    /** Whether it takes lines. */
    boolean isStarted() {
        return gateway != null;
    }

    private void start() {
        gateway = queries.open(this);
        exchange.channel.config().setOption(ChannelOption.SO_SNDBUF, SOCKET_BYTES);
        // Asks a proxy in front not to hold lines back.
        exchange.response.type(Response.JSON_LINES).headers().set("x-accel-buffering", "no");
        if (WebSocket.isAskedFor(exchange.request)) {
            exchange.response.frameWith(new WebSocketFrames());
        } else {
            exchange.channel.post(() -> AckTimeout.set(exchange.channel));
        }
        byte[] first = ByteBuilder.ascii("{\"stream\":\"" + id + "\"}\n");
        exchange.response.sendNow(first, first.length);
        exchange.setPatient(false);
        exchange.whenEvicted(this::ended);
        rounds.start();
    }

    /** Takes lines from any request. The lock keeps the steps in the order in which the gateway gets them. */
    synchronized void submit(List<Line> batch) {
        WatchRequest.Builder request = WatchRequest.newBuilder().setPacked(true);
        for (int i = 0; i < batch.size() && !rounds.isEnding(); i++) {
            WatchLines.Step step = step(batch.get(i), request);
            if (step != null && !lines.expect(step)) {
                ended(exchange.memory.refusal());
            }
        }
        if (request.getOpsCount() > 0) {
            Objects.requireNonNull(gateway).submit(request.build());
        }
    }

    boolean repeats(WatchOp line) {
        return streams.posts.repeats(id, line);
    }

    Posts.Post post(String requestId) {
        return streams.posts.find(id, requestId);
    }

    private WatchLines.@Nullable Step step(Line line, WatchRequest.Builder request) {
        if (!(line instanceof Line.Watching watching)) {
            return new WatchLines.Failed((Line.Bad) line);
        }
        WatchOp op = watching.op();
        rounds.pace.onOperation(op.hasPing());
        if (op.hasPing()) {
            request.addOps(WatchOp.newBuilder().setPing(lines.pings.ping(op.getPing())));
            return null;
        }
        if (op.hasUnwatch()) {
            try {
                QueryRules.checkName(op.getUnwatch());
            } catch (BadInput bad) {
                return new WatchLines.Failed(new Line.Bad(null, op.getUnwatch(), null, bad.getMessage()));
            }
            request.addOps(op);
            return new WatchLines.Dropped(op.getUnwatch());
        }
        Watch watch = op.getWatch();
        Query query = watch.getQuery();
        // A whole result shows every member's position, which must be the one at that line's snapshot.
        request.addOps(
                WatchOp.newBuilder().setWatch(watch.toBuilder().setMoves(watch.getMoves() || !watching.changes())));
        return new WatchLines.Watched(new HeldResult.Wishes(
                watch.getName(),
                watching.versioned() ? watch.getVersion() : null,
                query.hasNearest(),
                ResultWriter.isMeasured(query),
                watch.getMoves() || query.hasNearest() || query.hasIds(),
                reports,
                watching.changes()));
    }

    public void close() {
        streams.remove(this);
        QueryPort.Stream open = gateway;
        if (open != null) {
            open.close();
        }
        opened.complete(null);
    }

    @Override
    public void frame(ByteString frame) {
        frame(frame, exchange.memory.nanos() + Freshness.PROMISED_NANOS);
    }

    @Override
    public void frame(ByteString frame, long deadlineNanos) {
        rounds.add(frame, deadlineNanos);
    }

    @Override
    public String client() {
        return exchange.scope().client;
    }

    @Override
    public boolean isShownIds() {
        return exchange.scope().isShownIds();
    }

    @Override
    public long backlogBytes() {
        return rounds.backlogBytes();
    }

    /** A few frames can make megabytes of lines. */
    @Override
    public long takenBytes() {
        return exchange.response.leftBytes();
    }

    @Override
    public boolean hold(long bytes) {
        return exchange.memory.add(bytes);
    }

    @Override
    public void ended(String reason) {
        rounds.end(reason);
    }

    private void write(Frames frames, @Nullable String lastWord) throws IOException {
        if (!heard) {
            heard = true;
            streams.onStarted(this);
        }
        noteWait(frames);
        long deadlineNanos = frames.deadlineNanos();
        LineOutput output = new LineOutput((piece, length) -> {
            exchange.response.send(piece, length, bytes -> {
                if (exchange.memory.nanos() >= deadlineNanos) {
                    Overdue.mark(bytes);
                }
            });
            noteWait(frames);
        });
        if (!saidLeaving && leaving.getAsBoolean()) {
            saidLeaving = true;
            output.next().add(ByteBuilder.ascii("{\"leaving\":true}\n"));
        }
        String reason = lastWord;
        try {
            lines.write(frames, output);
        } catch (Refusal refusal) {
            reason = refusal.reason;
        }
        if (reason == null) {
            output.finish();
        } else {
            close();
            rounds.end(reason);
            lines.abandon();
            output.results().error(reason);
            exchange.response.closeAfterwards();
            output.finish(exchange.response::end);
        }
    }

    private void noteWait(Frames frames) {
        lines.setLate(rounds.pace.isOverdue() || exchange.memory.nanos() >= frames.deadlineNanos());
    }

    public String space() {
        return exchange.scope().space;
    }
}
