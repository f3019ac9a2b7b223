package io.starling.server.api.watch;

import com.google.protobuf.ByteString;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.guard.Standstill;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Queues one stream's frames, and has them written in rounds: one at a time, and only while the reader keeps up. Any
 * thread may add.
 *
 * <p>A small round runs on the event loop, since a change of threads would cost more than the round. Mere progress is a
 * chore there, so thousands of quiet streams delay only each other.
 */
final class Rounds {
    /** A round begins only when no more than this of the last is unsent. The kernel holds enough to keep the line busy. */
    private static final int MOST_UNSENT_BYTES = 16 << 10;

    /** For the reader to take the last word. */
    private static final int PARTING_SECONDS = 5;

    /** Nothing tells when a socket has sent what it held. */
    private static final int RETRY_MS = 50;

    interface Writer {
        /** With a last word, the stream ends after these frames. */
        void write(Frames frames, @Nullable String lastWord) throws IOException;
    }

    final ReaderPace pace;

    private final Exchange exchange;
    private final Connection connection;
    private final WatchLines lines;
    private final Writer writer;
    private final Runnable run = this::run;
    private final Runnable round = this::round;
    private Frames filling = new Frames();
    private Frames taken = new Frames();
    private volatile long backlogBytes;
    private long countedBytes;
    private boolean taskDue;
    private boolean choreDue;
    private boolean retryDue;
    private boolean over;
    private @Nullable Runnable afterRound;
    private @Nullable String lastWord;
    private @Nullable String takenLastWord;

    /** Set from the start, so that nothing is written before the stream's first line. */
    private boolean writing = true;

    Rounds(Exchange exchange, WatchLines lines, Writer writer) {
        this.exchange = exchange;
        this.connection = exchange.channel;
        this.lines = lines;
        this.writer = writer;
        pace = new ReaderPace(exchange);
    }

    void start() {
        exchange.whenRoom(() -> connection.post(run));
        exchange.whenOver(this::onOver);
        onWritten();
    }

    /** Of the frames that wait or are being written. */
    long backlogBytes() {
        return Standstill.backlogBytes(exchange.response.waitingSince(), exchange.memory.nanos(), backlogBytes);
    }

    synchronized boolean isEnding() {
        return lastWord != null;
    }

    synchronized void add(ByteString frame, long deadlineNanos) {
        if (lastWord != null) {
            return;
        }
        int before = filling.bytes();
        filling.add(frame, deadlineNanos);
        int bytes = filling.bytes() - before;
        if (!recount() && backlogBytes > Exchange.LIGHT_BYTES) {
            end(exchange.memory.refusal());
        }
        backlogBytes += bytes;
        schedule();
    }

    synchronized void end(String reason) {
        if (lastWord == null) {
            lastWord = reason;
            connection.abortAfter(PARTING_SECONDS);
            schedule();
        }
    }

    /** Returns whether the arrays fit. */
    private boolean recount() {
        long more = (long) filling.capacity() + taken.capacity() - countedBytes;
        countedBytes += more;
        return more == 0 || exchange.memory.add(more);
    }

    private void schedule() {
        if (writing || taskDue) {
            return;
        }
        if (lastWord != null || filling.hasNews()) {
            taskDue = true;
            connection.post(run);
        } else if (filling.size() > 0 && !choreDue) {
            choreDue = true;
            connection.postChore(exchange.scope().space, run);
        }
    }

    /** Whether the reader is ready for a round. If not, it is asked again, since the gateway may have stopped adding. */
    private boolean isAdmitted() {
        if (pace.admitsRound()) {
            afterRound = pace.isProbeDue() ? pace::probe : null;
            return true;
        }
        if (!retryDue && connection.isActive()) {
            retryDue = true;
            var unused = connection.eventLoop().schedule(this::retry, RETRY_MS, TimeUnit.MILLISECONDS);
        }
        return false;
    }

    private void retry() {
        retryDue = false;
        connection.postChore(exchange.scope().space, run);
    }

    private void run() {
        synchronized (this) {
            taskDue = false;
            choreDue = false;
            if (writing || (filling.size() == 0 && lastWord == null)) {
                return;
            }
            if (!exchange.response.hasRoom(MOST_UNSENT_BYTES)) {
                if (lastWord == null) {
                    return;
                }
                filling = new Frames();
            } else if (lastWord == null && !isAdmitted()) {
                return;
            }
            writing = true;
            Frames empty = taken;
            taken = filling;
            filling = empty;
            takenLastWord = lastWord;
        }
        if (taken.bytes() + lines.stepBytes() + (taken.hasNews() ? lines.heldBytes() : 0) <= Exchange.LIGHT_BYTES) {
            round();
        } else {
            exchange.onWorker(Workers.Kind.RESULTS, round);
        }
    }

    private void round() {
        exchange.guarded(() -> writer.write(taken, takenLastWord));
        if (takenLastWord == null) {
            if (afterRound != null) {
                connection.post(afterRound);
            }
            onWritten();
        } else {
            dropAll();
        }
    }

    /** The stream's bytes are no longer counted, though timers and the gateway may know of it for a while yet. */
    private synchronized void onOver() {
        over = true;
        lastWord = Objects.requireNonNullElse(lastWord, "");
        if (!writing) {
            writing = true;
            dropAll();
        }
    }

    private synchronized void dropAll() {
        lines.abandon();
        filling = new Frames();
        taken = new Frames();
        recount();
    }

    private synchronized void onWritten() {
        if (over) {
            dropAll();
            return;
        }
        backlogBytes -= taken.bytes();
        taken.clear();
        recount();
        writing = false;
        schedule();
    }
}
