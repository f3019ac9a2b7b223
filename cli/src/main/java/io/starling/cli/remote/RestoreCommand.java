package io.starling.cli.remote;

import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import io.starling.model.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Checks a backup, and then writes it into a cluster of any size.",
            "It undoes no newer report, release or removal, so it is safe to run again."
        })
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "FILE", description = "What backup wrote.")
    Path file = Path.of("");

    @Option(names = "--check", description = "Only check the file. This needs no cluster.")
    boolean checkOnly;

    @Option(names = "--add-marks", description = "Add the marks that it would leave out as being in conflict.")
    boolean addMarks;

    @Override
    public Integer call() throws IOException {
        if (!checkOnly && Files.exists(file) && !Files.isRegularFile(file)) {
            throw BadInput.of(
                    "%s is not an ordinary file, and a restore reads it more than once. Save it to one", file);
        }
        BackupFile.Summary summary = BackupFile.read(file, part -> {});
        System.out.println(file + " is whole: " + summary.objects() + " objects at snapshot " + summary.snapshot());
        if (!checkOnly) {
            try (var client = server.connect(false)) {
                System.out.println("Restored: " + Backups.restore(client, file, summary, addMarks, Output.progress()));
            }
        }
        return 0;
    }
}
