package io.starling.server.api.exchange;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.TimeUnit;

/**
 * Guards a request that says too little of itself to be checked where it commits, and whose late copy could undo what its caller has sent since. Such a copy has the bytes of
 * a new request. What gives it away is that its sender has given up on it, and so has closed the connection.
 */
public final class LateCopies {
    /** When a link heals, the end of the connection can come a round trip after the request. */
    private static final int WAIT_MS = 50;

    private LateCopies() {}

    /** Runs the task shortly if the caller still waits for the reply, and else refuses the request. */
    public static void ifStillAwaited(Exchange exchange, Exchange.Task task) {
        Exchange.Task refuse = () -> {
            throw refusal();
        };
        // In two halves, so that a loop that has stalled reads the socket once more before it decides.
        afterHalf(exchange, () -> afterHalf(exchange, () -> exchange.run(exchange.hasInputEnded() ? refuse : task)));
    }

    /** The same, unless the request says what its sender has seen. */
    public static void unlessSeen(long seen, Exchange exchange, Runnable task) {
        if (seen == 0) {
            ifStillAwaited(exchange, task::run);
        } else {
            task.run();
        }
    }

    private static void afterHalf(Exchange exchange, Runnable task) {
        var unused = exchange.channel.eventLoop().schedule(task, WAIT_MS / 2, TimeUnit.MILLISECONDS);
    }

    public static Refusal refusal() {
        return new Refusal(
                HttpResponseStatus.CONFLICT,
                "this may be the late copy of an earlier request, since its sender has closed the connection;"
                        + " keep that open until the reply, or give a watch or drain a Starling-Request-Id, and any other call `seen`");
    }
}
