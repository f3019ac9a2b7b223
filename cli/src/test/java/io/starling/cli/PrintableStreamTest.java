package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrintableStreamTest {
    @Test
    void noWayOfPrintingTextCommandsTheTerminal() {
        var bytes = new ByteArrayOutputStream();
        var out = new PrintableStream(new PrintStream(bytes, true, UTF_8));
        String id = "é" + (char) 0x1B + (char) 0x9B + "\r";

        out.println(id);
        out.println(List.of(id));
        out.printf("%s%n", id);
        out.append(id);

        assertThat(bytes.toString(UTF_8)).isEqualTo("x\n[x]\nx\nx".replace("x", "é\\u001b\\u009b\\u000d"));
    }
}
