package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.cli.backup.HandMadeBackup;
import io.starling.cli.remote.RestoreCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RestoredLimitsTest {
    private static final Space LIMITED = Space.newBuilder()
            .setName("default")
            .setMaxIds(1)
            .setLimitsChanged(1000)
            .build();

    @TempDir
    Path folder = Path.of("");

    @Test
    void theEarlierBackupsIdsDoNotKeepTheLaterOnesOut() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            assertThat(restore(node, backup(node, "older", LIMITED))).isZero();

            assertThat(restore(node, backup(node, "newer", LIMITED))).isZero();

            assertThat(node.export().getObjectsList())
                    .filteredOn(StoredObject::getPlaced)
                    .extracting(StoredObject::getId)
                    .containsExactly("newer");
            assertThat(node.client.spaces().list().join())
                    .extracting(Space::getMaxIds)
                    .containsExactly(1L);
        }
    }

    @Test
    void aRestoreThatFailsLiftsNoLimit() throws Exception {
        Space older = LIMITED.toBuilder().setWritesPerSecond(9000).build();
        Space newer = older.toBuilder()
                .setMaxIds(2)
                .setWritesPerSecond(8000)
                .setLimitsChanged(2000)
                .build();
        Space added = LIMITED.toBuilder().setName("rides").build();
        Space bad = Space.newBuilder().setName("with no valid name").build();
        try (var node = new FixtureNode(folder.resolve("node"))) {
            assertThat(restore(node, backup(node, "car", older))).isZero();

            assertThat(restore(node, backup(node, "car", newer, added, bad))).isOne();
            assertThat(limits(node)).containsExactly("2 ids, rate 9000", "1 ids, rate 0");

            assertThat(restore(node, backup(node, "car", newer, added))).isZero();
            assertThat(limits(node)).containsExactly("2 ids, rate 8000", "1 ids, rate 0");
        }
    }

    private static List<String> limits(FixtureNode node) {
        return node.client.spaces().list().join().stream()
                .map(space -> space.getMaxIds() + " ids, rate " + space.getWritesPerSecond())
                .toList();
    }

    private Path backup(FixtureNode node, String id, Space... spaces) throws IOException {
        long now = node.client.status().join().getSnapshot();
        var times = ExportPart.newBuilder().setCluster(7).setSnapshot(now);
        var objects = times.clone();
        objects.addObjectsBuilder().setId(id).setSeq(1).setPlaced(true).setReported(now);
        return HandMadeBackup.write(folder, times.addAllSpaces(List.of(spaces)).build(), objects.build());
    }

    /** Hand-made files look like those of 0.6.0, which do not show whether a space was made again between them. */
    private static int restore(FixtureNode node, Path file) {
        return new CommandLine(new RestoreCommand()).execute(file.toString(), "--server", node.address(), "--merge");
    }
}
