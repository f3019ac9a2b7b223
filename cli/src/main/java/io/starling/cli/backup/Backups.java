package io.starling.cli.backup;

import io.grpc.Status;
import io.starling.api.Exports;
import io.starling.api.v1.ExportPart;
import io.starling.client.Export;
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
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Copies a cluster to a backup file. {@link Restore} is the way back. */
public final class Backups {
    private static final int ATTEMPTS = 6;

    /** A gateway whose machine is gone or frozen gives no error, so the client runs out of patience. */
    private static final Set<Status.Code> BROKEN_OFF = Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

    interface PartReader {
        void read(ExportPart part) throws IOException;
    }

    private interface Attempt<T> {
        T run() throws IOException, InterruptedException;
    }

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
        return retrying(() -> saveOnce(client, file, folder, progress), progress);
    }

    /** Passes on the parts of an export. If that breaks off, those of another follow. It waits for its turn among other exports. */
    static void scan(Supplier<Export> exports, PartReader parts, Consumer<String> progress) throws IOException {
        try {
            while (!retrying(() -> scanOnce(exports, parts), progress)) {
                progress.accept("Waiting to read the cluster, which is busy with other backups or restores");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("The restore was interrupted. It is safe to run it again", e);
        }
    }

    /** Returns false if other exports have left it no room for as long as the client's timeout. */
    private static boolean scanOnce(Supplier<Export> exports, PartReader parts)
            throws IOException, InterruptedException {
        try (Export export = exports.get()) {
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                parts.read(part);
            }
            return true;
        } catch (StarlingException e) {
            if (String.valueOf(e.getMessage()).contains(Exports.BUSY)) {
                return false;
            }
            throw e;
        }
    }

    /** An export cannot outlive its gateway or a failover, so the only way on is to start at a new snapshot. */
    private static <T> T retrying(Attempt<T> reading, Consumer<String> progress)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return reading.run();
            } catch (StarlingException e) {
                if (!BROKEN_OFF.contains(e.code()) || attempt == ATTEMPTS) {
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
                var export = client.exportAll()) {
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
}
