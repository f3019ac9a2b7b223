package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import io.starling.cli.backup.Restore;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.cli.backup.SavedSpace;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.model.Limits;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every version opens whole what each release wrote. When this fails, mend the code: a fixture never changes. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT) // Each test mostly waits for a node of its own.
class FormatsTest {
    static final String DATA = "data.zip";
    static final String BACKUP = "fleet.backup";
    static final String CONTENTS = "contents.txtpb";
    static final String FACTS = "facts.txt";

    /** Their exports told nothing of what has ended, of ties, or of where an object came from. */
    private static final Pattern BEFORE_0_7 = Pattern.compile("0\\.[1-6]\\..*|format-[2-4]");

    @TempDir
    Path data;

    static List<Path> releases() throws IOException {
        try (Stream<Path> folders = Files.list(Path.of("src/test/formats"))) {
            return folders.sorted().toList();
        }
    }

    static List<Path> releasesWithFacts() throws IOException {
        return releases().stream()
                .filter(release -> Files.exists(release.resolve(FACTS)))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("releasesWithFacts")
    void aDataFolderKeepsItsSpacesFencesEventsSourcesAndMaps(Path release) throws Exception {
        try (var node = open(release)) {
            assertThat(Facts.of(node.client, node::connect, asExportedBy(release)))
                    .containsExactlyElementsOf(Files.readAllLines(release.resolve(FACTS)));
        }
    }

    @ParameterizedTest
    @MethodSource("releasesWithFacts")
    void aBackupRestoresItsSpacesFencesAndVisits(Path release) throws Exception {
        Path file = release.resolve(BACKUP);
        try (var node = new FixtureNode(data)) {
            for (SavedSpace saved : SavedSpace.allIn(file).values()) {
                node.client.spaces().put(saved.space).join();
                try (var client = node.connect(saved.space.getName())) {
                    Restore.run(client, saved, BackupFile.read(file, part -> {}), Set.of(), progress -> {});
                }
            }
            assertThat(Facts.inBackups(Facts.of(node.client, node::connect, asRestoredFrom(release))))
                    .isNotEmpty()
                    .containsExactlyElementsOf(Facts.inBackups(Files.readAllLines(release.resolve(FACTS))));
        }
    }

    @ParameterizedTest
    @MethodSource("releasesWithFacts")
    void aBackupNamesItsMaps(Path release) throws IOException {
        List<String> named = new ArrayList<>();
        SavedSpace.allIn(release.resolve(BACKUP))
                .forEach((space, saved) -> saved.maps.forEach(map -> named.add(Facts.of(space, map))));
        assertThat(named)
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(release.resolve(FACTS)).stream()
                        .filter(line -> line.startsWith("map "))
                        .toList());
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aDataFolderOpensWholeAndGoesOn(Path release) throws Exception {
        List<StoredObject> objects = contents(release).getObjectsList();
        try (var node = open(release)) {
            assertThat(node.export().getObjectsList())
                    .map(asExportedBy(release))
                    .containsExactlyInAnyOrderElementsOf(objects);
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
        BackupFile.read(release.resolve(BACKUP), part -> {
            if (part.getSpace().isEmpty()) {
                read.mergeFrom(part);
            }
        });
        assertThat(read.getObjectsList()).containsExactlyInAnyOrderElementsOf(expected.getObjectsList());
        assertThat(read.getKeysList()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected.getKeysList());

        try (var node = new FixtureNode(data)) {
            assertThat(restore(node, release.resolve(BACKUP))).isEmpty();
            assertThat(timeless(node.export()))
                    .map(asRestoredFrom(release))
                    .containsExactlyInAnyOrderElementsOf(timeless(expected));
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void marksThatMayHaveBeenDroppedAreNamedAndCanBeAdded(Path release) throws Exception {
        Path file = release.resolve(BACKUP);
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
            assertThat(restore(node, file)).containsExactly(new LeftOut(Cause.MARKS_IN_DOUBT, marked.getId()));
            assertThat(marksOf(marked, node)).isEmpty();
            assertThat(restore(node, file, Cause.MARKS_IN_DOUBT)).isEmpty();
            assertThat(marksOf(marked, node)).isEqualTo(marked.getMarksList());
        }
    }

    @Test
    void addingMarksKeepsTheirHoldersAndNamesAnObjectThatHasNoRoomForThem(@TempDir Path folder) throws Exception {
        Path file = folder.resolve(BACKUP);
        try (var old = new FixtureNode(folder.resolve("old"))) {
            for (String id : List.of("busy", "full")) {
                old.client.write(Writes.update(id, 1, 1, 2).build()).join();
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

            assertThat(restore(node, file, Cause.MARKS_IN_DOUBT))
                    .containsExactly(new LeftOut(Cause.TOO_MANY_MARKS, "full"));
            assertThat(node.export().getObjectsList())
                    .extracting(StoredObject::getMarkHoldersMap)
                    .containsExactlyInAnyOrder(Map.of("claimed", "a"), Map.of());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"src/test/formats/0.3.0", "src/test/formats/0.5.0"})
    void aBackupGivesItsTagsToObjectsThatHaveReportedSince(Path release) throws Exception {
        List<StoredObject> tagged = contents(release).getObjectsList().stream()
                .filter(object -> object.getTagsCount() > 0)
                .toList();
        assertThat(tagged).isNotEmpty();
        try (var node = new FixtureNode(data)) {
            for (StoredObject object : tagged) {
                node.client
                        .write(Writes.update(object.getId(), 1, 0, 0)
                                .setEpoch(object.getEpoch() + 1)
                                .build())
                        .join();
            }

            assertThat(restore(node, release.resolve(BACKUP))).isEmpty();

            assertThat(node.export().getObjectsList())
                    .extracting(FormatsTest::idAndTags)
                    .containsAll(tagged.stream().map(FormatsTest::idAndTags).toList());
        }
    }

    /** From format 7 on, a folder that has been moved needs its cluster's id. */
    private FixtureNode open(Path release) throws IOException {
        FixtureNode.unzip(release.resolve(DATA), data);
        boolean needsId = !Files.readString(data.resolve("identity")).matches("(?s)format=[1-6]\n.*");
        return new FixtureNode(data, needsId ? contents(release).getCluster() : 0);
    }

    private static String idAndTags(StoredObject object) {
        return object.getId() + " " + object.getTagsList();
    }

    private static List<LeftOut> restore(FixtureNode node, Path file, Cause... overruled) throws IOException {
        return Restore.run(
                        node.client,
                        SavedSpace.allIn(file).get(SpaceRules.DEFAULT),
                        BackupFile.read(file, part -> {}),
                        Set.of(overruled),
                        progress -> {})
                .leftOut();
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
                .filter(FormatsTest::isLasting)
                .map(object -> object.toBuilder().clearReported().build())
                .toList();
    }

    private static UnaryOperator<StoredObject> asExportedBy(Path release) {
        return BEFORE_0_7.matcher(release.getFileName().toString()).matches()
                ? FormatsTest::withoutLaterFields
                : object -> object;
    }

    /** A restored object names its backup. */
    private static UnaryOperator<StoredObject> asRestoredFrom(Path release) {
        return object ->
                asExportedBy(release).apply(object.toBuilder().clearSources().build());
    }

    private static StoredObject withoutLaterFields(StoredObject object) {
        var earlier = object.toBuilder();
        earlier.getVisitsBuilderList().forEach(StoredVisit.Builder::clearShard);
        return earlier.clearEndedMarks()
                .clearEndedFields()
                .clearLastRemoval()
                .clearTies()
                .clearSources()
                .build();
    }

    static boolean isLasting(StoredObject object) {
        return isPresent(object) || object.getMarksCount() > 0;
    }

    /** Any object with an expiry in a fixture had expired when that was written. */
    private static boolean isPresent(StoredObject object) {
        return object.getPlaced() && object.getExpires() == 0;
    }

    private static ExportPart contents(Path release) throws IOException {
        return TextFormat.parse(Files.readString(release.resolve(CONTENTS)), ExportPart.class);
    }
}
