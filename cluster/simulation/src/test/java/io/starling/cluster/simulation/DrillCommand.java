package io.starling.cluster.simulation;

import io.starling.cluster.sim.World;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link Drill} and prints a row for each span. */
@Command(
        name = "cluster/simulate drill",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Simulates the full load on machines whose work takes time, and one fault after another.")
final class DrillCommand implements Callable<Integer> {
    private static final String ROW = "%-32s %6s %6s %6s %8s %8s %7s %9s %6s %9s %8s  %s%n";

    @Parameters(index = "0", description = "Such as 5, 200 or 1000.")
    int nodes;

    @Parameters(
            index = "1..*",
            description = "lose, zone, pause, crash, slow or drain with a role; cut, mute or large with two; loss;"
                    + " blackout; or calm for none. The roles are host, relay, ledger, gateway, leader and client.")
    List<String> mishaps = List.of(
            "lose:host",
            "lose:relay",
            "lose:ledger",
            "lose:gateway",
            "lose:leader",
            "cut:gateway:ledger",
            "zone:leader");

    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--seconds", description = "How long each fault lasts.")
    int seconds = 10;

    @Option(names = "--stands-for", description = "The real objects and queries that a simulated one stands for.")
    int standsFor = 50;

    @Option(names = "--region-nodes", description = "Lets only so many nodes have regions.")
    int regionNodes = Integer.MAX_VALUE;

    @Option(names = "--cores", description = "Of each large machine.")
    int cores = Layout.USUAL_LARGE_CORES;

    @Option(names = "--large", description = "How many of the machines are large.")
    int large = Layout.USUAL_LARGE_MACHINES;

    @Option(names = "--density", description = "Multiplies the load. Raise --stands-for with it.")
    int density = 1;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Over which the queries start. At 0 it grows with the nodes.")
    int warmUpSeconds;

    @Option(
            names = "--trace",
            paramLabel = "MS",
            arity = "0..1",
            fallbackValue = "1000",
            description = "Prints a row for each such period, with its messages, started parts and busiest actors.")
    int traceMillis;

    public static void main(String[] args) {
        System.exit(new CommandLine(new DrillCommand()).execute(args));
    }

    @Override
    public Integer call() {
        List<Mishap> parsed = mishaps.stream()
                .filter(text -> !text.equals("calm"))
                .map(Mishap::parse)
                .toList();
        System.out.printf(
                ROW,
                "",
                "fresh",
                "fresh",
                "ack",
                "longest",
                "longest",
                "city-",
                "unapplied",
                "",
                "messages",
                "packets",
                "");
        System.out.printf(
                ROW,
                "ms",
                "p50",
                "p99",
                "p99",
                "write",
                "stale",
                "seconds",
                "samples",
                "cores",
                "a second",
                "a second",
                "at");
        var layout = new Layout(nodes, regionNodes, cores, large);
        var drill = new Drill(
                seed, layout, standsFor, density, warmUpSeconds > 0 ? warmUpSeconds : Drill.usualWarmUpSeconds(layout));
        Consumer<Drill.Span> printer =
                traceMillis > 0 ? span -> System.out.println("That was: " + span.what()) : DrillCommand::print;
        if (traceMillis > 0) {
            drill.trace(World.millis(traceMillis), (period, details) -> {
                print(period);
                System.out.println(details);
            });
        }
        printer.accept(drill.calm(seconds));
        System.out.println("  " + drill.roles());
        parsed.forEach(mishap -> drill.suffer(mishap, seconds).forEach(printer));
        return 0;
    }

    private static void print(Drill.Span span) {
        Waits.Figures waits = span.waits();
        System.out.printf(
                ROW,
                span.what(),
                waits.freshP50(),
                waits.freshP99(),
                waits.ackP99(),
                waits.longestWrite(),
                waits.longestStale(),
                "%.2f".formatted(span.citySeconds()),
                waits.unapplied(),
                "%.1f".formatted(span.cores()),
                span.messages(),
                span.packets(),
                span.busiest());
    }
}
