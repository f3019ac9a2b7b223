package io.starling.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RereadTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {9, 4096, 256 << 10, 700_001})
    void readsFromAnyPlaceToTheEnd(int size) throws IOException {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        Files.write(folder.resolve("file"), content);
        ByteBuffer read = ByteBuffer.allocate(size);

        try (Disk.File file = new FileDisk(folder).reread("file")) {
            file.read(7, read);
        }

        assertThat(read.flip()).isEqualTo(ByteBuffer.wrap(content, 7, size - 7));
    }

    @Test
    void aMissingFileIsEmptyAndStaysMissing() {
        var disk = new FileDisk(folder);
        try (Disk.File file = disk.reread("file")) {
            assertThat(file.size()).isZero();
        }
        assertThat(disk.list()).isEmpty();
    }
}
