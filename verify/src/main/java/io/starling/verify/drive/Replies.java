package io.starling.verify.drive;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;

/** Hears a call's replies, and then its status. */
record Replies<T>(Consumer<T> onReply, Consumer<Status> onEnd) implements StreamObserver<T> {
    @Override
    public void onNext(T reply) {
        onReply.accept(reply);
    }

    @Override
    public void onError(Throwable failure) {
        onEnd.accept(Status.fromThrowable(failure));
    }

    @Override
    public void onCompleted() {
        onEnd.accept(Status.OK);
    }
}
