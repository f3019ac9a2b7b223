package io.starling.cli;

import io.starling.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = {
            "Starts a cluster of processes on loopback, and returns when it serves.",
            "Run again, it starts the nodes that are down, and adds nodes if --nodes has grown."
        })
final class UpCommand implements Callable<Integer> {
    static final String DEFAULT_FOLDER = "starling-data";

    @Option(names = "--dir", paramLabel = "D", description = "The cluster's folder. Default: ${DEFAULT-VALUE}.")
    Path folder = Path.of(DEFAULT_FOLDER);

    @Option(names = "--nodes", paramLabel = "N", description = "Default: as before, or 3.")
    @Nullable
    Integer nodes;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Node i of the first eight serves clients on P + i. Default: as before, or 7000.")
    @Nullable
    Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(folder, nodes, port);
        cluster.up(System.err::println);
        System.out.println("The cluster serves at " + String.join(",", cluster.gateways()) + ". Its map is at http://"
                + cluster.gateways().get(0) + "/");
        return 0;
    }
}
