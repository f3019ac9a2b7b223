package io.starling.cli.remote;

import io.starling.api.CallHeaders;
import io.starling.api.v1.NodeStatus;
import io.starling.client.StarlingClient;
import io.starling.verify.check.Fault;
import io.starling.verify.check.Verdict;
import io.starling.verify.drive.Box;
import io.starling.verify.drive.Recorder;
import io.starling.verify.drive.Target;
import io.starling.verify.drive.Troubles;
import io.starling.verify.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = {
            "Records light traffic through every gateway, and checks it against the promises.",
            "It uses ids and tags of its own, so it can run beside other traffic, and through any fault.",
            "Your own queries see its 120 objects, unless their filters leave them out.",
            "Given one server, it finds the other gateways. Given several, it speaks to those directly."
        })
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(names = "--seconds", paramLabel = "T", description = "How long to record. Default: ${DEFAULT-VALUE}.")
    double seconds = 30;

    @Option(names = "--until", paramLabel = "FILE", description = "Stop sooner, when this file exists.")
    @Nullable
    Path until;

    @Option(names = "--record", paramLabel = "FILE", description = "Keep the record. A failed one is always kept.")
    @Nullable
    Path record;

    @Option(names = "--check", paramLabel = "FILE", description = "Only check a record. Needs no cluster.")
    @Nullable
    Path check;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "Lines of START END NAME [CUT-OFF-GATEWAY...], in seconds since 1970. Read after the run.")
    @Nullable
    Path faults;

    @Option(
            names = "--box",
            paramLabel = "W,S,E,N",
            split = ",",
            hideParamSyntax = true,
            defaultValue = "12.96,52.23,13.84,52.77",
            description = "Where most objects move. Choose where your regions are. Default: the bench's city.")
    List<Double> box = List.of();

    @Option(
            names = "--filler",
            paramLabel = "LINES",
            description =
                    "Put so many bad lines before a write every 2 s, which then waits unread. That makes everybody's results stale.")
    int fillerLines;

    /**
     * Faults mostly make all results stale, so only this shows that a late write marks the right ones: with it, {@code verify} caught four
     * of five planted bugs. It is off since other people's queries near those writes turn stale too. Turn it on where nobody relies on
     * the cluster, at level 7. See journal/870-checking-local-staleness.md.
     */
    @Option(
            names = "--late",
            description =
                    "Have about two writes a second refused, and left missing for a while. That makes results near them stale.")
    boolean late;

    /**
     * It checks results by road, also while their map is replaced. It is off since it needs an admin's token and level 7, and counts
     * among the space's maps. Turn it on wherever those allow. See journal/931-judging-answers-by-road.md.
     */
    @Option(
            names = "--roads",
            description = "Also rank by road, on a small map of its own that it keeps replacing. Needs the role admin.")
    boolean roads;

    @Option(
            names = "--spaces",
            paramLabel = "NAME",
            split = ",",
            description = "Run in all of these at once, with the same ids. Each has its own record, FILE.NAME.")
    List<String> spaces = List.of();

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String fleet = "verify-" + UUID.randomUUID().toString().substring(0, 8);
        if (check != null || spaces.isEmpty()) {
            return judge(check != null ? check : record(server, fleet, seed, record));
        }
        Map<String, FutureTask<Path>> runs = new LinkedHashMap<>();
        for (String space : new LinkedHashSet<>(spaces)) {
            long own = seed + runs.size();
            var run = new FutureTask<>(
                    () -> record(server.in(space), fleet, own, record == null ? null : Path.of(record + "." + space)));
            runs.put(space, run);
            new Thread(run, "verify-" + space).start();
        }
        int exitCode = 0;
        for (var run : runs.entrySet()) {
            try {
                Path file = run.getValue().get();
                System.out.println("In the space " + run.getKey() + ":");
                exitCode |= judge(file);
            } catch (ExecutionException failure) {
                throw new CompletionException(failure.getCause());
            }
        }
        return exitCode;
    }

    private int judge(Path file) throws IOException {
        if (faults != null && !Files.isReadable(faults)) {
            throw new IOException("Cannot read " + faults + ". Check the record again with --check " + file + ".");
        }
        Verdict verdict = Verdict.of(
                reader -> HistoryFile.read(file, reader),
                faults == null ? List.of() : Fault.parse(Files.readAllLines(faults)));
        boolean passed = verdict.violations().isEmpty();
        if (passed && check == null && record == null) {
            Files.delete(file);
        } else {
            System.out.println("Record: " + file + ", " + Files.size(file) / 1000 + " kB");
        }
        verdict.report().forEach(System.out::println);
        return passed ? 0 : 1;
    }

    private Path record(ServerOptions where, String fleet, long ownSeed, @Nullable Path kept) throws IOException {
        if (box.size() != 4) {
            throw new IllegalArgumentException("--box takes four numbers, WEST,SOUTH,EAST,NORTH, not " + box + ".");
        }
        if (fillerLines < 0 || fillerLines > 10_000_000) {
            throw new IllegalArgumentException("--filler takes 0 to 10000000 lines, not " + fillerLines + ".");
        }
        var city = new Box(box.get(0), box.get(1), box.get(2), box.get(3));
        try (StarlingClient client = where.connect()) {
            var target = new Target(
                    gateways(client), headers(where), server.tls || server.authority != null, server.authority);
            Path file = kept != null ? kept : Files.createTempFile("starling-", ".history");
            long startNanos = System.nanoTime();
            BooleanSupplier over =
                    () -> System.nanoTime() - startNanos > seconds * 1e9 || (until != null && Files.exists(until));
            try (var history = new HistoryFile(file)) {
                System.err.println("Recording through " + String.join(", ", target.gateways()));
                Recorder.run(
                        target, client, fleet, city, ownSeed, new Troubles(fillerLines, late), roads, over, history);
            }
            return file;
        }
    }

    private List<String> gateways(StarlingClient client) {
        if (server.servers.size() > 1) {
            return server.servers.stream().distinct().toList();
        }
        return ServerOptions.await(client.status()).getNodesList().stream()
                .map(NodeStatus::getApi)
                .filter(api -> !api.isEmpty())
                .toList();
    }

    private static Map<String, String> headers(ServerOptions where) {
        Map<String, String> headers = new TreeMap<>();
        if (where.token != null && !where.token.isEmpty()) {
            headers.put("authorization", "Bearer " + where.token);
        }
        if (!where.space.isEmpty()) {
            headers.put(CallHeaders.SPACE.name(), where.space);
        }
        return headers;
    }
}
