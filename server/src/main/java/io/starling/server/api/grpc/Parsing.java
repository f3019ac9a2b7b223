package io.starling.server.api.grpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.netty.util.AttributeKey;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Bounds the work that one connection's messages make in a turn of its loop, and queues the rest. A short read can stand for
 * very much: it may be compressed, or bring the last byte of each of a thousand messages. Only its loop may call.
 */
final class Parsing {
    /** The most that is parsed, checked and prepared on the event loop, which takes about a millisecond. */
    static final int SMALL_BYTES = 64 << 10;

    /** No more work than to pass it to another thread. */
    static final int TINY_BYTES = 1 << 10;

    private static final int TURN_BYTES = 4 * SMALL_BYTES;
    private static final AttributeKey<Parsing> KEY = AttributeKey.valueOf("parsing");

    private final Connection connection;
    private final Workers workers;
    private final Executor inOrder;
    private long turn;
    private long turnBytes;

    private Parsing(Connection connection, Workers workers) {
        this.connection = connection;
        this.workers = workers;
        inOrder = MoreExecutors.newSequentialExecutor(workers);
    }

    static Parsing of(Connection connection, Workers workers) {
        if (connection.attr(KEY).get() == null) {
            connection.attr(KEY).set(new Parsing(connection, workers));
        }
        return connection.attr(KEY).get();
    }

    /** Whether the loop may take this message now. */
    boolean admits(Guarded.Incoming<?> message) {
        turnBytes = turn == connection.turn() ? turnBytes : 0;
        turn = connection.turn();
        int mostBytes = turnBytes < TURN_BYTES || !connection.isPaced() ? SMALL_BYTES : TINY_BYTES;
        int bytes = message.sizeUpTo().applyAsInt(mostBytes);
        turnBytes += Math.min(bytes, mostBytes);
        return bytes <= mostBytes;
    }

    /** The bytes count as the connection's, since they stay here when their call has ended. */
    void queue(int bytes, BooleanSupplier abandoned, Runnable taking, Runnable then) {
        Holdings holdings = Holdings.of(connection);
        long heldBytes = bytes + (long) Http2Load.STREAM_BYTES;
        holdings.add(heldBytes);
        inOrder.execute(() -> {
            if (!abandoned.getAsBoolean()) {
                workers.parseAlone(taking);
            }
            holdings.add(-heldBytes);
            connection.post(then);
        });
    }
}
