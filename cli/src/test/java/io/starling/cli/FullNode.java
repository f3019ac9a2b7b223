package io.starling.cli;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Stands in for a node that has no memory for one id, and applies all other writes. */
final class FullNode extends StarlingGrpc.StarlingImplBase implements AutoCloseable {
    final Set<String> applied = ConcurrentHashMap.newKeySet();

    private final String refused;
    private final Server server;

    FullNode(int port, String refused) throws IOException {
        this.refused = refused;
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .addService(this)
                .build()
                .start();
    }

    @Override
    public void status(StatusRequest request, StreamObserver<ClusterStatus> replies) {
        replies.onNext(ClusterStatus.getDefaultInstance());
        replies.onCompleted();
    }

    @Override
    public StreamObserver<WriteRequest> write(StreamObserver<WriteReply> replies) {
        return answerEach(replies, request -> {
            var reply = WriteReply.newBuilder().setNumber(request.getNumber()).setRetryAfterMs(1000);
            for (Write write : request.getWritesList()) {
                boolean fits = !write.getId().equals(refused);
                reply.addOutcomes(fits ? Outcome.APPLIED : Outcome.REFUSED).addSnapshots(fits ? 1 : 0);
                if (fits) {
                    applied.add(write.getId());
                }
            }
            return reply.build();
        });
    }

    @Override
    public StreamObserver<VouchRequest> vouch(StreamObserver<VouchReply> replies) {
        return answerEach(
                replies, request -> VouchReply.newBuilder().setSnapshot(1).build());
    }

    @Override
    public void close() {
        server.shutdownNow();
    }

    private static <Q, A> StreamObserver<Q> answerEach(StreamObserver<A> replies, Function<Q, A> toReply) {
        return new StreamObserver<>() {
            @Override
            public void onNext(Q request) {
                replies.onNext(toReply.apply(request));
            }

            @Override
            public void onError(Throwable cause) {}

            @Override
            public void onCompleted() {
                replies.onCompleted();
            }
        };
    }
}
