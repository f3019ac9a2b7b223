package io.starling.server.api.http;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelOption;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.QueryPort;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import io.starling.server.api.json.Line;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One reader of {@code /v1/watch}, as a subscriber of the gateway. Lines are written on a lane of their own. When that
 * waits for the reader, frames queue up, and the gateway sees the backlog and merges changes instead.
 */
final class WatchStream implements QueryPort.Subscriber {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Left alone, the kernel would hold megabytes of old lines for a slow reader. */
    private static final int SOCKET_BYTES = 128 << 10;

    /** Whoever knows it can steer the stream, so it cannot be guessed. */
    final String id;

    private final Exchange exchange;
    private final Executor lane;
    private final LineOutput output;
    private final WatchLines lines;
    private final QueryPort.Stream gateway;
    private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlogBytes = new AtomicLong();

    /** Set from the start, so that nothing is written before the first line. */
    private final AtomicBoolean scheduled = new AtomicBoolean(true);

    private volatile @Nullable String lastWord;

    WatchStream(Exchange exchange, QueryPort queries) throws IOException {
        byte[] secret = new byte[18];
        RANDOM.nextBytes(secret);
        id = Base64.getUrlEncoder().encodeToString(secret);
        this.exchange = exchange;
        lane = exchange.newLane();
        output = new LineOutput(exchange.response::send);
        lines = new WatchLines(output, exchange.memory);
        gateway = queries.open(this);
    }

    void start() throws IOException {
        exchange.channel.config().setOption(ChannelOption.SO_SNDBUF, SOCKET_BYTES);
        // Asks a proxy in front not to hold lines back.
        exchange.response.type(Response.JSON_LINES).headers().set("x-accel-buffering", "no");
        output.json.writeStartObject();
        output.json.writeStringField("stream", id);
        output.results.endLine();
        lane.execute(() -> exchange.guarded(this::write));
    }

    /** Takes lines from any request. The lock keeps the steps in the order in which the gateway gets them. */
    synchronized void submit(List<Line> batch) {
        WatchRequest.Builder request = WatchRequest.newBuilder();
        for (int i = 0; i < batch.size() && lastWord == null; i++) {
            WatchLines.Step step = step(batch.get(i), request);
            if (step != null && !lines.expect(step)) {
                ended(exchange.memory.refusal());
            }
        }
        if (request.getOpsCount() > 0) {
            gateway.submit(request.build());
        }
    }

    private WatchLines.@Nullable Step step(Line line, WatchRequest.Builder request) {
        if (!(line instanceof Line.Watching watching)) {
            return new WatchLines.Failed(
                    line instanceof Line.Bad bad
                            ? bad
                            : new Line.Bad("op must be watch, unwatch or ping here; writes go to /v1/write"));
        }
        WatchOp op = watching.op();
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
                !query.hasWithin(),
                watch.getMoves() || query.hasNearest(),
                watching.changes()));
    }

    void close() {
        gateway.close();
    }

    @Override
    public void frame(ByteString frame) {
        backlogBytes.addAndGet(frame.size());
        frames.add(frame.toByteArray());
        schedule();
    }

    @Override
    public long backlogBytes() {
        return backlogBytes.get();
    }

    @Override
    public boolean hold(long bytes) {
        return exchange.memory.add(bytes);
    }

    @Override
    public void ended(String reason) {
        lastWord = reason;
        schedule();
    }

    private void schedule() {
        if (!scheduled.getAndSet(true)) {
            lane.execute(() -> exchange.guarded(this::write));
        }
    }

    private void write() throws IOException {
        scheduled.set(false);
        String reason = lastWord;
        List<Frame> parsed = new ArrayList<>();
        long bytes = 0;
        for (byte[] frame = frames.poll(); frame != null; frame = frames.poll()) {
            parsed.add(new Frame(frame));
            bytes += frame.length;
        }
        try {
            lines.write(parsed);
        } catch (Refusal refusal) {
            reason = refusal.reason;
        }
        if (reason == null) {
            output.push();
            backlogBytes.addAndGet(-bytes);
        } else {
            close();
            output.results.error(reason);
            exchange.response.closeAfterwards();
            exchange.response.end(output.rest());
        }
    }
}
