package io.starling.cli.backup;

import io.starling.api.v1.ExportPart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A backup file of given parts. */
public final class HandMadeBackup {
    private HandMadeBackup() {}

    public static Path write(Path folder, ExportPart... parts) throws IOException {
        Path file = folder.resolve("hand-made.backup");
        try (var out = Files.newOutputStream(file)) {
            var backup = new BackupFile(out);
            for (ExportPart part : parts) {
                backup.add(part);
            }
            backup.finish();
        }
        return file;
    }
}
