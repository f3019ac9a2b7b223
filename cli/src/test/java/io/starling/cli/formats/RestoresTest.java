package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import io.starling.cli.backup.HandMadeBackup;
import io.starling.cli.backup.Restore;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.cli.backup.RestoredLimits;
import io.starling.cli.backup.SavedSpace;
import io.starling.cli.remote.RestoreCommand;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.model.FenceRules;
import io.starling.model.GravePairs;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Backups of real nodes, restored as by the command. */
class RestoresTest {
    private static final Fence TOLL = Fence.newBuilder()
            .setName("toll")
            .setVersion(1)
            .setChannel("billing")
            .setCircle(Queries.circle(10, 50, 50).getCircle())
            .build();
    private static final Space COURIERS = Space.newBuilder().setName("couriers").build();

    @TempDir
    Path folder = Path.of("");

    @Test
    void deletedFencesLiftedLimitsAndBansStayEndedInAnyOrder() throws Exception {
        Path older = folder.resolve("older");
        Path newer = folder.resolve("newer");
        try (var first = new FixtureNode(folder.resolve("first"))) {
            first.client.fences().put(TOLL).join();
            first.client.spaces().put(COURIERS.toBuilder().setMaxIds(9).build()).join();
            first.client
                    .write(Writes.mark("car", Mark.newBuilder().addAdd("banned").setKey("1")))
                    .join();
            Backups.save(first.client, older, progress -> {});
            first.client.fences().delete(TOLL.getName(), 2).join();
            first.client.spaces().put(COURIERS).join();
            first.client
                    .write(Writes.mark(
                            "car", Mark.newBuilder().addDrop("banned").setKey("2")))
                    .join();
            Backups.save(first.client, newer, progress -> {});

            assertThat(restore(first, older)).isEmpty();
            assertAllHasEnded(first);
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            second.client.spaces().put(COURIERS).join();
            assertThat(restore(second, older)).isEmpty();
            assertThat(second.client.spaces().list().join()).anyMatch(Space::hasMaxIds);
            for (Path file : List.of(newer, older)) {
                assertThat(restore(second, file)).isEmpty();
                assertAllHasEnded(second);
            }
            assertThat(second.export().getOrigins(0).getAncestors(0).getSnapshot())
                    .isEqualTo(BackupFile.read(newer, part -> {}).snapshot());
        }
    }

    @Test
    void aRestoredDeletionKeepsOutAnOlderBackupsFenceButEndsNoLiveOne() throws Exception {
        Path older = folder.resolve("older");
        Path newer = folder.resolve("newer");
        Fence stadium = TOLL.toBuilder().setName("stadium").build();
        try (var first = new FixtureNode(folder.resolve("first"))) {
            first.client.fences().put(TOLL).join();
            Backups.save(first.client, older, progress -> {});
            first.client.fences().put(stadium).join();
            first.client.fences().delete(stadium.getName(), 2).join();
            first.client.fences().delete(TOLL.getName(), 2).join();
            Backups.save(first.client, newer, progress -> {});
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            second.client.fences().put(stadium).join();

            assertThat(restore(second, newer)).extracting(LeftOut::id).containsExactly("stadium");
            assertThat(restore(second, older)).isEmpty();
            assertThat(second.client.fences().list("").join())
                    .extracting(Fence::getName)
                    .containsExactly("stadium");
        }
    }

    @Test
    void aBackupsFenceReplacesNoLaterOne() throws Exception {
        Path file = folder.resolve("backup");
        try (var first = new FixtureNode(folder.resolve("first"))) {
            first.client.fences().put(TOLL.toBuilder().setVersion(2).build()).join();
            Backups.save(first.client, file, progress -> {});
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            second.client
                    .fences()
                    .put(TOLL.toBuilder().setChannel("later").build())
                    .join();
            assertThat(restore(second, file)).containsExactly(new LeftOut(Cause.OTHER_FENCE, TOLL.getName()));

            assertThat(second.client.fences().list("").join())
                    .extracting(Fence::getChannel)
                    .containsExactly("later");
        }
    }

    @Test
    void aFenceThatIsPutDuringARestoreStays() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            List<LeftOut> leftOut = restoreBesideAPut(node, tollsDeletion());

