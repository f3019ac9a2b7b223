package io.starling.cli.remote;

import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.Restore;
import io.starling.model.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Checks a backup, and then writes it into a cluster of any size.",
            "It undoes no newer report, release or removal, so it is safe to run again.",
            "If it cannot tell whether an object or mark has ended, it leaves that out, names it and exits with 1."
        })
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "FILE", description = "What backup wrote.")
    Path file = Path.of("");

    @Option(names = "--check", description = "Only check the file. This needs no cluster.")
    boolean checkOnly;

    @Option(names = "--add-marks", description = "Also add marks that the cluster may have dropped since the backup.")
    boolean addMarks;

    @Option(names = "--add-forgotten", description = "Also put back objects that it may have forgotten since.")
    boolean addForgotten;

    @Override
    public Integer call() throws IOException {
        if (!checkOnly && Files.exists(file) && !Files.isRegularFile(file)) {
            throw BadInput.of(
                    "%s is not an ordinary file, and a restore reads it more than once. Save it to one", file);
        }
        BackupFile.Summary summary = BackupFile.read(file, part -> {});
        System.out.println(file + " is whole: " + summary.objects() + " objects at snapshot " + summary.snapshot());
        if (checkOnly) {
            return 0;
        }
        try (var client = server.connect(false)) {
            Restore.Report report = Restore.run(client, file, summary, overruled(), Output.progress());
            System.out.println("Restored: " + report.outcomes());
            printLeftOut(report);
            return report.leftOut().isEmpty() ? 0 : 1;
        }
    }

    private Set<Restore.Cause> overruled() {
        Set<Restore.Cause> causes = EnumSet.noneOf(Restore.Cause.class);
        if (addMarks) {
            causes.add(Restore.Cause.MARKS_IN_DOUBT);
        }
        if (addForgotten) {
            causes.add(Restore.Cause.FORGOTTEN);
        }
        return causes;
    }

    private static void printLeftOut(Restore.Report report) {
        report.leftOut().stream()
                .map(object -> object.cause().remedy)
                .distinct()
                .forEach(System.err::println);
        report.leftOut().forEach(object -> System.err.println(object.inWords()));
    }
}
