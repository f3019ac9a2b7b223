package io.starling.cli.remote;

import io.starling.cli.trace.CsvOptions;
import io.starling.cli.trace.Player;
import io.starling.cli.trace.Schedule;
import io.starling.cli.trace.Step;
import io.starling.cli.trace.Traces;
import io.starling.model.BadInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "replay",
        sortOptions = false,
        description = {
            "Plays a trace on time: JSON Lines of operations, or a CSV of fixes with id, time, latitude and longitude.",
            "The whole file is checked before anything is sent."
        })
public final class ReplayCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The trace, in any order of time.")
    Path file = Path.of("");

    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(names = "--speed", paramLabel = "X", description = "Play X times as fast; max does not wait at all.")
    String speed = "1";

    @Option(names = "--max-gap", paramLabel = "SECONDS", description = "Shorten longer gaps in the trace to this.")
    @Nullable
    Double maxGapSeconds;

    @Option(names = "--dry-run", description = "Print the operations as JSON Lines instead. This needs no cluster.")
    boolean dryRun;

    @Option(names = "--skip-bad-lines", description = "Report and skip lines that cannot be read, instead of stopping.")
    boolean skipBadLines;

    @ArgGroup(validate = false, heading = "For a CSV file:%n")
    CsvOptions csv = new CsvOptions();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Double factor = speed.equals("max") ? Double.valueOf(Double.POSITIVE_INFINITY) : Decimals.tryParse(speed);
        if (factor == null || !(factor > 0)) {
            throw BadInput.of("--speed takes a number above 0, or max, not %s", BadInput.quote(speed));
        }
        if (maxGapSeconds != null && !(maxGapSeconds >= 0)) {
            throw BadInput.of("--max-gap takes seconds from 0, not %s", maxGapSeconds);
        }
        csv.noteGiven(spec.commandLine().getParseResult());
        boolean live = factor <= 1;
        List<Step> steps = Traces.read(file, csv, skipBadLines, live && !dryRun, System.err::println);
        var schedule = new Schedule(steps, factor, maxGapSeconds);
        if (dryRun) {
            try (var json = Output.json()) {
                for (Step step : steps) {
                    step.print(json);
                }
            }
            return 0;
        }
        long nowMillis = System.currentTimeMillis();
        try (var client = server.connect(live && steps.stream().allMatch(step -> step.mayBeLive(nowMillis)))) {
            System.out.println(new Player(client, schedule, Output.progress()).play());
        }
        return 0;
    }
}
