package io.starling.cli.backup;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.SpaceOrigin;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A backup file of given parts. */
public final class HandMadeBackup {
    private HandMadeBackup() {}

    /** Takes out of a backup all that release 0.6.0 did not write. */
    public static void makeOld(Path file) throws IOException {
        rewrite(file, old -> {
            old.clearOrigins().clearDeletedFences();
            for (StoredObject.Builder object : old.getObjectsBuilderList()) {
                object.clearEndedMarks().clearEndedFields().clearLastRemoval().clearTies();
                object.clearSources().clearPartialSources();
                object.getVisitsBuilderList().forEach(StoredVisit.Builder::clearShard);
            }
        });
    }

    /** The same for release 0.7.0. */
    public static void makeSilentOnItsPast(Path file) throws IOException {
        rewrite(file, part -> part.getOriginsBuilderList().forEach(SpaceOrigin.Builder::clearUnnotedUntil));
    }

    public static void rewrite(Path file, Consumer<ExportPart.Builder> change) throws IOException {
        List<ExportPart> parts = new ArrayList<>();
        BackupFile.readRecords(file, (offset, encoded, part) -> {
            ExportPart.Builder changed = part.toBuilder();
            change.accept(changed);
            parts.add(changed.build());
        });
        Files.move(
                write(file.getParent(), parts.toArray(ExportPart[]::new)), file, StandardCopyOption.REPLACE_EXISTING);
    }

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
