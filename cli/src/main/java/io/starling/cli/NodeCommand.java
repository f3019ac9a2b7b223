package io.starling.cli;

import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.NodeSettings.Role;
import io.starling.cluster.env.Retention;
import io.starling.model.ClusterId;
import io.starling.server.net.HostPort;
import io.starling.server.process.NodeConfig;
import io.starling.server.process.NodeProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node, until it gets SIGTERM.", sortOptions = false)
final class NodeCommand implements Callable<Integer> {
    private static final int MOST_HOSTS = 64;
    private static final int MOST_DEFAULT_HOSTS = 8;
    private static final int LEAST_STOP_SECONDS = 3;

    @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The folder for its data.")
    Path folder = Path.of("");

    @Option(
            names = "--name",
            paramLabel = "HOST:PORT",
            description = "Where other nodes reach it. It is the node's name for good. Default: ${DEFAULT-VALUE}.")
    String name = "127.0.0.1:7100";

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            split = ",",
            description =
                    "The nodes through which it finds its cluster, the same on every node. Default: itself alone.")
    @Nullable
    List<String> seeds;

    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            defaultValue = "${env:STARLING_CLUSTER_ID:-}",
            description = "As init printed it. The node then joins no other cluster, and refuses another's folder."
                    + " Default: STARLING_CLUSTER_ID.")
    String clusterId = "";

    @Option(
            names = "--event-hours",
            paramLabel = "HOURS",
            description = "How long it keeps the events of fences. Default: 24.")
    double eventHours = Retention.DEFAULT.micros() / 3.6e9;

    @Option(
            names = "--event-gb",
            paramLabel = "GB",
            description = "The most room for those. Default: a quarter of the disk.")
    @Nullable
    Double eventGigabytes;

    @Option(names = "--api", paramLabel = "HOST:PORT", description = "Makes it a gateway, which clients reach here.")
    @Nullable
    String api;

    @Option(names = "--metrics", paramLabel = "HOST:PORT", description = "Serves /metrics here. A gateway needs none.")
    @Nullable
    String metrics;

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "Listens on this address, in place of the hosts above.")
    @Nullable
    String bind;

    @Option(
            names = "--cluster",
            paramLabel = "NAME",
            description = "Others are turned away. Default: ${DEFAULT-VALUE}.")
    String cluster = "starling";

    @Option(names = "--machine", description = "Nodes that share it fail together. Default: the host in --name.")
    @Nullable
    String machine;

    @Option(names = "--zone", description = "Copies are spread over zones, where there are several.")
    String zone = "";

    @Option(
            names = "--roles",
            paramLabel = "ROLE",
            split = ",",
            arity = "0..1",
            description = "Limits it to some of voter, ledger and regions. With no value, it is only a gateway.")
    @Nullable
    List<Role> roles;

    @Option(
            names = "--hosts",
            paramLabel = "N",
            description = "Threads that own regions. Default: half the cores, up to 8.")
    int hosts = Math.max(1, Math.min(MOST_DEFAULT_HOSTS, Runtime.getRuntime().availableProcessors() / 2));

    /**
     * Gains only a test of regions on every node, so turn it on for that alone. It is off because more working hosts
     * mean longer rounds and more cores. See journal 840.
     */
    @Option(
            names = "--eager",
            defaultValue = "${env:STARLING_EAGER:-false}",
            description = "Has it own regions even where the cluster would let it sleep, which costs cores and time."
                    + " Default: STARLING_EAGER, or false.")
    boolean eager;

    @Option(names = "--tls", paramLabel = "DIR", description = "A folder with ca.crt, tls.crt and tls.key.")
    @Nullable
    Path tlsFolder;

    @Option(
            names = "--tokens",
            paramLabel = "FILE",
            description = "The tokens that clients must show. It may change while the node runs.")
    @Nullable
    Path tokensFile;

    @Option(
            names = "--allow-origin",
            paramLabel = "ORIGIN",
            split = ",",
            description = "Another site whose pages may call, such as https://ops.example.")
    List<String> origins = List.of();

    /** Spares making certificates and tokens. It is off since a forgotten flag must expose nothing. Turn it on only in a closed test network. See journal 1080. */
    @Option(
            names = "--open",
            description = "Listens beyond loopback without TLS or tokens. Anyone there can do anything, and a client"
                    + " without the cluster's id cannot tell it from another at the same addresses.")
    boolean open;

    @Option(names = "--log", paramLabel = "FILE", description = "Logs to FILE.0 and FILE.1, 8 MB each, not to stderr.")
    @Nullable
    Path logFile;

    @Option(
            names = "--stop-within",
            paramLabel = "SECONDS",
            description = "How long it may take to hand over after SIGTERM. Keep it below what your supervisor allows."
                    + " Default: ${DEFAULT-VALUE}.")
    int stopSeconds = 13;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (stopSeconds < LEAST_STOP_SECONDS) {
            throw new IllegalArgumentException(
                    "--stop-within is " + stopSeconds + ", and must be at least " + LEAST_STOP_SECONDS + ".");
        }
        NodeConfig config = config();
        if (logFile != null) {
            Logs.toFile(logFile);
        }
        Logs.neverBlock();
        var node = new AtomicReference<@Nullable NodeProcess>();
        var hook = new Thread(() -> stop(node.get()), "shutdown");
        // A node may wait at its start for as long as its cluster is not upgraded, and be stopped meanwhile.
        Runtime.getRuntime().addShutdownHook(hook);
        NodeProcess.prepareJvm(config);
        try {
            while (true) {
                var started = new NodeProcess(config, Main.release());
                node.set(started);
                started.awaitRestart();
                node.set(null);
            }
        } finally {
            NodeProcess.flushLog();
            Runtime.getRuntime().removeShutdownHook(hook);
        }
    }

    /** After a signal the JVM would exit with 128 plus its number, which a supervisor takes for a failure. */
    private void stop(@Nullable NodeProcess node) {
        if (node != null) {
            node.stop(Duration.ofSeconds(stopSeconds));
        }
        NodeProcess.flushLog();
        Runtime.getRuntime().halt(0);
    }

    NodeConfig config() throws UnknownHostException {
        if (hosts < 1 || hosts > MOST_HOSTS) {
            throw new IllegalArgumentException("--hosts is " + hosts + ", and must be from 1 to " + MOST_HOSTS + ".");
        }
        if (!(eventHours > 0) || (eventGigabytes != null && !(eventGigabytes > 0))) {
            throw new IllegalArgumentException("--event-hours and --event-gb must be more than 0.");
        }
        EnumSet<Role> allowed = EnumSet.allOf(Role.class);
        if (roles != null) {
            allowed.retainAll(roles);
        }
        var settings = new NodeSettings(
                callable(name),
                seeds(),
                api == null ? "" : callable(api),
                Objects.requireNonNullElse(machine, HostPort.parse(name).host()),
                zone,
                hosts,
                allowed,
                ClusterId.parse(clusterId),
                new Retention(
                        (long) Math.ceil(eventHours * 3.6e9),
                        eventGigabytes == null ? 0 : (long) Math.ceil(eventGigabytes * 1e9)),
                eager);
        var listeners = new NodeConfig.Listeners(listener(name).orElseThrow(), listener(api), listener(metrics));
        var security =
                new NodeConfig.Security(Optional.ofNullable(tlsFolder), Optional.ofNullable(tokensFile), origins, open);
        return new NodeConfig(
                cluster,
                settings,
                folder,
                listeners,
                security,
                Runtime.getRuntime().availableProcessors());
    }

    private List<String> seeds() {
        return Objects.requireNonNullElse(seeds, List.of(name)).stream()
                .map(this::callable)
                .distinct()
                .toList();
    }

    private String callable(String address) {
        if (List.of("0.0.0.0", "[::]").contains(HostPort.parse(address).host())) {
            throw new IllegalArgumentException("Nobody can call " + address
                    + ". Give an address that others can reach, and add --bind 0.0.0.0 to listen on all.");
        } else if (tlsFolder != null && address.contains("_")) {
            throw new IllegalArgumentException(
                    "TLS allows no underscore in a name, as in " + address + ". Give that host an alias without one.");
        }
        return address;
    }

    private Optional<InetSocketAddress> listener(@Nullable String address) throws UnknownHostException {
        if (address == null) {
            return Optional.empty();
        }
        HostPort given = HostPort.parse(address);
        return Optional.of((bind == null ? given : new HostPort(bind, given.port())).resolve());
    }
}
