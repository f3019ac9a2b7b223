package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No limit on threads binds root, so the job throws Java's error itself. */
class ThreadShortageTest {
    @ParameterizedTest
    @CsvSource({"loop, 1, Allow it more threads", "thread, 1, Allow it more threads", "other, 0, a bug"})
    void aJobEndsEvenIfALibrarySwallowsTheError(String where, int exitCode, String words) throws Exception {
        Process job = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Job.class.getName(),
                        where)
                .redirectErrorStream(true)
                .start();

        assertThat(new String(job.getInputStream().readAllBytes(), UTF_8)).contains(words);
        assertThat(job.waitFor()).isEqualTo(exitCode);
    }

    static final class Job {
        private Job() {}

        public static void main(String[] args) throws InterruptedException {
            Main.prepareJob("forward");
            Runnable task = () -> {
                throw args[0].equals("other")
                        ? new AssertionError("a bug")
                        : new OutOfMemoryError("unable to create native thread");
            };
            if (args[0].equals("thread")) {
                var thread = new Thread(task);
                thread.start();
                thread.join();
            } else {
                var loop = new DefaultEventExecutor();
                loop.execute(task);
                loop.submit(() -> {}).await();
            }
            System.err.flush();
            System.exit(0);
        }
    }
}
