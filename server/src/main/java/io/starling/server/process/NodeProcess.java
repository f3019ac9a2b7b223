package io.starling.server.process;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.cluster.agent.Agent;
import io.starling.cluster.consensus.RaftConsensus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Cores;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.ledger.FullDisk;
import io.starling.cluster.node.Node;
import io.starling.server.disk.DataFolder;
import io.starling.server.disk.TempFolder;
import io.starling.server.net.Tls;
import io.starling.server.runtime.ForkedJobs;
import io.starling.server.runtime.HeapWatch;
import io.starling.server.runtime.Slots;
import io.starling.server.runtime.ThreadPlatform;
import io.starling.server.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.logging.Handler;
import java.util.logging.LogManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node that this process is. Any uncaught failure ends the process, since the other nodes can carry on. */
public final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final int FAILED_EXIT_CODE = 70;
    private static final Duration LEAVING = Duration.ofSeconds(1);

    private final NodeSettings settings;
    private final DataFolder folder;
    private final ThreadPlatform platform;
    private final Node node;
    private final ExecutorService heapWatch;
    private final CountDownLatch restart = new CountDownLatch(1);
    private final Optional<PublicPorts> publicPorts;

    /** Comes once, before the process starts its node. */
    public static void prepareJvm(NodeConfig config) {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt(thread.getName(), failure));

        HeapSizer.start(!config.listeners().nodes().getAddress().isLoopbackAddress());
    }

    /** Starts the node, which joins its cluster in the background. */
    public NodeProcess(NodeConfig config, String release) throws IOException {
        settings = config.settings();
        Optional<Path> tlsFolder = config.security().tlsFolder();
        Tls tls = tlsFolder.isPresent() ? Tls.load(tlsFolder.get()) : null;
        boolean hasPublicPort = config.listeners().api().isPresent()
                || config.listeners().metrics().isPresent();
        publicPorts = hasPublicPort ? Optional.of(new PublicPorts(config, tls)) : Optional.empty();
        Function<String, Meters> metersOf =
                publicPorts.isPresent() ? publicPorts.get()::metersOf : actor -> new NoMeters();

        folder = DataFolder.open(config.folder(), config.cluster(), settings.name());
        TempFolder.fallBackTo(config.folder());
        var transport = new Transport(config.cluster(), settings.name(), tls);
        platform = new ThreadPlatform(transport, config.cores(), folder::diskOf, metersOf, NodeProcess::halt);
        heapWatch = HeapWatch.start(platform.room());
        // The port comes first, so that a second process with a running node's name fails before it says anything.
        platform.listen(config.listeners().nodes());
        if (UpgradeGate.holdsBack(folder)) {
            var voters = RaftConsensus.votersOn(folder.diskOf("sequencer"));
            new UpgradeGate(
                            settings.name(),
                            settings.seeds(),
                            voters,
                            settings.clusterId(),
                            platform,
                            transport.versions())
                    .await(folder.isOfEarlierFormat());
        } else if (folder.isOutdated()) {
            UpgradeGate.warnOfStrangers(settings.seeds());
        }
        folder.adopt();

        Agent.finishRecovery(settings, slot -> folder.diskOf(Slots.name(slot)));
        // Only now, since a replay could take a copy beyond the step that a recovery has planned for it.
        var cores = new Cores(platform.cores(), ForkedJobs::inParallel);
        new FullDisk(folder.diskOf(Slots.name(Address.LEDGER)), settings.events(), platform.heapBytes(), cores)
                .makeRoom();
        node = Node.start(settings, platform, folder.level(release), restart::countDown);
        if (publicPorts.isPresent()) {
            publicPorts.get().listen(node.admin(), node.ports(), platform.watchdog(), platform.room());
            publicPorts.get().reportTo(node.admin());
        }
        WarmUp.start(settings, platform.cores(), platform.heapBytes());
        LOG.info(
                "Node {} of the cluster '{}' started {} TLS, with {} region hosts and the seeds {}. {}",
                settings.name(),
                config.cluster(),
                tls == null ? "without" : "with",
                settings.hosts(),
                settings.seeds(),
                settings.gateway() ? "Clients reach it at " + settings.api() + "." : "It is no gateway.");
    }

    /**
     * Hands the node's work to the others if they can take it, and stops. The folder stays locked until the process ends, since a
     * write to it may still be under way, and a disk that hangs must not hold up the stop.
     */
    public void stop(Duration within) {
        long startNanos = System.nanoTime();
        LOG.info("Stopping: {}.", new Handover(node.admin(), settings.name(), System::nanoTime).run(within));
        Duration spare = within.minus(Handover.CLOSING).minusNanos(System.nanoTime() - startNanos);
        publicPorts.ifPresent(ports -> ports.close(spare));
        leaveTheVoters();
        platform.close();
    }

    /** Returns only if a recovery needs the node started again, and has stopped it by then. */
    public void awaitRestart() throws IOException, InterruptedException {
        restart.await();
        publicPorts.ifPresent(ports -> ports.close(Duration.ZERO));
        platform.close();
        platform.awaitLanes();
        heapWatch.shutdown();
        folder.close();
    }

    private void leaveTheVoters() {
        var left = new CountDownLatch(1);
        node.leave().accept(left::countDown);
        if (!Uninterruptibles.awaitUninterruptibly(left, LEAVING)) {
            LOG.info("Most voters are out of reach, so the next start is like one after a crash.");
        }
    }

    /** Lets the log's last lines out before the process ends. */
    public static void flushLog() {
        for (Handler handler : LogManager.getLogManager().getLogger("").getHandlers()) {
            handler.flush();
        }
    }

    private static void halt(String where, Throwable failure) {
        try {
            LOG.error("The node stops, because its {} failed: {}", where, failure.getMessage(), failure);
            flushLog();
        } finally {
            Runtime.getRuntime().halt(FAILED_EXIT_CODE);
        }
    }
}
