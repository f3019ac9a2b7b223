package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import io.starling.cli.backup.HandMadeBackup;
import io.starling.cli.backup.Restore;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.cli.backup.RestoredLimits;
import io.starling.cli.backup.SavedSpace;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.model.FenceRules;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
