package io.starling.server.api.watch;

import io.netty.handler.codec.http.HttpUtil;
import io.starling.model.Limits;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LateCopies;
import io.starling.server.api.exchange.LineSplitter;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.WriteDraft;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Passes a body's lines to a stream. Those of a later request wait for the opening body's. */
public final class WatchBody implements Body, Lines.Taker {
    /** The URL parameter that numbers the posts to a stream. */
    public static final String POST = "post";

    /** A chunked opening body that brings less than this in a period is being kept open, and holds nobody up. */
    private static final int TRICKLE_BYTES = 16 << 10;

    private static final int TRICKLE_MS = 500;

    private final Exchange exchange;
    private final WatchStream stream;
    private final boolean opening;
    private final long number;
    private final LineSplitter splitter;
    private final List<Line> lines = new ArrayList<>();
    private long count;
    private long recentBytes;

    /** Whether a line may have been a late copy, and whether the body waits to learn if its caller is still there. */
    private boolean suspected;

    private boolean waiting;
    private boolean ended;

    private WatchBody(Exchange exchange, WatchStream stream, boolean opening) {
        this.exchange = exchange;
        this.stream = stream;
        this.opening = opening;
        number = UrlParameters.whole(exchange.request, POST);
        splitter = new LineSplitter(Limits.MESSAGE_BYTES, exchange.memory, exchange.workers, this);
    }

    public static WatchBody opening(Exchange exchange, WatchStream stream) {
        var body = new WatchBody(exchange, stream, true);
        if (WebSocket.isAskedFor(exchange.request) || !HttpUtil.isContentLengthSet(exchange.request)) {
            body.awaitTrickle();
        }
        return body;
    }

    /** Its reply counts the lines, once the stream has them all. */
    public static WatchBody later(Exchange exchange, WatchStream stream) {
        stream.hasLaterRequests = true;
        if (!stream.opened.isDone()) {
            var unused = stream.opened.thenRun(() -> exchange.run(() -> {}));
        }
        return new WatchBody(exchange, stream, false);
    }

    @Override
    public boolean hungry() {
        return !waiting && stream.isStarted() && (opening || stream.opened.isDone());
    }

    @Override
    public void chunk(byte[] bytes) {
        recentBytes += bytes.length;
        boolean endsLine = ByteBuilder.lineEnd(bytes, 0, bytes.length) < bytes.length;
        submit(endsLine ? splitter.begunBytes() + bytes.length : 0, () -> splitter.chunk(bytes));
    }

    @Override
    public long begunBytes() {
        return stream.hasLargeInput && stream.hasLaterRequests ? Exchange.LIGHT_BYTES + 1 : splitter.begunBytes();
    }

    @Override
    public long begunNanos() {
        return splitter.begunNanos();
    }

    @Override
    public void take(WriteDraft write) {
        lines.add(new Line.Bad("op must be watch, unwatch or ping here; writes go to /v1/write"));
    }

    @Override
    public void take(Line line) {
        lines.add(line);
    }

    @Override
    public void end() throws IOException {
        submit(splitter.begunBytes(), splitter::endLine);
        if (opening) {
            stream.opened.complete(null);
            return;
        }
        ended = true;
        answerIfDone();
    }

    private void answerIfDone() throws IOException {
        if (ended && !waiting) {
            exchange.answer(output -> output.results().linesTaken(count));
        }
    }

    private void submit(int bytes, Runnable splitting) {
        if (!exchange.channel.eventLoop().inEventLoop()) {
            stream.hasLargeInput = true;
        }
        exchange.parse(bytes, () -> {
            splitting.run();
            if (!lines.isEmpty()) {
                passOn();
                count += lines.size();
                lines.clear();
            }
        });
    }

    /** Pings undo nothing, and are so many that they would crowd out the posts that do. */
    private void passOn() {
        String requestId = Repeats.idOf(exchange.request);
        if (opening || lines.stream().allMatch(WatchBody::isPing)) {
            stream.submit(lines);
        } else if (number != 0) {
            stream.series.pass(number, count, lines, stream::submit);
        } else if (!requestId.isEmpty()) {
            stream.post(requestId).pass(count, lines, stream::submit);
        } else if (noteRepeats() && !suspected) {
            submitIfStillAwaited(List.copyOf(lines));
        } else {
            stream.submit(lines);
        }
    }

    private boolean noteRepeats() {
        boolean any = false;
        for (Line line : lines) {
            any |= line instanceof Line.Watching watching && !isPing(line) && stream.repeats(watching.op());
        }
        return any;
    }

    private void submitIfStillAwaited(List<Line> held) {
        if (StreamOwners.hasUncheckedCaller(exchange)) {
            throw LateCopies.refusal();
        }
        suspected = true;
        waiting = true;
        LateCopies.ifStillAwaited(exchange, () -> {
            waiting = false;
            stream.submit(held);
            answerIfDone();
        });
    }

    private static boolean isPing(Line line) {
        return line instanceof Line.Watching watching && watching.op().hasPing();
    }

    private void awaitTrickle() {
        recentBytes = 0;
        Exchange.Task check = () -> {
            if (stream.isStarted() && recentBytes < TRICKLE_BYTES && !exchange.hasUnreadBody()) {
                stream.opened.complete(null);
            } else if (!stream.opened.isDone()) {
                awaitTrickle();
            }
        };
        var unused =
                exchange.channel.eventLoop().schedule(() -> exchange.run(check), TRICKLE_MS, TimeUnit.MILLISECONDS);
    }
}
