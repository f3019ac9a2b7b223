package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The recorder and its check against a real node. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class VerifyIT {
    @Test
    void aHealthyNodeKeepsThePromisesAndItsRecordGivesTheSameVerdict(@TempDir Path folder) throws Exception {
        var starling = new Program(folder);
        try {
            starling.run("up --nodes 1 --dir cluster --port " + starling.port);
            String live = starling.run("verify --seconds 6 --record history --server 127.0.0.1:" + starling.port);
            assertThat(live).contains("PASSED", "writes applied", "standing results", "one-shot answers");
            assertThat(live).contains(starling.run("verify --check history").strip());
        } finally {
            starling.stop();
        }
    }
}
