package io.starling.cli.demo;

import io.starling.cli.local.FreePorts;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Shows Starling at work, and leaves nothing behind. */
@Command(
        name = "demo",
        sortOptions = false,
        description = "Starts a local cluster and a simulated city, opens the live map, and checks the answers.")
public final class DemoCommand implements Callable<Integer> {
    /** The measures of every second are kept, so a demo that was forgotten must end. */
    private static final int MOST_SECONDS = 7200;

    private static final int LEAST_NODES = 3;
    private static final int MOST_NODES = 8;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(
            names = "--seconds",
            paramLabel = "T",
            description = "Stop T seconds after the city has filled, and exit 0 only if all was right."
                    + " Default: at Ctrl-C, or after two hours.")
    private int seconds = MOST_SECONDS;

    @Option(names = "--nodes", paramLabel = "N", description = "From 3 to 8. Default: 3.")
    private int nodes = LEAST_NODES;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The map's port. The nodes use the next 16. Default: any that are free.")
    private @Nullable Integer port;

    @Option(names = "--no-browser", description = "Do not open the map.")
    private boolean noBrowser;

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireWithin("--seconds", seconds, 1, MOST_SECONDS);
        requireWithin("--nodes", nodes, LEAST_NODES, MOST_NODES);
        int mapPort = port != null ? port : FreePorts.find(1 + 2 * MOST_NODES);
        requireWithin("--port", mapPort, 1, 65_535 - 2 * MOST_NODES);
        try (var ending = new Ending();
                var cluster = DemoCluster.create(nodes, mapPort + 1)) {
            return new Demo(cluster, ending, seconds).run(mapPort, noBrowser ? address -> {} : Browser::open);
        }
    }

    private void requireWithin(String option, int value, int least, int most) {
        if (value < least || value > most) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(),
                    option + " must be from " + least + " to " + most + ", not " + value);
        }
    }
}
