package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.StoredObject;
import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.model.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every version opens whole what each release wrote. When this fails, mend the code: a fixture never changes. */
@Timeout(180)
class FormatsTest {
    static final String DATA = "data.zip";
    static final String BACKUP = "fleet.backup";
    static final String CONTENTS = "contents.txtpb";

    @TempDir
    Path data;

    static List<Path> releases() throws IOException {
        try (Stream<Path> folders = Files.list(Path.of("src/test/formats"))) {
            return folders.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aDataFolderOpensWholeAndGoesOn(Path release) throws Exception {
        unzip(release.resolve(DATA));
        List<StoredObject> objects = contents(release).getObjectsList();
        try (var node = new FixtureNode(data)) {
            assertThat(node.export().getObjectsList()).containsExactlyInAnyOrderElementsOf(objects);
            assertThat(node.client
                            .query(Queries.nearest(0, 0, 1000).build())
                            .join()
                            .getMembersList())
                    .extracting(Member::getId)
                    .containsExactlyInAnyOrderElementsOf(objects.stream()
                            .filter(FormatsTest::isPresent)
                            .map(StoredObject::getId)
                            .toList());
            assertThat(node.client
                            .write(Writes.update("new", 1, 0, 0).build())
                            .join()
                            .isApplied())
                    .isTrue();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aBackupIsReadWholeAndRestores(Path release) throws Exception {
        ExportPart expected = contents(release);
        var read = ExportPart.newBuilder();
        BackupFile.Summary summary = BackupFile.read(release.resolve(BACKUP), read::mergeFrom);
        assertThat(read.getObjectsList()).containsExactlyInAnyOrderElementsOf(expected.getObjectsList());
        assertThat(read.getKeysList()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected.getKeysList());

        try (var node = new FixtureNode(data)) {
            Backups.restore(node.client, release.resolve(BACKUP), summary, false, progress -> {});
            assertThat(timeless(node.export())).containsExactlyInAnyOrderElementsOf(timeless(expected));
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void marksThatMayHaveBeenDroppedAreNamedAndCanBeAdded(Path release) throws Exception {
        Path file = release.resolve(BACKUP);
        BackupFile.Summary summary = BackupFile.read(file, part -> {});
        StoredObject marked = contents(release).getObjectsList().stream()
                .filter(object -> isPresent(object) && object.getMarksCount() > 0)
                .findFirst()
                .orElseThrow();
        try (var node = new FixtureNode(data)) {
            for (int key = 0; key <= Limits.TAGS; key++) {
                node.client
                        .write(Writes.release(marked.getId(), "ride-" + key, "key-" + key))
                        .join();
            }
            assertThat(Backups.restore(node.client, file, summary, false, progress -> {}))
                    .contains("1 conflict", "--add-marks");
            assertThat(marksOf(marked, node)).isEmpty();
            Backups.restore(node.client, file, summary, true, progress -> {});
            assertThat(marksOf(marked, node)).isEqualTo(marked.getMarksList());
        }
    }

    @Test
    void addingMarksKeepsTheirHoldersAndNamesAnObjectThatHasNoRoomForThem(@TempDir Path folder) throws Exception {
        Path file = folder.resolve(BACKUP);
        try (var old = new FixtureNode(folder.resolve("old"))) {
            for (String id : List.of("busy", "full")) {
                old.client
                        .write(Writes.mark(
                                id,
                                Mark.newBuilder()
                                        .addAdd("claimed")
                                        .setHolder("a")
                                        .setKey("a")))
                        .join();
            }
            Backups.save(old.client, file, progress -> {});
        }
        List<String> names =
                IntStream.range(0, Limits.TAGS).mapToObj(i -> "ride-" + i).toList();
        try (var node = new FixtureNode(data)) {
            node.client
                    .write(Writes.mark(
                            "full", Mark.newBuilder().addAllAdd(names).setKey("1")))
                    .join();
            node.client
                    .write(Writes.mark(
                            "busy", Mark.newBuilder().addAllDrop(names).setKey("1")))
                    .join();
            node.client.write(Writes.release("busy", "more", "2")).join();

            assertThatThrownBy(() ->
                            Backups.restore(node.client, file, BackupFile.read(file, part -> {}), true, progress -> {}))
                    .hasMessageContainingAll("over 64 marks", "full")
                    .hasMessageNotContaining("busy");
            assertThat(node.export().getObjectsList())
                    .extracting(StoredObject::getMarkHoldersMap)
                    .containsExactlyInAnyOrder(Map.of("claimed", "a"), Map.of());
        }
    }

    private static List<String> marksOf(StoredObject object, FixtureNode node) throws InterruptedException {
        return node.export().getObjectsList().stream()
                .filter(stored -> stored.getId().equals(object.getId()))
                .flatMap(stored -> stored.getMarksList().stream())
                .toList();
    }

    /** What does not depend on today's date: a restore may forget what has long been gone, and dates nothing ahead. */
    private static List<StoredObject> timeless(ExportPart contents) {
        return contents.getObjectsList().stream()
                .filter(object -> isPresent(object) || object.getMarksCount() > 0)
                .map(object -> object.toBuilder().clearReported().build())
                .toList();
    }

    /** Whatever has an expiry in a fixture had expired when that was written. */
    private static boolean isPresent(StoredObject object) {
        return object.getPlaced() && object.getExpires() == 0;
    }

    private static ExportPart contents(Path release) throws IOException {
        return TextFormat.parse(Files.readString(release.resolve(CONTENTS)), ExportPart.class);
    }

    private void unzip(Path archive) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = data.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
    }
}
