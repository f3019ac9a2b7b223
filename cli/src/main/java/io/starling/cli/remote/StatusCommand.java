package io.starling.cli.remote;

import io.starling.api.v1.ClusterStatus;
import io.starling.server.api.json.ResultWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Shows what is late and why, the nodes, the copies and the regions. Exits with 3 on trouble.")
public final class StatusCommand implements Callable<Integer> {
    private static final int ROWS = 20;
    private static final int TROUBLE = 3;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(names = "--json", description = "Everything, as a line of JSON.")
    boolean asJson;

    @Option(names = "--all", description = "Every row, instead of the " + ROWS + " that matter most in each table.")
    boolean all;

    @Override
    public Integer call() throws IOException {
        try (var client = server.connectBriefly();
                var json = Output.json()) {
            ClusterStatus cluster = ServerOptions.await(client.status());
            var report = new StatusReport(cluster, all ? Integer.MAX_VALUE : ROWS);
            if (asJson) {
                new ResultWriter(json).status(cluster);
            } else {
                System.out.print(report.text());
            }
            return report.problems().isEmpty() ? 0 : TROUBLE;
        }
    }
}
