package io.starling.cli.remote;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.ListWatchesRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.WatchList;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import picocli.CommandLine;

@Isolated("It takes the standard output")
class WatchesCommandTest {
    /** The short form of {@code ESC [}, which begins a terminal's commands. */
    private static final String CONTROL = Character.toString(0x9B);

    /** Unlike that, it survives a console that knows only ASCII. */
    private static final String DELETE = Character.toString(0x7F);

    @Test
    @StdIo
    void aSubscriberCannotCommandTheAdminsTerminal(StdOut out) throws IOException {
        var list = WatchList.newBuilder();
        var query = list.addWatchesBuilder().setId("w").getDefinitionBuilder();
        query.getCircleBuilder().setMeters(1);
        query.getFilterBuilder().addAll("taxi" + CONTROL + DELETE);

        listAt(Status.OK, list.build());

        checkState(out.capturedString().contains("taxi"));
        assertThat(out.capturedString()).doesNotContain(CONTROL, DELETE);
    }

    @Test
    void aMissingTokenIsAskedForByItsOption() {
        Status refusal = Status.UNAUTHENTICATED.withDescription("send the header 'Authorization: Bearer TOKEN'");

        Throwable failure = catchThrowable(() -> listAt(refusal, WatchList.getDefaultInstance()));

        checkState(String.valueOf(failure).contains("TOKEN"), failure);
        assertThat(failure).hasMessageContaining("--token");
    }

    private static void listAt(Status access, WatchList list) throws IOException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new StarlingGrpc.StarlingImplBase() {
                    @Override
                    public void status(StatusRequest request, StreamObserver<ClusterStatus> reply) {
                        answer(access, ClusterStatus.getDefaultInstance(), reply);
                    }

                    @Override
                    public void listWatches(ListWatchesRequest request, StreamObserver<WatchList> reply) {
                        answer(access, list, reply);
                    }
                })
                .build()
                .start();
        try {
            var command = new WatchesCommand();
            new CommandLine(command).parseArgs("--timeout", "60", "--server", "127.0.0.1:" + server.getPort());
            command.call();
        } finally {
            server.shutdownNow();
        }
    }

    private static <T> void answer(Status access, T message, StreamObserver<T> reply) {
        if (access.isOk()) {
            reply.onNext(message);
            reply.onCompleted();
        } else {
            reply.onError(access.asException());
        }
    }
}
