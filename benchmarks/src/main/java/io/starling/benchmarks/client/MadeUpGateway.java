package io.starling.benchmarks.client;

import io.grpc.stub.StreamObserver;
import io.starling.api.PackedResults;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Applies every write at once, and sends its streams made-up results when it is told to. */
final class MadeUpGateway extends StarlingGrpc.StarlingImplBase {
    final List<Stream> streams = new CopyOnWriteArrayList<>();

    static final class Stream {
        private final StreamObserver<WatchFrame> out;
        private final MadeUpResults results = new MadeUpResults();
        private long snapshot = 1;
        private long ping;

        private Stream(StreamObserver<WatchFrame> out) {
            this.out = out;
        }

        /** The next frame to {@link #send}. */
        synchronized WatchFrame prepare(int count) {
            var frame = WatchFrame.newBuilder();
            for (int result = 0; result < count; result++) {
                frame.addResults(results.next());
            }
            return PackedResults.pack(frame);
        }

        synchronized void send(WatchFrame frame) {
            out.onNext(frame.toBuilder()
                    .setSnapshot(++snapshot)
                    .setProgress(Progress.newBuilder().setSnapshot(snapshot).setPong(ping))
                    .build());
        }

        private synchronized void onRequest(WatchRequest request) {
            var frame = WatchFrame.newBuilder();
            for (WatchOp op : request.getOpsList()) {
                ping = Math.max(ping, op.getPing());
                if (op.hasWatch()) {
                    Watch watch = op.getWatch();
                    frame.addReceipts(Receipt.newBuilder()
                            .setName(watch.getName())
                            .setVersion(watch.getVersion())
                            .setNumber(results.size()));
                    frame.addResults(results.add(!watch.getQuery().hasNearest()));
                }
            }
            send(PackedResults.pack(frame));
        }
    }

    @Override
    public StreamObserver<WatchRequest> watch(StreamObserver<WatchFrame> out) {
        var stream = new Stream(out);
        streams.add(stream);
        return observer(stream::onRequest);
    }

    @Override
    public StreamObserver<WriteRequest> write(StreamObserver<WriteReply> out) {
        return observer(request -> {
            long number = request.getNumber();
            out.onNext(WriteReply.newBuilder()
                    .setNumber(number)
                    .setAllAppliedAt(number)
                    .setPacking(WriteRows.PACKING)
                    .build());
        });
    }

    @Override
    public void status(StatusRequest request, StreamObserver<ClusterStatus> out) {
        out.onNext(ClusterStatus.getDefaultInstance());
        out.onCompleted();
    }

    private static <T> StreamObserver<T> observer(Consumer<T> onMessage) {
        return new StreamObserver<>() {
            @Override
            public void onNext(T message) {
                onMessage.accept(message);
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {}
        };
    }
}
