package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With the package's launcher, a node whose heap runs out ends with 3. */
class FullHeapTest {
    private static final int PIPE_BYTES = 1 << 16;

    @TempDir
    Path folder;

    @ParameterizedTest(name = "after a log of {0} bytes")
    @ValueSource(ints = {1, PIPE_BYTES})
    void aFullHeapEndsTheProcessEvenIfNobodyReadsItsOutput(int logBytes) throws Exception {
        var launcher = new ProcessBuilder("sh", "src/main/dist/bin/starling", "node").redirectErrorStream(true);
        launcher.environment().put("JAVA_HOME", javaThatFillsItsHeap(logBytes).toString());
        Process process = launcher.start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isEqualTo(3);
        } finally {
            process.destroyForcibly();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"node", "ingest", "forward"})
    @EnabledOnOs(OS.LINUX)
    void thatTakesNoTemporaryFile(String command) throws Exception {
        Process process = withoutTemporaryFiles(command).start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isEqualTo(3);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @ExpectedToFail(
            value = "K161: no other program of a plain system unblocks a pipe",
            withExceptions = AssertionError.class)
    void norDoesItWithoutGnuDd() throws Exception {
        ProcessBuilder launcher = withoutTemporaryFiles("node");
        Files.createSymbolicLink(folder.resolve("bin/dd"), Path.of("/bin/false"));
        launcher.environment().put("PATH", folder.resolve("bin") + ":" + System.getenv("PATH"));
        Process process = launcher.start();
        try {
            assertThat(process.waitFor(10, TimeUnit.SECONDS)).isTrue();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Any other process would be killed with process 1 of a container, before it had passed the reason on. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void javaItselfWritesToThePipeThatTheNodeWasGiven() throws Exception {
        Path java = Files.createDirectory(folder.resolve("bin")).resolve("java");
        Files.writeString(java, """
                #!/bin/sh
                case $* in *-jar*) exec readlink /proc/self/fd/1 /proc/self/fd/2 ;; esac
                exec '%s/bin/java' "$@"
                """.formatted(System.getProperty("java.home")));
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        var launcher = new ProcessBuilder("sh", "src/main/dist/bin/starling", "node").redirectErrorStream(true);
        launcher.environment().put("JAVA_HOME", folder.toString());

        try (var output = launcher.start().inputReader()) {
            assertThat(output.readLine()).startsWith("pipe:").isEqualTo(output.readLine());
        }
    }

    @Test
    void tooFewFilesAreNamedBeforeJavaMissesAClass() throws Exception {
        Process process = new ProcessBuilder("sh", "-c", "ulimit -n 100; exec sh src/main/dist/bin/starling node")
                .redirectErrorStream(true)
                .start();

        try (var output = process.inputReader()) {
            assertThat(output.readLine()).contains("only 100 files");
        }
        assertThat(process.waitFor()).isEqualTo(1);
    }

    private ProcessBuilder withoutTemporaryFiles(String command) throws IOException {
        var launcher = new ProcessBuilder("sh", "src/main/dist/bin/starling", command).redirectErrorStream(true);
        launcher.environment().put("JAVA_HOME", javaThatFillsItsHeap(PIPE_BYTES).toString());
        launcher.environment().put("TMPDIR", folder.resolve("missing").toString());
        return launcher;
    }

    /** It runs a program of its own in place of the package's. */
    private Path javaThatFillsItsHeap(int logBytes) throws IOException {
        Path source = Files.writeString(folder.resolve("Fill.java"), """
                class Fill {
                    public static void main(String[] args) {
                        System.err.write(new byte[%d], 0, %<d);
                        System.err.println(new long[1 << 28].length);
                    }
                }
                """.formatted(logBytes));
        Path java =
                Files.writeString(Files.createDirectory(folder.resolve("bin")).resolve("java"), """
                #!/bin/sh
                case $* in *-jar*) set -- "$1" -Xmx64m '%s' ;; esac
                exec '%s/bin/java' "$@"
                """.formatted(
                                source, System.getProperty("java.home")));
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        return folder;
    }
}
