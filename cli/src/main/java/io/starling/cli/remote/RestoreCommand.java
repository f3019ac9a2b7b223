package io.starling.cli.remote;

import io.starling.api.v1.Space;
import io.starling.cli.backup.BackupFile;
import io.starling.cli.backup.EndedSpaces;
import io.starling.cli.backup.Holdings;
import io.starling.cli.backup.Restore;
import io.starling.cli.backup.RestoredLimits;
import io.starling.cli.backup.SavedSpace;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Checks a backup, and then writes it into a cluster of any size.",
            "A backup of several spaces makes them all again. With --space, only that one is restored.",
            "A backup of one space goes back into that, unless --space names another.",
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

    @Option(
            names = "--add-forgotten",
            description = "Also put back objects and fences that it may have forgotten since.")
    boolean addForgotten;

    @Option(
            names = "--merge",
            description =
                    "Also write into a space that has other data, where an old backup does not show whether they are related.")
    boolean merge;

    @Override
    public Integer call() throws IOException {
        if (!checkOnly && Files.exists(file) && !Files.isRegularFile(file)) {
            throw BadInput.of(
                    "%s is not an ordinary file, and a restore reads it more than once. Save it to one", file);
        }
        List<Restore.LeftOut> invalid = new ArrayList<>();
        BackupFile.Summary summary =
                BackupFile.read(file, part -> invalid.addAll(checkOnly ? Restore.invalidIn(part) : List.of()));
        System.out.println(file + " is whole: " + summary.objects() + " objects at snapshot " + summary.snapshot());
        if (checkOnly) {
            return printLeftOut(invalid);
        }

        Map<String, SavedSpace> saved = SavedSpace.allIn(file);
        if (server.space.isEmpty() && summary.space().isEmpty()) {
            return restoreCluster(saved, summary);
        }
        SavedSpace chosen = saved.size() == 1 ? saved.get(SpaceRules.DEFAULT) : saved.get(server.space);
        if (chosen == null) {
            throw BadInput.of("%s has no space %s, but only %s", file, server.space, String.join(", ", saved.keySet()));
        }
        return restoreOne(chosen, summary);
    }

    private int restoreOne(SavedSpace saved, BackupFile.Summary summary) throws IOException {
        ServerOptions target = server.space.isEmpty() ? server.in(summary.space()) : server;
        Holdings held;
        try (var client = target.connect()) {
            held = Holdings.ofOne(client, saved, Output.progress());
        }
        List<Restore.LeftOut> ended = server.space.isEmpty() ? new EndedSpaces(held).inOwnSpace(saved) : List.of();
        List<Restore.LeftOut> refused = ended.isEmpty() ? unordered(held, held.ownSpace(), saved) : ended;
        return refused.isEmpty() ? restore(target, "Restored: ", saved, summary, held) : printLeftOut(refused);
    }

    private int restoreCluster(Map<String, SavedSpace> saved, BackupFile.Summary summary) throws IOException {
        Holdings held;
        try (var admin = server.connect()) {
            held = Holdings.ofAll(admin, saved.values(), Output.progress());
        }
        List<Restore.LeftOut> named = new ArrayList<>(new EndedSpaces(held).among(saved, summary));
        List<SavedSpace> lasting = new ArrayList<>();
        saved.forEach((name, each) -> {
            if (!named.contains(new Restore.LeftOut(Restore.Cause.ENDED_SPACE, name))) {
                List<Restore.LeftOut> refused = unordered(held, saved.size() == 1 ? held.ownSpace() : name, each);
                named.addAll(refused);
                if (refused.isEmpty()) {
                    lasting.add(each);
                }
            }
        });
        int exitCode = 0;
        if (saved.size() > 1 || lasting.stream().anyMatch(each -> SpaceRules.hasHadLimits(each.space))) {
            exitCode = restoreAll(lasting, summary, held);
        } else if (!lasting.isEmpty()) {
            exitCode = restore(server, "Restored: ", lasting.get(0), summary, held);
        }
        return exitCode | printLeftOut(named);
    }

    private List<Restore.LeftOut> unordered(Holdings held, String space, SavedSpace saved) {
        return !merge && held.cannotOrder(space, saved)
                ? List.of(new Restore.LeftOut(Restore.Cause.UNORDERED_SPACE, space))
                : List.of();
    }

    /** Lower rates come last, so that they hold nothing up, even in a repeat. */
    private int restoreAll(Collection<SavedSpace> saved, BackupFile.Summary summary, Holdings held) throws IOException {
        int exitCode = 0;
        try (var admin = server.connect()) {
            Set<String> present = ServerOptions.await(admin.spaces().list()).stream()
                    .map(Space::getName)
                    .collect(Collectors.toSet());
            RestoredLimits.prepare(admin, saved, summary);
            for (SavedSpace each : saved) {
                String name = each.space.getName();
                if (!present.contains(name)) {
                    RestoredLimits.make(admin, each);
                }
                exitCode |= restore(server.in(name), "Restored " + name + ": ", each, summary, held);
            }
            for (String name : RestoredLimits.put(admin, saved, summary)) {
                System.err.println("Kept the limits of the space " + name
                        + ": the file has others, which were set later in another cluster");
                exitCode = 1;
            }
        }
        return exitCode;
    }

    private int restore(
            ServerOptions target, String heading, SavedSpace saved, BackupFile.Summary summary, Holdings held)
            throws IOException {
        try (var client = target.connect(false)) {
            Restore.Report report = Restore.run(client, saved, summary, held, overruled(), Output.progress());
            System.out.println(heading + report.outcomes());
            if (!saved.maps.isEmpty()) {
                UnrestoredMaps.inWords(
                                saved.maps, ServerOptions.await(client.maps().list()), target.space)
                        .forEach(System.out::println);
            }
            return printLeftOut(report.leftOut());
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
        if (merge) {
            causes.add(Restore.Cause.UNORDERED_SPACE);
        }
        return causes;
    }

    /** Returns the exit code. */
    private static int printLeftOut(List<Restore.LeftOut> leftOut) {
        leftOut.stream().map(object -> object.cause().remedy).distinct().forEach(System.err::println);
        leftOut.forEach(object -> System.err.println(object.inWords()));
        return leftOut.isEmpty() ? 0 : 1;
    }
}
