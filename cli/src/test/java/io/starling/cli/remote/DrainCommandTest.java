package io.starling.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.ShardStatus;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.cluster.state.Configuration;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DrainCommandTest {
    @Test
    void aNodeThatVanishesIsAwaitedWhileItKeepsAShard() throws Exception {
        var keepers = new ConcurrentLinkedQueue<>(List.of("a", "a", "b"));
        var gateway = new StarlingGrpc.StarlingImplBase() {
            private volatile boolean draining;

            @Override
            public void drain(DrainRequest request, StreamObserver<ClusterStatus> reply) {
                draining = true;
                reply.onNext(ClusterStatus.newBuilder()
                        .addNodes(NodeStatus.newBuilder().setName("a").setDraining(true))
                        .build());
                reply.onCompleted();
            }

            @Override
            public void status(StatusRequest request, StreamObserver<ClusterStatus> reply) {
                // The client asks for itself too, so the last state must last.
                String keeper = draining ? Objects.requireNonNullElse(keepers.poll(), "b") : "a";
                reply.onNext(ClusterStatus.newBuilder()
                        .addShards(ShardStatus.newBuilder().addReplicas(keeper))
                        .build());
                reply.onCompleted();
            }
        };

        assertThat(drain(gateway, "a")).isZero();
        assertThat(keepers).as("the statuses that it did not wait for").isEmpty();
    }

    @Test
    void itFailsIfTheClusterStillWaitsForALostDisksWrites() {
        String outage = Configuration.LACKS_SHARDS + "32 of the 64 shards.";
        var gateway = new StarlingGrpc.StarlingImplBase() {
            @Override
            public void drain(DrainRequest request, StreamObserver<ClusterStatus> reply) {
                status(StatusRequest.getDefaultInstance(), reply);
            }

            @Override
            public void status(StatusRequest request, StreamObserver<ClusterStatus> reply) {
                reply.onNext(ClusterStatus.newBuilder()
                        .addLost(NodeStatus.newBuilder().setName("a").setDrained(true))
                        .addProblems(outage)
                        .build());
                reply.onCompleted();
            }
        };

        assertThatThrownBy(() -> drain(gateway, "--disk-lost", "a")).hasMessageContaining(outage);
    }

    private static int drain(StarlingGrpc.StarlingImplBase gateway, String... words) throws Exception {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        Server server = NettyServerBuilder.forAddress(address)
                .addService(gateway)
                .build()
                .start();
        try {
            var command = new DrainCommand();
            String[] options = {"--timeout", "60", "--server", "127.0.0.1:" + server.getPort()};
            new CommandLine(command).parseArgs(ObjectArrays.concat(words, options, String.class));
            return command.call();
        } finally {
            server.shutdownNow();
        }
    }
}
