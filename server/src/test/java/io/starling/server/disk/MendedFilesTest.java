package io.starling.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every file of every actor is reread. The ledger does that for its own. */
class MendedFilesTest {
    @TempDir
    Path root = Path.of("");

    @ParameterizedTest
    @CsvSource({
        "sequencer,one twx",
        "sequencer,one",
        "sequencer,''",
        "sequencer,",
        "agent,an older and longer one",
        "any,one"
    })
    void anOpenFileIsMendedAndTakesFurtherWrites(String actor, String found) throws IOException {
        Path path = Files.createDirectories(root.resolve(actor)).resolve("log");
        Files.writeString(path, "one torn");
        try (DataFolder folder = DataFolder.open(root, "c", "n");
                Disk.File file = folder.diskOf(actor).open("log")) {
            file.truncate(3);
            file.write(3, UTF_8.encode(" two"));
            file.sync();
            Files.delete(path);
            if (found != null) {
                Files.writeString(path, found);
            }

            folder.mend();
            file.write(7, UTF_8.encode(" three"));
        }

        assertThat(path).hasContent("one two three");
    }

    @Test
    void aRenameThatTheDiskHasUndoneIsDoneAgain() throws IOException {
        try (DataFolder folder = DataFolder.open(root, "c", "n")) {
            Disk disk = folder.diskOf("agent");
            disk.open("cluster-1").close();
            disk.rename("cluster-1", "cluster-2");
            Files.move(root.resolve("agent/cluster-2"), root.resolve("agent/cluster-1"), REPLACE_EXISTING);

            folder.mend();
        }

        assertThat(new FileDisk(root.resolve("agent")).list()).containsExactly("cluster-2");
    }

    @Test
    void aFolderThatHasVanishedIsMadeAnew() throws IOException {
        Path path = Files.createDirectories(root.resolve("sequencer")).resolve("raft");
        Files.writeString(path, "one");
        try (DataFolder folder = DataFolder.open(root, "c", "n");
                Disk.File file = folder.diskOf("sequencer").open("raft")) {
            Files.delete(path);
            Files.delete(root.resolve("sequencer"));

            folder.mend();
            file.write(3, UTF_8.encode(" two"));
        }

        assertThat(path).hasContent("one two");
    }
}
