package io.starling.cli;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.starling.model.Printable;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Map;
import java.util.logging.Filter;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.stream.Stream;

/** Makes one line of each event, whatever a caller has put into it, and lets few through of those that callers can cause. */
final class LogLines extends Formatter implements Filter {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

    private static final Duration PERIOD = Duration.ofMinutes(1);
    private static final int LINES_PER_PERIOD = 3;
    private static final int LIBRARY_CHARS = 300;

    private record Said(Instant since, int lines) {}

    private final Map<String, Said> byLogger = new HashMap<>();

    private LogLines() {}

    static void apply(Handler handler) {
        var lines = new LogLines();
        handler.setFormatter(lines);
        handler.setFilter(lines);
    }

    @Override
    public synchronized boolean isLoggable(LogRecord record) {
        String logger = String.valueOf(record.getLoggerName());
        if (!isOfNetworkLibrary(logger)
                && Stream.of("io.starling.server.api.exchange.", "io.starling.server.api.http.")
                        .noneMatch(logger::startsWith)) {
            return true;
        }
        Said said = byLogger.get(logger);
        if (said == null
                || Duration.between(said.since, record.getInstant()).abs().compareTo(PERIOD) > 0) {
            said = new Said(record.getInstant(), 0);
        }
        byLogger.put(logger, new Said(said.since, Math.min(LINES_PER_PERIOD, said.lines + 1)));
        return said.lines < LINES_PER_PERIOD;
    }

    @Override
    public String format(LogRecord record) {
        String logger = String.valueOf(record.getLoggerName());
        String text = String.valueOf(formatMessage(record));
        Throwable thrown = record.getThrown();
        if (isOfNetworkLibrary(logger)) {
            text = Ascii.truncate(thrown == null ? text : text + ": " + thrown, LIBRARY_CHARS, "...");
        } else if (thrown != null) {
            text += "\n" + Throwables.getStackTraceAsString(thrown).strip();
        }
        return TIME.format(record.getInstant()) + " " + record.getLevel() + " "
                + logger.substring(logger.lastIndexOf('.') + 1) + ": " + escaped(text) + System.lineSeparator();
    }

    private static boolean isOfNetworkLibrary(String logger) {
        return logger.startsWith("io.grpc.") || logger.startsWith("io.netty.");
    }

    private static String escaped(String text) {
        return Printable.text(text.replace("\n", "\\n").replace('\t', ' '));
    }
}
