package io.starling.server.api.grpc;

import io.grpc.Status;
import io.starling.model.BadInput;

/** A call in which the client sends one message. */
abstract class SingleCall<T> extends Call<T> {
    private boolean asked;

    SingleCall(Start start) {
        super(start);
    }

    /** Starts on the answer. {@link BadInput} fails the call. */
    abstract void answer(T request);

    @Override
    final void take(T request) {
        if (asked) {
            throw new BadInput("the call takes one request, and got a second");
        }
        asked = true;
        requestNext(); // gRPC would keep a whole window of further messages, uncounted, until the call ends.
        answer(request);
    }

    @Override
    final void tookAll() {
        if (!asked) {
            fail(Status.INVALID_ARGUMENT, "the call has no request");
        }
    }
}
