package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/** Writes a log on a thread of its own, so that a full pipe or a frozen disk holds up nobody. Lines that do not fit are dropped, and counted. */
final class QueuedLog extends Handler {
    static final int MOST_LINES = 4096;

    private static final Duration LONGEST_FLUSH = Duration.ofSeconds(1);

    private final Handler target;
    private final AtomicLong dropped = new AtomicLong();
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_LINES),
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("log").build(),
            (line, full) -> dropped.incrementAndGet());

    /** @param target its filter moves here, so that what it would leave out takes no room */
    QueuedLog(Handler target) {
        this.target = target;
        setFilter(target.getFilter());
        target.setFilter(null);
        writer.prestartCoreThread(); // Later the process may be short of threads.
    }

    @Override
    public void publish(LogRecord record) {
        if (isLoggable(record)) {
            queue(() -> target.publish(record));
        }
    }

    /** A stream whose writes take their turns among the log's lines. */
    PrintStream before(PrintStream stream) {
        var queued = new OutputStream() {
            @Override
            public void write(int value) {
                queue(() -> stream.write(value));
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
                queue(() -> stream.writeBytes(copy));
            }

            @Override
            public void flush() {
                QueuedLog.this.flush();
            }
        };
        return new PrintStream(queued, false, UTF_8);
    }

    private void queue(Runnable line) {
        writer.execute(() -> {
            line.run();
            tellOfDropped();
        });
    }

    /** Waits for the lines so far, but only briefly, since a process that ends must not depend on its log. */
    @Override
    public void flush() {
        var written = new CountDownLatch(1);
        writer.execute(written::countDown);
        var unused = Uninterruptibles.awaitUninterruptibly(written, LONGEST_FLUSH);
    }

    @Override
    public void close() {
        flush();
        writer.shutdown();
    }

    private void tellOfDropped() {
        if (dropped.get() > 0 && writer.getQueue().isEmpty()) {
            var note = new LogRecord(
                    Level.WARNING,
                    dropped.getAndSet(0) + " lines are missing here, since the log's reader or disk was too slow.");
            note.setLoggerName(QueuedLog.class.getName());
            target.publish(note);
        }
    }
}
