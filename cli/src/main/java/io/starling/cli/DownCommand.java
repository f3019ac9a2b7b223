package io.starling.cli;

import io.starling.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops the nodes that `up` started. The data stays.")
final class DownCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "D", description = "The cluster's folder. Default: ${DEFAULT-VALUE}.")
    Path folder = Path.of(UpCommand.DEFAULT_FOLDER);

    @Override
    public Integer call() throws IOException, InterruptedException {
        int stopped = LocalCluster.down(folder);
        System.out.println(
                stopped == 0
                        ? "No node was running in " + folder + "."
                        : "Stopped " + stopped + (stopped == 1 ? " node" : " nodes") + ". The data stays in " + folder
                                + ".");
        return 0;
    }
}
