package io.starling.server.api;

import io.starling.api.v1.InitReply;
import io.starling.api.v1.InitRequest;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.node.Node;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.server.disk.DataFolder;
import io.starling.server.metrics.NodeMetrics;
import io.starling.server.runtime.TestNode;
import io.starling.server.runtime.ThreadPlatform;
import io.starling.server.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;

/** A real cluster of one node in this process, with threads and a disk. */
final class OneNode implements AutoCloseable {
    final Ports ports;
    final NodeMetrics metrics = new NodeMetrics();
    private final DataFolder folder;
    private final ThreadPlatform platform;
    private final PatientPlatform patient;

    OneNode(Path data) throws Exception {
        String name = TestNode.freeName();
        folder = DataFolder.open(data, "test", name);
        platform = new ThreadPlatform(
                new Transport("test", name, null), 2, folder::diskOf, metrics::metersOf, (actor, failure) -> {
                    throw new AssertionError(actor + " failed", failure);
                });
        var settings = new NodeSettings(
                name, List.of(name), "api:1", "machine", "", 1, EnumSet.allOf(NodeSettings.Role.class));
        patient = new PatientPlatform(platform);
        ports = Node.start(settings, patient).ports().orElseThrow();
        ports.admin().init(InitRequest.getDefaultInstance(), new Reply<>() {
            @Override
            public void done(InitReply reply) {}

            @Override
            public void unavailable(String reason) {
                ports.admin().init(InitRequest.getDefaultInstance(), this);
            }
        });
        while (ports.queries().unready().isPresent()) {
            Thread.sleep(10);
        }
    }

    @Override
    public void close() throws IOException {
        patient.close();
        platform.close();
        platform.awaitLanes();
        folder.close();
    }
}
