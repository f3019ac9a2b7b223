package io.starling.cli;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test the packaged program in a folder of its own, and ends what the test started. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
abstract class EndToEnd {
    Path folder;
    Program starling;

    @BeforeEach
    final void unpack(@TempDir Path scratch) {
        folder = scratch;
        starling = new Program(scratch);
    }

    @AfterEach
    final void stopProcesses() throws Exception {
        starling.stop();
    }
}
