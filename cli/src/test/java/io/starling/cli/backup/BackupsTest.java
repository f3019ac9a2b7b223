package io.starling.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.StoredObject;
import io.starling.cli.remote.RestoreCommand;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.shards.Shards;
import io.starling.model.SpaceRules;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class BackupsTest {
    /** A cluster refuses to let one shard grow far beyond the others. */
    @Test
    void aRestoreFillsAllShardsEvenly(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("fleet.backup");
        Map<Integer, ExportPart.Builder> byShard = new TreeMap<>();
        for (int car = 0; car < 64_000; car++) {
            var object = StoredObject.newBuilder().setId("car-" + car).build();
            byShard.computeIfAbsent(
                            shardOf(object), shard -> ExportPart.newBuilder().setSnapshot(1))
                    .addObjects(object);
        }
        try (var out = Files.newOutputStream(file)) {
            var backup = new BackupFile(out);
            for (ExportPart.Builder part : byShard.values()) {
                backup.add(part.build());
            }
            backup.finish();
        }
        int[] counts = new int[Shards.COUNT];
        Set<String> ids = new HashSet<>();

        SavedSpace.allIn(file).get(SpaceRules.DEFAULT).parts.read(part -> {
            for (StoredObject object : part.getObjectsList()) {
                assertThat(ids.add(object.getId())).isTrue();
                assertThat(++counts[shardOf(object)]).isLessThan(ids.size() / Shards.COUNT + 150);
            }
        });

        assertThat(ids).hasSize(64_000);
    }

    @Test
    void aRestoreRefusesWhatItCannotReadTwice() {
        var command = new CommandLine(new RestoreCommand());
        command.parseArgs("/dev/null");

        assertThatThrownBy(command.<RestoreCommand>getCommand()::call).hasMessageContaining("not an ordinary file");
    }

    @ParameterizedTest
    @CsvSource({"0, 180", "50, 130", "200, 100"})
    void aRestoreKeepsBelowItsSpacesRate(long used, double pace) {
        var status = ClusterStatus.newBuilder().setLevel(Level.SIX).setClusterId("c");
        status.addSpacesBuilder()
                .setName("bikes")
                .setWritesPerSecond(200)
                .getUseBuilder()
                .setWritesPerSecond(used);

        assertThat(new Target(status.build()).pace.getRate()).isCloseTo(pace, within(0.01));
    }

    private static int shardOf(StoredObject object) {
        return IdBytes.shard(object.getIdBytes().toByteArray());
    }

    /** The client gives the second code when a gateway falls silent. */
    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "DEADLINE_EXCEEDED"})
    void anExportThatBreaksOffStartsAgainFiveTimes(Status.Code code, @TempDir Path folder) throws Exception {
        var exports = new AtomicInteger();
        var gateway = new StarlingGrpc.StarlingImplBase() {
            @Override
            public void status(StatusRequest request, StreamObserver<ClusterStatus> replies) {
                replies.onNext(ClusterStatus.newBuilder()
                        .setLevel(Level.SIX)
                        .setClusterId("c")
                        .build());
                replies.onCompleted();
            }

            @Override
            public void export(ExportRequest request, StreamObserver<ExportPart> parts) {
                var part = ExportPart.newBuilder()
                        .setSnapshot(exports.incrementAndGet())
                        .setClockGapMicros(-7);
                parts.onNext(part.clone()
                        .addObjects(StoredObject.newBuilder().setId("car"))
                        .build());
                if (exports.get() <= 5) {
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

            assertThat(saved.snapshot()).isEqualTo(6);
            assertThat(saved.objects()).isEqualTo(1);
            assertThat(BackupFile.read(folder.resolve("fleet.backup"), part -> {}))
                    .isEqualTo(new BackupFile.Summary(0, 6, -7, 1, ""));
        } finally {
            server.shutdownNow();
        }
    }
}
