package io.starling.benchmarks.spaces;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.starling.api.CallHeaders;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Questions;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteRequest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** One stream each of writes, watches and one-shot queries. A client for each fleet would take thousands of threads. */
final class FleetStreams {
    /** What all streams have got back. */
    static final class Tally {
        final LongAdder applied = new LongAdder();
        final LongAdder frames = new LongAdder();
        final LongAdder staleFrames = new LongAdder();
        final LongAdder resultBytes = new LongAdder();
        final LongAdder failures = new LongAdder();

        /** For unanswered reports, which a slow cluster would otherwise let fill the heap. */
        final Semaphore room = new Semaphore(2_000_000);

        void reset() {
            List.of(applied, frames, staleFrames, resultBytes, failures).forEach(LongAdder::reset);
        }
    }

    final StarlingGrpc.StarlingBlockingStub blocking;
    private final Semaphore room;
    private final StreamObserver<WriteRequest> writes;
    private final StreamObserver<WatchRequest> watches;
    private final StreamObserver<Questions> questions;

    // What waits for the next flush.
    final WatchRequest.Builder ops = WatchRequest.newBuilder();
    final Questions.Builder asked = Questions.newBuilder();

    FleetStreams(Channel gateway, String space, Tally tally) {
        room = tally.room;
        var headers = new Metadata();
        headers.put(CallHeaders.SPACE, space);
        Channel channel = ClientInterceptors.intercept(gateway, MetadataUtils.newAttachHeadersInterceptor(headers));
        var stub = StarlingGrpc.newStub(channel);
        blocking = StarlingGrpc.newBlockingStub(channel);
        writes = stub.write(observer(tally, reply -> {
            tally.room.release((int) reply.getNumber());
            tally.applied.add(
                    reply.getAllAppliedAt() != 0
                            ? reply.getNumber()
                            : Collections.frequency(reply.getOutcomesList(), Outcome.APPLIED));
        }));
        questions = stub.ask(observer(tally, answered -> tally.failures.add(answered.getCode() == 0 ? 0 : 1)));
        watches = stub.watch(observer(tally, frame -> {
            tally.frames.increment();
            tally.staleFrames.add(frame.getStale() ? 1 : 0);
            tally.resultBytes.add(frame.getPacked().size());
        }));
    }

    /** Any thread may call it. It waits while too many reports are unanswered, and leaves the builder empty. */
    void send(WriteRequest.Builder reports) {
        room.acquireUninterruptibly(reports.getWritesCount());
        WriteRequest request =
                reports.setNumber(reports.getWritesCount()).setBriefReply(true).build();
        reports.clear();
        synchronized (writes) {
            writes.onNext(request);
        }
    }

    void flush() {
        if (ops.getOpsCount() > 0) {
            watches.onNext(ops.setEager(true).setPacked(true).build());
            ops.clear();
        }
        if (asked.getQuestionsCount() > 0) {
            questions.onNext(asked.build());
            asked.clear();
        }
    }

    private static <T> StreamObserver<T> observer(Tally tally, Consumer<T> onMessage) {
        return new StreamObserver<>() {
            @Override
            public void onNext(T message) {
                onMessage.accept(message);
            }

            @Override
            public void onError(Throwable failure) {
                tally.failures.increment();
            }

            @Override
            public void onCompleted() {}
        };
    }
}
