package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulation finds no races, so this gives a ledger rounds that it spreads over real threads. */
class LedgerThreadsTest {
    @Test
    void theHostsGetEveryObjectsLastReport(@TempDir Path folder) throws IOException {
        var shape = new LedgerDrill.Shape(400_000, 16, 12, 2, 3, 25, 100, 4);
        try (var drill = new LedgerDrill(shape, folder)) {
            drill.begin(25);

            assertThat(drill.countWrong()).isZero();
        }
    }
}
