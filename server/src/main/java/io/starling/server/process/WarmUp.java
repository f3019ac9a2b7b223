package io.starling.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.node.rehearsal.GridRehearsal;
import io.starling.cluster.node.rehearsal.ShortageRehearsal;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Filter;
import java.util.logging.Handler;
import java.util.logging.LogManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rehearsals once beside a node that has just started, as far as that node is large enough to gain by them. */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** On fewer, it would take the time of the node's first work. */
    private static final int LEAST_CORES = 4;

    private static final long LEAST_HEAP_BYTES = 1L << 30;
    private static final String OPTIMIZING_LEVEL = "4";

    private WarmUp() {}

    static void start(NodeSettings settings, int cores, long heapBytes) {
        if (settings.regionHosts() > 0 && cores > 1 && isOptimizing()) {
            var unused = CompletableFuture.supplyAsync(GridRehearsal::run).exceptionally(failure -> {
                LOG.warn("A rehearsal failed, so the first query may be slow", failure);
                return 0;
            });
        }
        boolean hasQueries = settings.gateway() || settings.regionHosts() > 0;
        if (!hasQueries || cores < LEAST_CORES || heapBytes < LEAST_HEAP_BYTES || !isOptimizing()) {
            return;
        }
        var thread = new Thread(() -> ShortageRehearsal.run(new NoMeters()), "rehearsal");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failed, failure) ->
                LOG.warn("A rehearsal failed, so the first shortage of a tag may be slow", failure));
        long id = thread.getId();
        for (Handler handler : LogManager.getLogManager().getLogger("").getHandlers()) {
            // Its hosts and failovers are not the cluster's.
            Filter usual = Objects.requireNonNullElse(handler.getFilter(), line -> true);
            handler.setFilter(
                    line -> (line.getLongThreadID() != id || line.getThrown() != null) && usual.isLoggable(line));
        }
        thread.start();
    }

    private static boolean isOptimizing() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return jvm != null && jvm.getVMOption("TieredStopAtLevel").getValue().equals(OPTIMIZING_LEVEL);
    }
}
