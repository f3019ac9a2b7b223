package io.starling.server.api.intake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FileTableTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelsTableIsGrownAheadAndAllFilesAreFreeAgain() throws IOException {
        var files = CallerFiles.ofProcess();
        int places = files.most(CallerFiles.Use.PLACE);
        assumeTrue(places >= 10_000);

        files.growTableFor(5_000);

        assertThat(Files.readAllLines(Path.of("/proc/self/status")))
                .filteredOn(line -> line.startsWith("FDSize:"))
                .singleElement()
                .matches(line -> Integer.parseInt(line.replaceAll("\\D", "")) > 5_000);
        assertThat(IntStream.range(0, places).allMatch(place -> files.take(CallerFiles.Use.PLACE)))
                .isTrue();
    }
}
