package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedWritesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 300_000, Integer.MAX_VALUE})
    void writesComeByTheirVersionsAndTiesInTheirOrderHoweverFewFitInMemory(int runBytes) throws IOException {
        var random = new Random(1);
        List<Write> writes = new ArrayList<>();
        for (int each = 0; each < 5000; each++) {
            writes.add(Write.newBuilder()
                    .setId("car-" + each)
                    .setEpoch(random.nextInt(3))
                    .setSeq(random.nextInt(100))
                    .build());
        }
        List<Write> given = new ArrayList<>();

        try (var sorted = new SortedWrites(folder, runBytes)) {
            writes.forEach(sorted::add);
            sorted.inOrder().forEachRemaining(given::add);
        }

        writes.sort(Comparator.comparingLong(write -> write.getEpoch() * 100 + write.getSeq()));
        assertThat(given).isEqualTo(writes);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFolderThatTakesNoFileIsNamed() {
        assertThatThrownBy(() -> new SortedWrites(folder.resolve("missing"), 1))
                .hasMessageContainingAll("missing", "java.io.tmpdir");
    }
}
