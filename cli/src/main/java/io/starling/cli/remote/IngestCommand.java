package io.starling.cli.remote;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.cli.ingest.ClusterCalls;
import io.starling.cli.ingest.Destination;
import io.starling.cli.ingest.Job;
import io.starling.cli.ingest.KafkaOptions;
import io.starling.cli.ingest.Preflight;
import io.starling.client.StarlingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "ingest", description = "Writes the positions in Kafka topics to the cluster, until it is stopped.")
public final class IngestCommand implements Callable<Integer> {
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);
    private static final Duration USUAL_START = Duration.ofMillis(1500);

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
            System.err.flush();
        }));
        try {
            Destination destination;
            try (var asking = StarlingClient.connect(server.forJob(false))) {
                destination = Destination.of(new ClusterCalls(() -> stopped).await(asking::status), server.space);
            }
            // The client is not closed: after a failure that would wait for writes that the next run repeats anyway.
            var client = StarlingClient.connect(
                    destination.bind(server.forJob(!notLive).name("ingest")).retryFor(ClusterCalls.RETRY_FOR));
            var job = new Job(checkBrokers(), client, destination, () -> stopped);
            System.out.println(job.run(this::sayBehind, !notLive, untilCaughtUp));
        } finally {
            ended.countDown();
        }
        return 0;
    }

    private StarlingClient sayBehind() {
        return StarlingClient.connect(server.forJob(true).name("ingest").behind(() -> true));
    }

    /** A source is named after its Kafka cluster. So while the brokers are slow to answer, it is behind without a name. */
    private Preflight checkBrokers() throws IOException {
        var check = new FutureTask<>(() -> Preflight.check(kafka));
        var thread = new Thread(check, "preflight");
        thread.start();
        Uninterruptibles.joinUninterruptibly(thread, USUAL_START);
        try (var unused = check.isDone() || notLive ? null : sayBehind()) {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(check));
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNull(failure.getCause());
            Throwables.throwIfUnchecked(cause);
            throw (IOException) cause;
        }
    }
}
