package io.starling.server.transport;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs trouble with connections. Callers retry many times a second, so each line appears once a minute at most. */
final class Complaints {
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int LINES_PER_PERIOD = 100;

    private final Set<String> said = new HashSet<>();
    private long periodStartNanos = System.nanoTime();

    void log(String line) {
        if (isNew(line)) {
            LOG.warn(line);
        }
    }

    private synchronized boolean isNew(String line) {
        if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
            periodStartNanos = System.nanoTime();
            said.clear();
        }
        return said.size() < LINES_PER_PERIOD && said.add(line);
    }
}
