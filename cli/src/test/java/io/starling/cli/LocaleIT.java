package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument stays the text that it is, under any locale. */
class LocaleIT {
    @ParameterizedTest
    @ValueSource(strings = {"", "LC_ALL=C", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8"})
    void utf8IsReadWithoutALocale(String locale) throws Exception {
        assertThat(complaintOf(locale, "T\\303\\234-AB")).contains("'TÜ-AB'").doesNotContain("is no text");
    }

    @Test
    void otherBytesAreAnError() throws Exception {
        assertThat(complaintOf("", "T\\334-AB")).contains("is no text", "LC_ALL");
    }

    /** The shell makes the argument's bytes, since this JVM would encode them by its own locale. */
    private static String complaintOf(String locale, String escaped) throws Exception {
        String command = "env -i PATH=\"$PATH\" JAVA_HOME=\"$1\" %s \"$0/bin/starling\" \"$(printf '%s')\"";
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        command.formatted(locale, escaped),
                        System.getProperty("starling.home"),
                        System.getProperty("java.home"))
                .redirectErrorStream(true)
                .start();
        String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(said).isEqualTo(2);
        return said;
    }
}
