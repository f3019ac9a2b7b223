package io.starling.server.api.grpc;

import io.grpc.Status;
import io.starling.model.BadInput;

/** A call in which the client sends one message. */
abstract class SingleCall<T> extends Call<T> {
    /** Many small entries take so many times their size. A large request is mostly corners, which do not. */
    private static final int PARSED_TIMES = 8;

    private static final long MOST_ENTRIES_BYTES = 8 << 20;

    private boolean asked;

    SingleCall(Start start) {
        super(start);
    }

    /** Starts on the answer. {@link BadInput} fails the call. */
    abstract void answer(T request);

    @Override
    final long keptBytes(int messageBytes) {
        return messageBytes + Math.min((long) PARSED_TIMES * messageBytes, MOST_ENTRIES_BYTES);
    }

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
