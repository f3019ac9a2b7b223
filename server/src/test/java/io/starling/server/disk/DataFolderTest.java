package io.starling.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Level;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path folder;

    @Test
    void whatWasWrittenIsThereAfterReopening() throws IOException {
        byte[] bytes = new byte[1_000_003];
        new Random(1).nextBytes(bytes);
        try (var data = DataFolder.open(folder.resolve("new/data"), "test", "a:1")) {
            Disk disk = data.diskOf("ledger");
            disk.open("log").close();
            disk.open("gone").close();
            try (Disk.File file = disk.open("draft")) {
                file.write(7, ByteBuffer.wrap(bytes));
                file.truncate(1_000_007);
                file.sync();
            }
            disk.rename("draft", "log");
            disk.delete("gone");
        }
        try (var data = DataFolder.open(folder.resolve("new/data"), "test", "a:1");
                Disk.File file = data.diskOf("ledger").open("log")) {
            ByteBuffer read = ByteBuffer.allocate(2_000_000);
            file.read(7, read);
            assertThat(read.flip()).isEqualTo(ByteBuffer.wrap(bytes, 0, 1_000_000));
            assertThat(data.diskOf("ledger").list()).containsExactly("log");
            assertThat(data.diskOf("sequencer").list()).isEmpty();
        }
    }

    @Test
    void onlyTheOwnerCanReadAFolderWhetherItIsNewOrNot() throws IOException {
        for (Path old : List.of(folder, Files.createDirectory(folder.resolve("ledger")))) {
            Files.setPosixFilePermissions(old, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        try (var data = DataFolder.open(folder, "ours", "a:1")) {
            data.diskOf("ledger").open("log").close();
            data.diskOf("sequencer").open("raft").close();
        }
        for (String name : List.of("", "identity", "ledger", "ledger/log", "sequencer", "sequencer/raft")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name))))
                    .as(name)
                    .endsWith("------");
        }
    }

    @Test
    void aStartOnAFullDiskGetsTheRoomThatAnEarlierOneHasKept() throws IOException {
        start();
        Path reserve = folder.resolve(Reserve.FILE);
        assertThat(reserve).hasSize(2 << 20);

        for (long freeBytes : List.of(0L, 3L << 20)) {
            Reserve.atStart(new FileDisk(folder), freeBytes);
            assertThat(reserve).doesNotExist();
        }

        start();
        assertThat(reserve).hasSize(2 << 20);
    }

    private void start() throws IOException {
        try (var data = DataFolder.open(folder, "ours", "a:1")) {
            data.adopt();
        }
    }

    @Test
    void aFolderServesOnlyItsOwnNode() throws IOException {
        DataFolder.open(folder, "ours", "a:1").close();
        assertThatThrownBy(() -> DataFolder.open(folder, "theirs", "a:1"))
                .hasMessageContaining("of the cluster 'ours'");
        assertThatThrownBy(() -> DataFolder.open(folder, "ours", "b:1")).hasMessageContaining("belongs to node a:1");
    }

    @Test
    void anEarlierFormatStaysUntilTheNewOneIsAdopted() throws IOException {
        Path identity = Files.writeString(folder.resolve("identity"), "format=1\ncluster=ours\nnode=a:1\n");
        try (var data = DataFolder.open(folder, "ours", "a:1")) {
            assertThat(data.isOfEarlierFormat()).isTrue();
            assertThat(identity).content().startsWith("format=1\n");
            assertThat(folder).isDirectoryNotContaining("glob:**/" + Reserve.FILE);
            data.adopt();
            assertThat(data.isOfEarlierFormat()).isFalse();
        }
        assertThat(identity).hasContent("format=5\ncluster=ours\nnode=a:1\n");
    }

    /** A node of the release before would otherwise take that level for its cluster's, and raise all others. */
    @Test
    void aNewFolderClaimsNoLevelThatItsClusterMayLack() throws IOException {
        try (var data = DataFolder.open(folder, "ours", "a:1")) {
            assertThat(data.level("test").isAwaited()).isTrue();
        }
        assertThat(folder.resolve("identity")).content().startsWith("format=5\n");
    }

    @Test
    void aLaterFormatAndACorruptIdentityAreToldApart() throws IOException {
        int later = Level.ofThisRelease() + 1;
        Files.writeString(folder.resolve("identity"), "format=" + later + "\nanything");
        assertThatThrownBy(() -> DataFolder.open(folder, "ours", "a:1")).hasMessageContaining("has format " + later);
        Files.write(folder.resolve("identity"), new byte[] {0, -1, 3});
        assertThatThrownBy(() -> DataFolder.open(folder, "ours", "a:1")).hasMessageContaining("is corrupt");
    }

    /** Other nodes would take the level for committed. */
    @Test
    void damageNeverRaisesAFolderToTheNewestLevelNorLowersItFromThere() throws IOException {
        Path identity = folder.resolve("identity");
        for (int[] change : new int[][] {{Level.SEVEN, Level.EIGHT}, {Level.EIGHT, Level.SEVEN}}) {
            Files.deleteIfExists(identity);
            try (var data = DataFolder.open(folder, "ours", "a:1")) {
                data.level("test").raiseTo(change[0]);
            }
            try (var data = DataFolder.open(folder, "ours", "a:1")) {
                assertThat(data.level("test").current()).isEqualTo(change[0]);
            }

            Files.writeString(identity, Files.readString(identity).replace("t=" + change[0], "t=" + change[1]));

            assertThatThrownBy(() -> DataFolder.open(folder, "ours", "a:1")).hasMessageContaining("is corrupt");
        }
    }

    @Test
    void aDamagedIdentityIsMendedWhileTheNodeRuns() throws IOException {
        try (var data = DataFolder.open(folder, "test", "a:1")) {
            Path identity = folder.resolve("identity");
            String right = Files.readString(identity);
            Files.writeString(identity, right.replace("a:1", "a:3"));

            data.mendIdentity();

            assertThat(identity).hasContent(right);
        }
    }
}
