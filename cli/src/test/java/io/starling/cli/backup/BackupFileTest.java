package io.starling.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.StoredObject;
import io.starling.model.BadInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
    private static final List<ExportPart> PARTS = List.of(part("a"), part("b"));

    @TempDir
    Path folder;

    @Test
    void givesBackWhatWasSaved() throws IOException {
        List<ExportPart> read = new ArrayList<>();

        assertThat(BackupFile.read(file(saved()), read::add)).isEqualTo(new BackupFile.Summary(0, 99, 0, 2, ""));
        assertThat(read).isEqualTo(PARTS);
    }

    @Test
    void refusesAFileThatIsCutOffAnywhereOrHasAnyByteChanged() throws IOException {
        byte[] whole = saved();
        for (int at = 0; at < whole.length; at++) {
            assertRefused(Arrays.copyOf(whole, at));
            byte[] changed = whole.clone();
            changed[at] ^= 0x41;
            assertRefused(changed);
        }
        assertRefused(Arrays.copyOf(whole, whole.length + 1));
    }

    private void assertRefused(byte[] content) throws IOException {
        Path file = file(content);
        assertThatThrownBy(() -> BackupFile.read(file, part -> {})).isInstanceOf(BadInput.class);
    }

    private Path file(byte[] content) throws IOException {
        return Files.write(folder.resolve("backup"), content);
    }

    private static byte[] saved() throws IOException {
        var out = new ByteArrayOutputStream();
        var backup = new BackupFile(out);
        for (ExportPart part : PARTS) {
            backup.add(part);
        }
        backup.finish();
        return out.toByteArray();
    }

    private static ExportPart part(String id) {
        return ExportPart.newBuilder()
                .setSnapshot(99)
                .addObjects(StoredObject.newBuilder().setId(id))
                .build();
    }
}
