package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogLinesTest {
    private static final String LIBRARY = "io.grpc.netty.NettyServerHandler";
    private static final String OWN = "io.starling.cluster.agent.Agent";

    private final ByteArrayOutputStream log = new ByteArrayOutputStream();
    private final StreamHandler handler = new StreamHandler(log, new SimpleFormatter());

    LogLinesTest() {
        LogLines.apply(handler);
    }

    @ParameterizedTest
    @ValueSource(strings = {LIBRARY, OWN})
    void anEventIsOneLineWhateverItQuotes(String logger) {
        publish(logger, 0, "Bad\r\n\033[2J\u2028value");

        assertThat(lines())
                .singleElement()
                .asString()
                .contains("Bad\\u000d\\n\\u001b[2J\\u2028value", "IllegalArgumentException")
                .doesNotContain("\033");
    }

    @Test
    void whatCallersCanCauseIsShortAndRare() {
        for (int second = 0; second <= 61; second++) {
            publish(LIBRARY, second, "x".repeat(30_000));
            publish(OWN, second, "Serving");
        }

        assertThat(lines()).filteredOn(line -> line.contains("Serving")).hasSize(62);
        assertThat(lines()).filteredOn(line -> line.contains("xxx")).hasSize(4).allMatch(line -> line.length() < 400);
    }

    private void publish(String logger, int second, String text) {
        var record = new LogRecord(Level.WARNING, text);
        record.setLoggerName(logger);
        record.setInstant(Instant.ofEpochSecond(second));
        record.setThrown(new IllegalArgumentException(text));
        handler.publish(record);
    }

    private List<String> lines() {
        handler.flush();
        return log.toString(UTF_8).lines().toList();
    }
}
