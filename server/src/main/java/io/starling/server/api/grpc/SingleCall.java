package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Budget;

/** A call in which the client sends one message. */
abstract class SingleCall<T> extends Call<T> {
    private boolean asked;

    SingleCall(ServerCall<?, ByteString> call, Budget budget) {
        super(call, budget);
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
    public final void onHalfClose() {
        if (!asked) {
            fail(Status.INVALID_ARGUMENT, "the call has no request");
        }
    }
}
