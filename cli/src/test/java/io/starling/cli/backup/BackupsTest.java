package io.starling.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StoredObject;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupsTest {
    /** The client gives the second code when a gateway falls silent. */
    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "DEADLINE_EXCEEDED"})
    void anExportThatBreaksOffStartsAgain(Status.Code code, @TempDir Path folder) throws Exception {
        var exports = new AtomicInteger();
        var gateway = new StarlingGrpc.StarlingImplBase() {
            @Override
            public void export(ExportRequest request, StreamObserver<ExportPart> parts) {
                var part = ExportPart.newBuilder().setSnapshot(exports.incrementAndGet());
                parts.onNext(part.clone()
                        .addObjects(StoredObject.newBuilder().setId("car"))
                        .build());
                if (exports.get() == 1) {
                    parts.onError(code.toStatus().asException());
                } else {
                    parts.onNext(part.build());
                    parts.onCompleted();
                }
            }
        };
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(gateway)
                .build()
                .start();
        try (var client = StarlingClient.connect(
                ClientOptions.servers("127.0.0.1:" + server.getPort()).pinned(true))) {
            BackupFile.Summary saved = Backups.save(client, folder.resolve("fleet.backup"), progress -> {});

            assertThat(saved.snapshot()).isEqualTo(2);
            assertThat(saved.objects()).isEqualTo(1);
        } finally {
            server.shutdownNow();
        }
    }
}
