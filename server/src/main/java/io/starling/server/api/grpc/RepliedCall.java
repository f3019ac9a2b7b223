package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/** A stream whose requests each get a reply. It stops reading while too many wait for theirs, or too many replies wait. */
abstract class RepliedCall<T> extends Call<T> {
    private static final int MOST_WAITING_BYTES = 8 << 20;

    enum Pause {
        NONE,
        /** The node has not answered enough. */
        UNANSWERED,
        /** The client has not read enough. */
        UNREAD
    }

    private final int mostUnanswered;
    private Pause lastPause = Pause.NONE;
    private long pauses;
    private int unanswered;
    private boolean paused;
    private boolean halfClosed;

    RepliedCall(Start start, int mostUnanswered) {
        super(start);
        this.mostUnanswered = mostUnanswered;
    }

    /** Starts on what one message asks. */
    abstract void start(T message);

    /** Returns where the one reply to a request of this weight goes. */
    final synchronized Consumer<ByteString> expectReply(int weight) {
        unanswered += weight;
        return reply -> answered(reply, weight);
    }

    @Override
    final void take(T message) {
        start(message);
        synchronized (this) {
            if (!hasRoom()) {
                paused = true;
                pauses++;
                lastPause = unanswered < mostUnanswered ? Pause.UNREAD : Pause.UNANSWERED;
                return;
            }
        }
        requestNext();
    }

    /** Why the message that is being started has waited in gRPC's buffers. */
    final Pause waitedFor() {
        return lastPause;
    }

    @Override
    final void drained() {
        if (resumes()) {
            connection().post(this::resume);
        }
    }

    /** On the event loop, gRPC hands over all that it has buffered before the request for more returns. */
    private void resume() {
        long pausesBefore = pauses;
        requestNext();
        if (pauses == pausesBefore) {
            lastPause = Pause.NONE;
        }
    }

    @Override
    final synchronized void tookAll() {
        halfClosed = true;
        finishIfAnswered();
    }

    private void answered(ByteString reply, int weight) {
        send(reply);
        synchronized (this) {
            unanswered -= weight;
            finishIfAnswered();
        }
        drained();
    }

    private void finishIfAnswered() {
        if (halfClosed && unanswered == 0) {
            finish();
        }
    }

    private synchronized boolean resumes() {
        boolean resumes = paused && !isClosed() && hasRoom();
        paused &= !resumes;
        return resumes;
    }

    private boolean hasRoom() {
        return unanswered < mostUnanswered && waitingBytes() < MOST_WAITING_BYTES;
    }
}
