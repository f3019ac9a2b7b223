package io.starling.cli.remote;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.starling.cli.ingest.Ingest;
import io.starling.cli.ingest.KafkaOptions;
import io.starling.cli.ingest.Lag;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Logger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "ingest", description = "Writes the positions in Kafka topics to the cluster, until it is stopped.")
public final class IngestCommand implements Callable<Integer> {
    private static final Logger LOG = Logger.getLogger(IngestCommand.class.getName());
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);
    private static final Set<Status.Code> PASSING = Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

    @Mixin
    KafkaOptions kafka = new KafkaOptions();

    @Option(names = "--until-caught-up", description = "Stop at the end of the partitions.")
    boolean untilCaughtUp;

    @Option(names = "--not-live", description = "The records are history, whose waits make nobody's results stale.")
    boolean notLive;

    @Mixin
    ServerOptions server = new ServerOptions();

    private volatile boolean stopped;

    @Override
    public Integer call() throws IOException {
        var ended = new CountDownLatch(1);
        // Leaving the group hands the partitions on at once. A process that cannot do that in time loses nothing.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopped = true;
            if (!Uninterruptibles.awaitUninterruptibly(ended, TIME_TO_STOP)) {
                System.err.println("Stopped before the last commit. The next run will repeat some records.");
            }
        }));
        try {
            var lag = new Lag();
            // The client is not closed: after a failure that would wait for writes that the next run repeats anyway.
            var client = StarlingClient.connect(
                    server.forJob(!notLive).retryFor(Ingest.RETRY_FOR).behind(() -> lag.isBehind(System.nanoTime())));
            if (awaitCluster(client)) {
                System.out.println(Ingest.run(kafka, client, lag, untilCaughtUp, () -> stopped));
            }
        } finally {
            ended.countDown();
        }
        return 0;
    }

    /** Returns false if it was stopped meanwhile. */
    private boolean awaitCluster(StarlingClient client) {
        long deadline = System.nanoTime() + Ingest.RETRY_FOR.toNanos();
        while (!stopped) {
            try {
                ServerOptions.await(client.status());
                return true;
            } catch (StarlingException failure) {
                if (!PASSING.contains(failure.code()) || System.nanoTime() - deadline >= 0) {
                    throw failure;
                }
                LOG.warning("Waiting for the cluster: " + failure.getMessage());
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
        return false;
    }
}
