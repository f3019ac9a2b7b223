package io.starling.server.api.watch;

import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.intake.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Queues one stream's frames, and has them written in rounds: one at a time, and only while the reader keeps up. Any
 * thread may add.
 *
 * <p>A small round runs on the event loop, since a change of threads would cost more than the round. Mere progress is a
 * chore there, so thousands of quiet streams delay only each other.
 */
final class Rounds {
    /** The most bytes of frames and of held results with which a round is small. */
    private static final int SMALL_BYTES = 64 << 10;

    /** About what a waiting frame costs beyond its bytes. */
    private static final int FRAME_BYTES = 32;

    interface Writer {
        /** With a last word, the stream ends after these frames. */
        void write(List<byte[]> frames, @Nullable String lastWord) throws IOException;
    }

    private final Exchange exchange;
    private final Connection connection;
    private final LongSupplier heldBytes;
    private final Writer writer;
    private final Runnable run = this::run;
    private final List<byte[]> frames = new ArrayList<>(2);
    private volatile long backlogBytes;
    private boolean endsInProgress;
    private boolean taskDue;
    private boolean choreDue;
    private @Nullable String lastWord;

    /** Set from the start, so that nothing is written before the stream's first line. */
    private boolean writing = true;

    /** @param heldBytes the most that a round may repeat of earlier frames */
    Rounds(Exchange exchange, LongSupplier heldBytes, Writer writer) {
        this.exchange = exchange;
        this.connection = exchange.channel;
        this.heldBytes = heldBytes;
        this.writer = writer;
    }

    void start() {
        exchange.whenRoom(() -> connection.post(run));
        onWritten(0);
    }

    /** Of the frames that wait or are being written. */
    long backlogBytes() {
        return backlogBytes;
    }

    synchronized boolean isEnding() {
        return lastWord != null;
    }

    synchronized void add(byte[] frame) {
        if (lastWord != null) {
            return;
        }
        boolean onlyProgress = Frame.isOnlyProgress(frame);
        long bytes = cost(frame);
        if (onlyProgress && endsInProgress) {
            bytes -= cost(frames.remove(frames.size() - 1));
        }
        frames.add(frame);
        endsInProgress = onlyProgress;
        if (!exchange.memory.add(bytes) && backlogBytes > SMALL_BYTES) {
            lastWord = exchange.memory.refusal();
        }
        backlogBytes += bytes;
        schedule();
    }

    synchronized void end(String reason) {
        lastWord = reason;
        schedule();
    }

    private void schedule() {
        if (writing || taskDue) {
            return;
        }
        if (lastWord != null || frames.size() > (endsInProgress ? 1 : 0)) {
            taskDue = true;
            connection.post(run);
        } else if (endsInProgress && !choreDue) {
            choreDue = true;
            connection.postChore(run);
        }
    }

    private void run() {
        List<byte[]> taken;
        String reason;
        long bytes;
        synchronized (this) {
            taskDue = false;
            choreDue = false;
            if (writing || (frames.isEmpty() && lastWord == null) || !exchange.response.hasRoom()) {
                return;
            }
            writing = true;
            taken = List.copyOf(frames);
            frames.clear();
            endsInProgress = false;
            reason = lastWord;
            bytes = backlogBytes;
        }
        Runnable round = () -> {
            exchange.guarded(() -> writer.write(taken, reason));
            if (reason == null) {
                onWritten(bytes);
            }
        };
        boolean onlyProgress = taken.size() == 1 && Frame.isOnlyProgress(taken.get(0));
        if (bytes + (onlyProgress ? 0 : heldBytes.getAsLong()) <= SMALL_BYTES) {
            round.run();
        } else {
            exchange.workers.execute(round);
        }
    }

    private synchronized void onWritten(long bytes) {
        exchange.memory.give(bytes);
        backlogBytes -= bytes;
        writing = false;
        schedule();
    }

    private static long cost(byte[] frame) {
        return (long) frame.length + FRAME_BYTES;
    }
}
