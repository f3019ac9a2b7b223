package io.starling.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchService;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NoteFilesTest {
    @Test
    void onlyAWriteMakesTheFolder(@TempDir Path home) {
        var notes = new NoteFiles(home.resolve("state/starling"), "");
        assertThat(notes.read("a")).isEmpty();
        assertThat(home).isEmptyDirectory();
        notes.write("a", 12_345);
        notes.write("a", 7);
        assertThat(new NoteFiles(notes.folder(), "").read("a")).hasValue(7);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void nodesOfOneMachineDoNotShareADraft(@TempDir Path folder) throws Exception {
        Set<Object> drafts = new HashSet<>();
        for (String owner : List.of("one", "other")) {
            try (WatchService watch = folder.getFileSystem().newWatchService()) {
                folder.register(watch, StandardWatchEventKinds.ENTRY_CREATE);
                new NoteFiles(folder, owner).write("a", 7);
                drafts.add(watch.take().pollEvents().get(0).context());
            }
        }
        assertThat(drafts).hasSize(2);
        assertThat(folder.toFile().list()).containsExactly("a");
    }

    @Test
    void aMachineWithNoPlaceForNotesGoesOnWithout(@TempDir Path home) throws Exception {
        var notes = new NoteFiles(Files.createFile(home.resolve("file")).resolve("starling"), "");
        notes.write("a", 7);
        assertThat(notes.read("a")).isEmpty();
    }

    @Test
    void aTrialTellsWhetherThereIsAPlaceAndLeavesNothing(@TempDir Path home) throws Exception {
        Path blocked = Files.createFile(home.resolve("file")).resolve("starling");
        assertThat(new NoteFiles(blocked, "a").obstacle()).isPresent();

        assertThat(new NoteFiles(home.resolve("starling"), "a").obstacle()).isEmpty();
        assertThat(home.resolve("starling")).isEmptyDirectory();
    }
}
