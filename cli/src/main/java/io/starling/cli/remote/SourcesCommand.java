package io.starling.cli.remote;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.SourceStatus;
import io.starling.client.StarlingClient;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "sources", description = "Lists the queues that results wait for, such as ingest's, or retires one.")
public final class SourcesCommand implements Callable<Integer> {
    @Option(
            names = "--retire",
            paramLabel = "NAME",
            description = "Stop waiting for a source whose reader has stopped for good. Needs the admin role.")
    @Nullable
    String retired;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Override
    public Integer call() throws IOException {
        try (var client = server.connectBriefly()) {
            ClusterStatus status = ServerOptions.await(client.status());
            List<SourceStatus> sources = status.getSourcesList();
            if (retired != null) {
                // An admin who has chosen no space sees the sources of all, but is in default.
                boolean seesAll = status.getSpacesCount() > 1;
                retire(
                        client,
                        retired,
                        sources.stream()
                                .filter(each -> !seesAll || each.getSpace().equals(SpaceRules.DEFAULT))
                                .toList());
            } else {
                System.out.print(sources.isEmpty() ? "The cluster has no sources.\n" : toTable(sources));
            }
        }
        return 0;
    }

    /** The list tells a misspelt name, since the reply to a repeated call would not. */
    private static void retire(StarlingClient client, String name, List<SourceStatus> sources) {
        if (sources.stream().noneMatch(source -> source.getName().equals(name))) {
            throw BadInput.of(
                    "the cluster has no source %s; `starling sources` lists the names, and --space chooses the space",
                    BadInput.quote(name));
        }
        ServerOptions.await(client.sources().retire(name));
        System.out.println("Retired " + name + ". A reader that runs, now or later, registers it again.");
    }

    private static String toTable(List<SourceStatus> sources) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of("SOURCE", "WATERMARK", "PARTS", "BEHIND")));
        for (SourceStatus source : sources) {
            rows.add(List.of(
                    SpacesCommand.named(source.getSpace(), source.getName()),
                    source.getBehindMs() + " ms ago",
                    String.valueOf(source.getParts()),
                    String.valueOf(source.getPartsBehind())));
        }
        return Columns.align(rows);
    }
}
