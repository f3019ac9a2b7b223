package io.starling.cli.formats;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.cli.remote.NodeCaller;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.env.Retention;
import io.starling.cluster.node.Node;
import io.starling.server.api.Access;
import io.starling.server.api.ApiServer;
import io.starling.server.disk.DataFolder;
import io.starling.server.runtime.ThreadPlatform;
import io.starling.server.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A cluster of one node in this process. A folder serves only one name, so that is fixed, and nothing listens there. */
final class FixtureNode implements AutoCloseable {
    static final String NAME = "127.0.0.1:7100";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Or a fixture's events would be gone the day after it was written. */
    private static final Retention FOR_EVER = new Retention(TimeUnit.DAYS.toMicros(50 * 365), 0);

    final StarlingClient client;
    private final DataFolder folder;
    private final ThreadPlatform platform;
    private final ApiServer server;

    FixtureNode(Path data) throws IOException {
        this(data, 0);
    }

    FixtureNode(Path data, long clusterId) throws IOException {
        boolean isNew = !Files.exists(data.resolve("sequencer"));
        folder = DataFolder.open(data, "starling", NAME);
        folder.adopt();
        platform = new ThreadPlatform(
                new Transport("starling", NAME, null), 2, folder::diskOf, actor -> new NoMeters(), (actor, failure) -> {
                    throw new AssertionError(actor + " failed", failure);
                });
        var settings = new NodeSettings(
                NAME,
                List.of(NAME),
                "127.0.0.1:7000",
                "machine",
                "",
                1,
                EnumSet.allOf(NodeSettings.Role.class),
                clusterId,
                FOR_EVER,
                false);
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = ApiServer.start(
                Node.start(settings, platform, folder.level("test"), () -> {})
                        .ports()
                        .orElseThrow(),
                new ApiServer.Setup(anyPort, settings.api(), Access.open(), null, 1, new NoMeters(), () -> ""));
        if (isNew) {
            InitReply reply =
                    NodeCaller.initLocal("127.0.0.1:" + server.address().getPort(), InitRequest.getDefaultInstance());
            if (reply.hasRefusal()) {
                throw new IOException(reply.getRefusal());
            }
        }
        client = StarlingClient.connect(options(address()));
    }

    static void unzip(Path archive, Path data) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = data.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
    }

    StarlingClient connect(String space) {
        return StarlingClient.connect(options(address()).space(space));
    }

    String address() {
        return "127.0.0.1:" + server.address().getPort();
    }

    static ClientOptions options(String address) {
        return ClientOptions.servers(address).pinned(true).timeout(PATIENCE).retryFor(PATIENCE);
    }

    /** All parts of an export, as one. */
    ExportPart export() throws InterruptedException {
        return export(client);
    }

    /** A node that has been starved for a moment refuses an export, as it should, so this asks again. */
    static ExportPart export(StarlingClient client) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                return exportOnce(client);
            } catch (StarlingException e) {
                if (!String.valueOf(e.getMessage()).contains("has not reached a majority")
                        || System.nanoTime() - deadline > 0) {
                    throw e;
                }
                Thread.sleep(100);
            }
        }
    }

    private static ExportPart exportOnce(StarlingClient client) throws InterruptedException {
        var all = ExportPart.newBuilder();
        try (var export = client.export()) {
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                all.mergeFrom(part);
            }
        }
        return all.build();
    }

    @Override
    public void close() throws IOException {
        client.close();
        server.close();
        platform.close();
        platform.awaitLanes();
        folder.close();
    }
}
