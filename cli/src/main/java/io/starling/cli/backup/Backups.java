package io.starling.cli.backup;

import io.grpc.Status;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cli.trace.Tally;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.model.BadInput;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;

/** Copies a cluster to a backup file and back. */
public final class Backups {
    private static final int ATTEMPTS = 5;

    private Backups() {}

    /** An earlier file of that name stays until the new one is whole and on disk. */
    public static BackupFile.Summary save(StarlingClient client, Path file, Consumer<String> progress)
            throws IOException, InterruptedException {
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null || !Files.isDirectory(folder) || !Files.isWritable(folder)) {
            throw BadInput.of("Cannot write %s: its folder is missing or read-only", file);
        }
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw BadInput.of("Cannot write %s: it is not an ordinary file", file);
        }
        // An export cannot outlive its gateway or a failover, so the only way on is to start at a new snapshot.
        for (int attempt = 1; ; attempt++) {
            try {
                return saveOnce(client, file, folder, progress);
            } catch (StarlingException e) {
                if (e.code() != Status.Code.UNAVAILABLE || attempt == ATTEMPTS) {
                    throw e;
                }
                progress.accept("Starting again, because the export broke off. " + e.getMessage());
            }
        }
    }

    private static BackupFile.Summary saveOnce(StarlingClient client, Path file, Path folder, Consumer<String> progress)
            throws IOException, InterruptedException {
        Path partial = Files.createTempFile(folder, "starling-backup-", ".partial");
        partial.toFile().deleteOnExit();
        try (var channel = FileChannel.open(partial, StandardOpenOption.WRITE);
                var export = client.export()) {
            var backup = new BackupFile(Channels.newOutputStream(channel));
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                progress.accept("Saved " + backup.add(part) + " objects");
            }
            BackupFile.Summary summary = backup.finish();
            channel.force(true);
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            try (var entries = FileChannel.open(folder)) {
                entries.force(true);
            }
            return summary;
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    /** Writes back a file that has been checked, and returns the outcomes in words. */
    public static String restore(
            StarlingClient client, Path file, BackupFile.Summary checked, Consumer<String> progress)
            throws IOException {
        var tally = new Tally(client);
        var keys = new Tally(client);
        BackupFile.read(file, part -> {
            write(tally, part.getObjectsList());
            write(keys, part.getKeysList());
            progress.accept("Restored " + tally.settled() + " of " + checked.objects() + " objects");
        });
        String outcomes = tally.finish();
        keys.finish();
        return outcomes;
    }

    private static void write(Tally tally, List<StoredObject> stored) {
        if (!stored.isEmpty()) {
            tally.write(
                    stored.stream().map(Backups::restoring).toList(),
                    index -> "Object " + BadInput.quote(stored.get(index).getId()));
        }
    }

    private static Write restoring(StoredObject stored) {
        return Write.newBuilder()
                .setOp(Write.Op.RESTORE)
                .setId(stored.getId())
                .setStored(stored)
                .build();
    }
}
