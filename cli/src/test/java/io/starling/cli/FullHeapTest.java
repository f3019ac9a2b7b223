package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With the package's options, a process whose heap runs out ends with 3. */
class FullHeapTest {
    private static final int PIPE_BYTES = 1 << 16;

    @TempDir
    Path folder;

    @Test
    void aFullHeapEndsTheProcess() throws Exception {
        assertEnds(start(1), 60);
    }

    @Test
    @ExpectedToFail(value = "K161: Java prints its reason before it exits", withExceptions = AssertionError.class)
    void evenIfNobodyReadsItsOutput() throws Exception {
        assertEnds(start(PIPE_BYTES), 2);
    }

    /** Returns once the process has printed so many bytes, which stay unread. */
    private Process start(int bytes) throws IOException {
        Path source = Files.writeString(folder.resolve("Fill.java"), """
                class Fill {
                    public static void main(String[] args) {
                        System.out.write(new byte[%d], 0, %<d);
                        System.out.flush();
                        System.err.println();
                        System.err.println(new long[1 << 28].length);
                    }
                }
                """.formatted(bytes));
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@src/main/dist/jvm/common.options",
                        "-Xmx64m",
                        source.toString())
                .start();
        process.getErrorStream().read();
        return process;
    }

    private static void assertEnds(Process process, int seconds) throws InterruptedException {
        try {
            assertThat(process.waitFor(seconds, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isEqualTo(3);
        } finally {
            process.destroyForcibly();
        }
    }
}
