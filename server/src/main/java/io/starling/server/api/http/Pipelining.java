package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.starling.model.BadInput;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.intake.Connection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live writes that were pipelined behind traffic for which their space does not wait. They could have lain unread for any
 * time while results were fresh, so they are invalid. That is so however short the wait was, or a sender would learn of it only under
 * load. Only the connection's loop may call.
 */
final class Pipelining {
    private final Connection connection;
    private final LiveWriters writers;
    private final int mostShortBytes;

    /** The last request, for as long as the next may be pipelined behind it. */
    private @Nullable HttpRequest last;

    /** What had arrived when that was read to its end, and so before its reply could. */
    private long arrivedBytes = Long.MAX_VALUE;

    private long bytesBeforeHead;
    private boolean isLastPipelined;

    // Which spaces wait behind all the requests that were pipelined before it: every one, or else this one, if any.
    private boolean allWait = true;
    private Optional<String> waiting = Optional.empty();

    /** @param mostShortBytes a body up to this length is read at once */
    Pipelining(Connection connection, LiveWriters writers, int mostShortBytes) {
        this.connection = connection;
        this.writers = writers;
        this.mostShortBytes = mostShortBytes;
    }

    /** Stands in for what would serve such a write. */
    static Exchange.Task refusal() {
        return () -> {
            throw new BadInput(
                    "a live write may not be pipelined behind a load, a chunked or long body, writes to another"
                            + " space, or a request whose token may not write there; await that reply, or give live writes a"
                            + " connection of their own");
        };
    }

    /** Takes each head as it is read, and returns whether it is that of such a write. */
    boolean isHidden(HttpRequest request, boolean isBehindUnanswered) {
        HttpRequest before = last;
        boolean pipelined = isBehindUnanswered || connection.bytesBeforeLastRead() < arrivedBytes;
        last = request;
        arrivedBytes = Long.MAX_VALUE;
        bytesBeforeHead = connection.bytesBeforeLastRead();
        isLastPipelined = before != null && pipelined;
        if (before == null || !pipelined) {
            allWait = true;
            return false;
        }
        passBy(before);
        Optional<String> space = allWait ? Optional.empty() : writers.spaceOf(request, connection);
        return space.isPresent() && !space.equals(waiting);
    }

    /** Call it before the request's end is handed on. */
    void onRequestEnd(boolean isAnswered) {
        // A refusal can come before the end of its request, and a retry right behind that end.
        boolean mayHaveReply = isAnswered && !isLastPipelined && bytesBeforeHead < connection.bytesBeforeLastRead();
        arrivedBytes = mayHaveReply ? 0 : connection.bytesKnownToHaveArrived();
    }

    /** All that was read has been handed on, and no request is open. */
    void onIdle() {
        if (connection.readBytes() >= arrivedBytes) {
            last = null; // A head can be large.
        }
    }

    private void passBy(HttpRequest request) {
        Optional<String> space = writers.spaceOf(request, connection);
        if (space.isEmpty() && !request.uri().startsWith(WriteBody.PATH) && !hasUncountedBody(request)) {
            space = writers.spaceOfCaller(request, connection);
            if (space.isPresent() && writers.reachesAllSpaces(request, connection)) {
                return;
            }
        }
        waiting = allWait || space.equals(waiting) ? space : Optional.empty();
        allWait = false;
    }

    private boolean hasUncountedBody(HttpRequest request) {
        return request.decoderResult().isFailure()
                || HttpUtil.isTransferEncodingChunked(request)
                || (HttpUtil.getContentLength(request, 0L) > mostShortBytes && !connection.isBare());
    }
}
