package io.starling.cli.remote;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class UpgradeCommandTest {
    @Test
    void aStatusThatHidesTheLevelsIsNotTakenForAFinishedUpgrade() throws Exception {
        var gateway = new StarlingGrpc.StarlingImplBase() {
            @Override
            public void status(StatusRequest request, StreamObserver<ClusterStatus> reply) {
                reply.onNext(ClusterStatus.newBuilder().setOneSpace(true).build());
                reply.onCompleted();
            }
        };
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(gateway)
                .build()
                .start();
        try {
            var command = new UpgradeCommand();
            new CommandLine(command).parseArgs("--timeout", "60", "--server", "127.0.0.1:" + server.getPort());

            assertThatThrownBy(command::call).hasMessageContaining("admin token without a space");
        } finally {
            server.shutdownNow();
        }
    }
}
