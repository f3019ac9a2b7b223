package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedLogTest {
    private final CountDownLatch reading = new CountDownLatch(1);
    private final BlockingQueue<String> written = new LinkedBlockingQueue<>();
    private final QueuedLog log = new QueuedLog(new StreamHandler() {
        @Override
        public synchronized void publish(LogRecord record) {
            written.add(record.getMessage());
            Uninterruptibles.awaitUninterruptibly(reading);
        }
    });

    @Test
    void standardErrorWaitsInTheSameQueue() throws InterruptedException {
        var err = log.before(new PrintStream(OutputStream.nullOutputStream()) {
            @Override
            public void writeBytes(byte[] bytes) {
                written.add(new String(bytes, UTF_8).strip());
            }
        });
        log.publish(new LogRecord(Level.INFO, "first"));
        assertThat(written.take()).isEqualTo("first");

        err.println("zwölf");
        assertThat(written).isEmpty();
        reading.countDown();

        assertThat(written.take()).isEqualTo("zwölf");
    }

    @Test
    void aStalledReaderHoldsUpNeitherALineNorTheEndAndLearnsWhatItMissed() throws InterruptedException {
        log.publish(new LogRecord(Level.INFO, "first"));
        assertThat(written.take()).isEqualTo("first");
        log.flush();

        for (int line = 1; line < QueuedLog.MOST_LINES + 7; line++) {
            log.publish(new LogRecord(Level.INFO, "line " + line));
        }
        reading.countDown();

        for (int line = 1; line < QueuedLog.MOST_LINES; line++) {
            assertThat(written.take()).isEqualTo("line " + line);
        }
        assertThat(written.take()).startsWith("7 lines are missing");
    }
}
