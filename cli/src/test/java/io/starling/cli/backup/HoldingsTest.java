package io.starling.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.cluster.env.Level;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore reads first, in a cluster that is busy with other exports. */
class HoldingsTest {
    private static final long CLUSTER = 0xc;
    private static final int BUSY_FOR = 10;

    private final AtomicInteger exports = new AtomicInteger();
    private final AtomicInteger waits = new AtomicInteger();
    private final Server server = NettyServerBuilder.forAddress(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new BusyGateway())
            .build();

    @TempDir
    Path folder = Path.of("");

    private final class BusyGateway extends StarlingGrpc.StarlingImplBase {
        @Override
        public void status(StatusRequest request, StreamObserver<ClusterStatus> replies) {
            replies.onNext(ClusterStatus.newBuilder()
                    .setLevel(Level.SIX)
                    .setClusterId(Long.toHexString(CLUSTER))
                    .build());
            replies.onCompleted();
        }

        /** In the words of release 0.7.0. */
        @Override
        public void export(ExportRequest request, StreamObserver<ExportPart> parts) {
            exports.incrementAndGet();
            if (waits.get() < BUSY_FOR) {
                parts.onError(Status.UNAVAILABLE
                        .withDescription(
                                "The export cannot go on at node a: it already serves 2 exports. Start it again.")
                        .asException());
            } else {
                parts.onNext(ExportPart.newBuilder().setSnapshot(1).build());
                parts.onCompleted();
            }
        }
    }

    @AfterEach
    void stop() {
        server.shutdownNow();
    }

    @Test
    void itWaitsForItsTurnHoweverLongThatTakes() throws IOException {
        try (var client = connect(Duration.ofMillis(100))) {
            Backups.scan(client::export, part -> {}, line -> waits.incrementAndGet());

            assertThat(waits.get()).isGreaterThanOrEqualTo(BUSY_FOR);
        }
    }

    @Test
    void onlyAnotherSpacesBackupNeedsAnExport() throws IOException {
        waits.set(BUSY_FOR);
        try (var client = connect(Duration.ofMinutes(1))) {
            Holdings.ofOne(client, backupOf(CLUSTER), line -> {});
            Holdings.ofAll(client, List.of(backupOf(CLUSTER)), line -> {});
            assertThat(exports).hasValue(0);

            Holdings.ofOne(client, backupOf(CLUSTER + 1), line -> {});
            Holdings.ofAll(client, List.of(backupOf(CLUSTER + 1)), line -> {});
            assertThat(exports).hasValue(2);
        }
    }

    private StarlingClient connect(Duration timeout) throws IOException {
        return StarlingClient.connect(
                ClientOptions.servers("127.0.0.1:" + server.start().getPort())
                        .pinned(true)
                        .timeout(timeout));
    }

    private SavedSpace backupOf(long cluster) throws IOException {
        Path file = HandMadeBackup.write(
                folder,
                ExportPart.newBuilder().setCluster(cluster).setSnapshot(1).build());
        return SavedSpace.allIn(file).get(SpaceRules.DEFAULT);
    }
}
