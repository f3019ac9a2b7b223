package io.starling.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
    void aMachineWithNoPlaceForNotesGoesOnWithout(@TempDir Path home) throws Exception {
        var notes = new NoteFiles(Files.createFile(home.resolve("file")).resolve("starling"), "");
        notes.write("a", 7);
        assertThat(notes.read("a")).isEmpty();
    }
}