            assertThat(node.client.fences().get(TOLL.getName()).join()).contains(TOLL);
            assertThat(leftOut).containsExactly(new LeftOut(Cause.LIVE_FENCE, TOLL.getName()));
        }
    }

    @Test
    void noFenceReplacesOneThatIsPutDuringARestore() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            List<LeftOut> leftOut = restoreBesideAPut(
                    node, withFences(0, TOLL.toBuilder().setVersion(2).build()));

            assertThat(node.client.fences().get(TOLL.getName()).join()).contains(TOLL);
            assertThat(leftOut).extracting(LeftOut::id).containsExactly(TOLL.getName());
        }
    }

    private static ExportPart tollsDeletion() {
        var deletions = FenceOps.newBuilder();
        deletions.addOpsBuilder().getDeleteBuilder().setName(TOLL.getName()).setVersion(2);
        return ExportPart.newBuilder()
                .setDeletedFences(deletions.build().toByteString())
                .build();
    }

    /** The toll is put between the file's first part and this one. */
    private List<LeftOut> restoreBesideAPut(FixtureNode node, ExportPart second) throws Exception {
        ExportPart part = withFences(
                node.export().getSnapshot(), TOLL.toBuilder().setName("other").build());
        Path file = HandMadeBackup.write(
                folder, part, part.toBuilder().mergeFrom(second).build());
        return Restore.run(
                        node.client,
                        SavedSpace.allIn(file).get(SpaceRules.DEFAULT),
                        BackupFile.read(file, each -> {}),
                        Set.of(),
                        progress -> node.client.fences().put(TOLL).join())
                .leftOut();
    }

    @Test
    void gravesPassThroughFurtherBackupsAndIntoOtherSpaces() throws Exception {
        Path file = folder.resolve("backup");
        try (var first = new FixtureNode(folder.resolve("first"))) {
            first.client
                    .fences()
                    .put(TOLL.toBuilder().setName("stadium").build())
                    .join();
            long now = first.export().getSnapshot();
            var graves = FenceOps.newBuilder();
            graves.addOpsBuilder()
                    .getGravesBuilder()
                    .setSnapshot(now)
                    .setPairs(GravePairs.encode(Map.of("toll", 2L, "stadium", 2L)));
            ExportPart part = withFences(now, TOLL.toBuilder().setName("other").build()).toBuilder()
                    .setDeletedFences(graves.build().toByteString())
                    .build();

            assertThat(restore(first, HandMadeBackup.write(folder, part)))
                    .containsExactly(new LeftOut(Cause.LIVE_FENCE, "stadium"));
            Backups.save(first.client, file, progress -> {});
        }
        try (var second = new FixtureNode(folder.resolve("second"))) {
            second.client.spaces().put(COURIERS).join();
            assertThat(new CommandLine(new RestoreCommand())
                            .execute(file.toString(), "--server", second.address(), "--space", COURIERS.getName()))
                    .isZero();

            try (var couriers = second.connect(COURIERS.getName())) {
                assertThat(couriers.fences().put(TOLL).join().getOutcome()).isEqualTo(Outcome.SUPERSEDED);
            }
            assertThat(second.client.fences().put(TOLL).join().getOutcome()).isEqualTo(Outcome.APPLIED);
        }
    }

    @ParameterizedTest(name = "the older comes first: {0}")
    @ValueSource(booleans = {false, true})
    void aFenceStaysDeletedThoughTheLaterBackupHasNoTraceOfIt(boolean inOrder) throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            long now = node.export().getSnapshot();
            Fence stadium = TOLL.toBuilder().setName("stadium").build();
            Fence moved = stadium.toBuilder().setVersion(2).setChannel("moved").build();
            ExportPart older = withFences(now - 1, TOLL, stadium);
            ExportPart newer = withFences(now, moved);

            assertThat(restore(node, HandMadeBackup.write(folder, inOrder ? older : newer)))
                    .isEmpty();
            assertThat(restore(node, HandMadeBackup.write(folder, inOrder ? newer : older)))
                    .isEqualTo(inOrder ? List.of() : List.of(new LeftOut(Cause.OLD_FENCE, TOLL.getName())));

            assertThat(node.client.fences().list("").join()).containsExactly(moved);
        }
    }

    @ParameterizedTest(name = "the older comes first: {0}")
    @ValueSource(booleans = {false, true})
    void backupsThatMayFollowEachOtherNameAllThatMayHaveEnded(boolean inOrder) throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            long now = node.export().getSnapshot();
            var older = withFences(now - 1, TOLL).toBuilder().clearCluster();
            var newer = ExportPart.newBuilder().setSnapshot(now);
            String both = "objects{id:'same' seq:1 placed:true} objects{id:'pardoned' seq:1 placed:true ";
            var objects = older.clone().clearFences();
            TextFormat.merge(both + "marks:'banned'} objects{id:'gone' seq:1 placed:true}", objects);
            TextFormat.merge(both + "}", newer);
            ExportPart[][] files = {{objects.build(), older.build()}, {newer.build()}};
            assertThat(restore(node, HandMadeBackup.write(folder, files[inOrder ? 0 : 1])))
                    .isEmpty();

            for (int run = 0; run < 2; run++) {
                assertThat(restore(node, HandMadeBackup.write(folder, files[inOrder ? 1 : 0])))
                        .extracting(LeftOut::id)
                        .containsExactlyInAnyOrder("gone", "pardoned", TOLL.getName());
                assertThat(node.export().getObjectsList())
                        .filteredOn(StoredObject::getPlaced)
                        .hasSize(inOrder ? 3 : 2);
            }
        }
    }

    @Test
    void aBackupThatMayBeOfARemadeSpaceEndsNothingOfTheFormer() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            node.client.spaces().put(COURIERS).join();
            long snapshot = node.export().getSnapshot() - 1000;
            for (String id : List.of("former", "later")) {
                var last = ExportPart.newBuilder()
                        .setCluster(7)
                        .setSnapshot(snapshot++)
                        .setSpace(COURIERS.getName());
                var object = StoredObject.newBuilder()
                        .setId(id)
                        .setSeq(1)
                        .setPlaced(true)
                        .setReported(last.getSnapshot());
                Path file = HandMadeBackup.write(
                        folder, last.clone().clearSpace().addObjects(object).build(), last.build());
                assertThat(command(node, file))
                        .as("the later names what it lacks")
                        .isEqualTo(id.equals("later") ? 1 : 0);
            }
            try (var couriers = node.connect(COURIERS.getName())) {
                assertThat(FixtureNode.export(couriers).getObjectsList())
                        .filteredOn(StoredObject::getPlaced)
                        .extracting(StoredObject::getId)
                        .containsOnly("former", "later");
            }
        }
    }

    @Test
    void anOlderBackupsLimitsHoldUpNoNewerOne() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            long snapshot = node.export().getSnapshot() - 1000;
            for (int ids : List.of(1, 2000)) {
                var times = ExportPart.newBuilder().setCluster(7).setSnapshot(snapshot++);
                var objects = times.clone().setSpace(COURIERS.getName());
                for (int id = 0; id < ids; id++) {
                    objects.addObjectsBuilder()
                            .setId("bike" + id)
                            .setSeq(1)
                            .setPlaced(true)
                            .setReported(times.getSnapshot());
                }
                ExportPart spaces =
                        times.addSpaces(COURIERS.toBuilder().setMaxIds(ids)).build();
                assertThat(command(node, HandMadeBackup.write(folder, spaces, objects.build())))
                        .isZero();
            }
            try (var couriers = node.connect(COURIERS.getName())) {
                assertThat(FixtureNode.export(couriers).getObjectsCount()).isEqualTo(2000);
            }
            assertThat(node.client.spaces().list().join())
                    .extracting(Space::getMaxIds)
                    .contains(2000L);
        }
    }

    @Test
    void aLaterBackupEndsAWaitAtAFenceThatBothClustersHavePut() throws Exception {
        Fence rank = TOLL.toBuilder().setLeaveAfterSeconds(3600).build();
        Fence other = rank.toBuilder().setName("other").build();
        Path file = folder.resolve("backup");
        try (var first = new FixtureNode(folder.resolve("first"));
                var second = new FixtureNode(folder.resolve("second"))) {
            List.of(rank, other)
                    .forEach(fence -> first.client.fences().put(fence).join());
            List.of(rank, other.toBuilder().setChannel("own").build())
                    .forEach(fence -> second.client.fences().put(fence).join());
            first.client.write(Writes.update("taxi", 1, 10, 50).build()).join();
            Backups.save(first.client, file, progress -> {});
            restore(second, file);
            first.client.write(Writes.remove("taxi", 2).build()).join();
            first.client.write(Writes.update("taxi", 3, 11, 51).build()).join();
            Backups.save(first.client, file, progress -> {});

            restore(second, file);

            assertThat(second.export().getObjects(0).getVisitsList())
                    .as("the backup cannot speak for a fence that it has in another form")
                    .extracting(StoredVisit::getFence)
                    .containsExactly("other");
        }
    }

    @Test
    void aMoveBackNamesAnObjectThatItLacksAndCannotProveEnded() throws Exception {
        Path file = folder.resolve("backup");
        try (var home = new FixtureNode(folder.resolve("home"));
                var away = new FixtureNode(folder.resolve("away"))) {
            home.client.write(Writes.update("gone", 1, 10, 50).build()).join();
            Backups.save(home.client, file, progress -> {});
            restore(away, file);
            away.client.write(Writes.update("new", 1, 10, 50).build()).join();
            Backups.save(away.client, file, progress -> {});
            HandMadeBackup.rewrite(file, part -> part.getObjectsBuilderList().forEach(each -> each.setId("new")));
            home.client
                    .write(Writes.mark("gone", Mark.newBuilder().addAdd("late").setKey("1")))
                    .join();
            home.client.write(Writes.update("live", 1, 10, 50).build()).join();

            assertThat(restore(home, file)).containsExactly(new LeftOut(Cause.LACKING, "gone"));
        }
    }

    @Test
    void aFileWithABadObjectStillHasItsFencesMeetTheSpacesOwn() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            node.client.write(Writes.update("parked", 1, 10, 50).build()).join();
            ExportPart fences = withFences(node.export().getSnapshot(), TOLL);
            var objects = fences.toBuilder().clearFences();
            objects.addObjectsBuilder().setId("bad").setPlaced(true);

            assertThat(restore(node, HandMadeBackup.write(folder, objects.build(), fences)))
                    .extracting(LeftOut::id)
                    .containsExactly("bad");

            assertThat(node.client.fences().members(TOLL.getName()).join().getMembersList())
                    .hasSize(1);
        }
    }

    @Test
    void aBadObjectIsNamedAndStopsNoOther() throws Exception {
        ExportPart part = TextFormat.parse("""
                snapshot:1 objects{id:'bad' placed:true}
                objects{id:'odd' mark_fields{name:'seats' version{seq:7}}} objects{id:'good' seq:1 placed:true}
                """, ExportPart.class);
        assertThat(Restore.invalidIn(part)).extracting(LeftOut::id).containsExactly("bad");
        try (var node = new FixtureNode(folder.resolve("node"))) {
            assertThat(restore(node, HandMadeBackup.write(folder, part)))
                    .extracting(LeftOut::id)
                    .containsExactly("bad");
            assertThat(node.export().getObjectsList())
                    .extracting(StoredObject::getId)
                    .containsOnly("odd", "good");
        }
    }

    @Test
    void aFenceWhoseDeletionMayHaveLapsedIsNamed() throws Exception {
        try (var node = new FixtureNode(folder.resolve("node"))) {
            ExportPart now = node.export();
            Path file = HandMadeBackup.write(
                    folder,
                    now.toBuilder()
                            .setSnapshot(now.getSnapshot() - 2 * FenceRules.DELETION_MICROS)
                            .setFences(FenceList.newBuilder()
                                    .addFences(TOLL)
                                    .build()
                                    .toByteString())
                            .build());

            assertThat(restore(node, file)).containsExactly(new LeftOut(Cause.OLD_FENCE, TOLL.getName()));
            assertThat(node.client.fences().list("").join()).isEmpty();
            assertThat(restore(node, file, Cause.FORGOTTEN)).isEmpty();
            assertThat(node.client.fences().list("").join()).hasSize(1);
        }
    }

    private static ExportPart withFences(long snapshot, Fence... fences) {
        return ExportPart.newBuilder()
                .setCluster(7)
                .setSnapshot(snapshot)
                .setFences(FenceList.newBuilder()
                        .addAllFences(List.of(fences))
                        .build()
                        .toByteString())
                .build();
    }

    @Test
    void objectsWhoseExpiryDependsOnWhichClockWasRightAreNamed() throws Exception {
        long hour = 3_600_000_000L;
        try (var node = new FixtureNode(folder.resolve("node"))) {
            long now = node.export().getSnapshot();
            var last = ExportPart.newBuilder()
                    .setCluster(7)
                    .setSnapshot(now - hour)
                    .setClockGapMicros(hour);
            var objects = last.clone();
            Map.of("gone", now - hour / 2, "doubtful", now + hour / 2, "alive", now + 2 * hour)
                    .forEach((id, expires) -> objects.addObjectsBuilder()
                            .setId(id)
                            .setSeq(1)
                            .setPlaced(true)
                            .setReported(now - hour)
                            .setExpires(expires));

            assertThat(restore(node, HandMadeBackup.write(folder, objects.build(), last.build())))
                    .extracting(LeftOut::id)
                    .containsExactly("doubtful");
        }
    }

    /** Hand-made files look like those of 0.6.0, which do not show whether a space was made again between them. */
    private static int command(FixtureNode node, Path file) {
        return new CommandLine(new RestoreCommand()).execute(file.toString(), "--server", node.address(), "--merge");
    }

    private static void assertAllHasEnded(FixtureNode node) throws InterruptedException {
        assertThat(node.client.fences().list("").join()).isEmpty();
        assertThat(node.client.spaces().list().join()).noneMatch(Space::hasMaxIds);
        assertThat(node.export().getObjectsList())
                .flatMap(StoredObject::getMarksList)
                .isEmpty();
    }

    private static List<LeftOut> restore(FixtureNode node, Path file, Cause... overruled) throws IOException {
        Map<String, SavedSpace> saved = SavedSpace.allIn(file);
        BackupFile.Summary summary = BackupFile.read(file, part -> {});
        assertThat(RestoredLimits.put(node.client, saved.values(), summary)).isEmpty();
        return Restore.run(node.client, saved.get(SpaceRules.DEFAULT), summary, Set.of(overruled), progress -> {})
                .leftOut();
    }
}
