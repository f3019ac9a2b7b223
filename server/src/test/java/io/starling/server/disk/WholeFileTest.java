package io.starling.server.disk;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries by road are answered from what was read once, and checked then. */
class WholeFileTest {
    @Test
    void whatWasReadOutlastsDamageToItsFile(@TempDir Path folder) throws IOException {
        byte[] sound = new byte[3_000_001];
        new SplittableRandom(1).nextBytes(sound);
        Path file = Files.write(folder.resolve("city.map"), sound);

        ByteBuffer read = new FileDisk(folder).readWhole("city.map");
        Files.write(file, new byte[4096], WRITE);
        assertThat(read.equals(ByteBuffer.wrap(sound))).isTrue();
    }
}
