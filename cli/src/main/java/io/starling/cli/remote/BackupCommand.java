package io.starling.cli.remote;

import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Saves every object at one snapshot, while the cluster goes on working.",
            "It saves all spaces, unless --space or the token names one."
        })
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "FILE", description = "It appears, or is replaced, only once the backup is whole.")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var client = server.connect()) {
            BackupFile.Summary saved = Backups.save(client, file, Output.progress());
            System.out.println("Saved " + saved.objects() + " objects at snapshot " + saved.snapshot() + " in " + file);
        }
        return 0;
    }
}
