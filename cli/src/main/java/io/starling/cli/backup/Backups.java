package io.starling.cli.backup;

import io.grpc.Status;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cli.trace.Tally;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Copies a cluster to a backup file and back. */
public final class Backups {
    private static final int ATTEMPTS = 6;

    /** A gateway whose machine is gone or frozen gives no error, so the client runs out of patience. */
    private static final Set<Status.Code> BROKEN_OFF = Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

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

    /**
     * Writes back a file that has been checked, and returns the outcomes in words. Where the cluster cannot tell
     * whether it has dropped an object's marks, only the operator can: that is {@code addMarks}.
     */
    public static String restore(
            StarlingClient client, Path file, BackupFile.Summary checked, boolean addMarks, Consumer<String> progress)
            throws IOException {
        var tally = new Tally(client);
        var others = new Tally(client);
        Queue<StoredObject> leftOut = new ConcurrentLinkedQueue<>();
        EvenParts.read(file, part -> {
            write(tally, part.getObjectsList(), leftOut::add);
            write(others, part.getKeysList(), key -> {});
            progress.accept("Restored " + tally.settled() + " of " + checked.objects() + " objects");
        });
        String outcomes = tally.finish();
        others.finish();
        if (leftOut.isEmpty()) {
            return outcomes;
        }
        return outcomes + ". Those in conflict have too many marks, or have had too many dropped to tell"
                + " which of the file's still hold, such as "
                + BadInput.quote(leftOut.element().getId())
                + (addMarks
                        ? ". " + addMarks(client, leftOut, outcomes)
                        : ". The file's marks were left out; to add them, run it again with --add-marks.");
    }

    private static String addMarks(StarlingClient client, Queue<StoredObject> leftOut, String outcomes) {
        var tally = new Tally(client);
        Queue<StoredObject> full = new ConcurrentLinkedQueue<>();
        leftOut.forEach(object -> write(tally, List.of(insisting(object)), full::add));
        tally.finish();
        if (!full.isEmpty()) {
            throw new IllegalStateException("These objects would have over " + Limits.TAGS
                    + " marks, so they got none of the file's; drop some and run it again: "
                    + full.stream()
                            .map(object -> BadInput.quote(object.getId()))
                            .collect(Collectors.joining(", "))
                    + ". All else was restored (" + outcomes + ")");
        }
        return "The file's marks that do not expire were added, where those objects had none of that name.";
    }

    private static void write(Tally tally, List<StoredObject> stored, Consumer<StoredObject> leftOut) {
        if (stored.isEmpty()) {
            return;
        }
        tally.write(stored.stream().map(Backups::restoring).toList(), index -> name(stored.get(index)), results -> {
            for (int index = 0; index < results.size(); index++) {
                if (results.outcome(index) == Outcome.CONFLICT) {
                    leftOut.accept(stored.get(index));
                }
            }
        });
    }

    private static String name(StoredObject stored) {
        return "Object " + BadInput.quote(stored.getId());
    }

    /** A mark that expires is left to the service that renews it. */
    private static StoredObject insisting(StoredObject stored) {
        var lasting = stored.toBuilder().setInsist(true).clearMarks().clearMarkExpires();
        stored.getMarksList().stream()
                .filter(name -> !stored.containsMarkExpires(name))
                .forEach(lasting::addMarks);
        stored.getMarkExpiresMap().keySet().forEach(lasting::removeMarkHolders);
        return lasting.build();
    }

    private static Write restoring(StoredObject stored) {
        return Write.newBuilder()
                .setOp(Write.Op.RESTORE)
                .setId(stored.getId())
                .setStored(stored)
                .build();
    }
}
