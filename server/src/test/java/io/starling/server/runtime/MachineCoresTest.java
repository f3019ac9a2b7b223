package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineCoresTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "0-31, 32", "'0-3,8,10-11', 7", "none, 0"})
    void countsThoseThatAreOnline(String online, int cores, @TempDir Path sys) throws IOException {
        assertThat(MachineCores.read(sys)).isZero();
        Files.writeString(
                Files.createDirectories(sys.resolve("devices/system/cpu")).resolve("online"), online + "\n");

        assertThat(MachineCores.read(sys)).isEqualTo(cores);
    }
}
