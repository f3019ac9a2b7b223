package io.starling.server.process;

import io.netty.channel.EventLoopGroup;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import io.starling.server.api.Access;
import io.starling.server.api.ApiServer;
import io.starling.server.api.MountNotes;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Scope;
import io.starling.server.disk.NoteFiles;
import io.starling.server.metrics.MetricsPort;
import io.starling.server.metrics.NodeMetrics;
import io.starling.server.net.Sockets;
import io.starling.server.net.Tls;
import io.starling.server.runtime.Watchdog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a node offers to clients and to Prometheus. A node with neither port never loads this class or its libraries. */
final class PublicPorts {
    private static final int CORES_PER_THREAD = 2;
    private static final int MOST_THREADS = 16;

    private final NodeConfig.Listeners listeners;
    private final @Nullable Tls tls;
    private final String publicAddress;
    private final Access access;
    private final NodeMetrics metrics = new NodeMetrics();
    private final int apiThreads;
    private @Nullable EventLoopGroup metricsLoop;
    private @Nullable ApiServer api;
    private @Nullable ScheduledExecutorService tokenWatch;

    PublicPorts(NodeConfig config, @Nullable Tls tls) throws IOException {
        listeners = config.listeners();
        publicAddress = config.settings().api();
        this.tls = tls;
        Optional<Path> tokens = config.security().tokensFile();
        access = (tokens.isPresent() ? Access.fromFile(tokens.get()) : Access.open())
                .withOrigins(config.security().origins());
        if (tokens.isPresent()) {
            var notes = NoteFiles.of(
                    System.getenv().getOrDefault(NoteFiles.STATE_HOME, ""),
                    config.cluster(),
                    config.settings().name(),
                    tokens.get().toAbsolutePath().toString());
            new MountNotes(notes, notes.owner(), Path.of("/proc")).check(tokens.get());
        }
        if (config.security().tlsFolder().isPresent()) {
            metrics.watchCertificates(config.security().tlsFolder().get());
        }
        apiThreads = Math.min(MOST_THREADS, Math.max(Math.min(2, config.cores()), config.cores() / CORES_PER_THREAD));
    }

    Meters metersOf(String actor) {
        return metrics.metersOf(actor);
    }

    void listen(AdminPort admin, Optional<Ports> ports, Watchdog watchdog, NodeRoom room) throws IOException {
        if (ports.isPresent()) {
            InetSocketAddress address = listeners.api().orElseThrow();
            try {
                api = ApiServer.start(
                        ports.get(),
                        new ApiServer.Setup(
                                address, publicAddress, access, tls, apiThreads, metersOf("public"), metrics::text),
                        room);
                api.loops().forEach(watchdog::watchLoop);
            } catch (IOException e) {
                throw Sockets.cannotListen(address, e);
            }
        }
        if (listeners.metrics().isPresent()) {
            metricsLoop = Sockets.newGroup("metrics", 1);
            MetricsPort.listen(
                    listeners.metrics().get(),
                    metricsLoop,
                    tls == null ? null : tls.fromClients(),
                    access,
                    shownMetrics(admin, ports));
        }
    }

    Function<Caller, String> shownMetrics(AdminPort admin, Optional<Ports> ports) {
        return caller -> Scope.shownMetrics(metrics.text(), caller, Scope.mayBeShared(admin, ports));
    }

    /** Has the status name the faults of the tokens file, also while nobody calls this node. */
    void reportTo(AdminPort admin) {
        if (!access.isOpen()) {
            tokenWatch = access.reportTo(admin);
        }
    }

    /** Takes the time that the node can spare for open writes. */
    void close(Duration spare) {
        if (tokenWatch != null) {
            tokenWatch.shutdown();
        }
        if (api != null) {
            api.close(spare);
        }
        if (metricsLoop != null) {
            metricsLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
        }
    }
}
