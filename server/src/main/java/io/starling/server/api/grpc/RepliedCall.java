package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.Optional;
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
    private boolean starting;
    private boolean paused;
    private boolean halfClosed;

    RepliedCall(Start start, int mostUnanswered) {
        super(start);
        this.mostUnanswered = mostUnanswered;
    }

    /** Starts on what one message asks. */
    abstract void start(T message);

    /** From now on messages may wait in gRPC's buffers. */
    void onPaused() {}

    /** All that waited there has been started on. */
    void onCaughtUp() {}

    /** Why it must start on no further message, and end once the earlier ones have their replies. */
    Optional<String> stopped() {
        return scope.ports.writes().end();
    }

    /** Returns where the one reply to a request of this weight goes. */
    final synchronized Consumer<ByteString> expectReply(int weight) {
        unanswered += weight;
        return reply -> answered(reply, weight);
    }

    @Override
    final void take(T message) {
        if (!begins()) {
            drop(Guarded.Incoming.atOnce(() -> message));
            requestNext();
            finishIfAnswered();
            return;
        }
        start(message);
        synchronized (this) {
            starting = false;
            if (!hasRoom()) {
                paused = true;
                pauses++;
                lastPause = unanswered < mostUnanswered ? Pause.UNREAD : Pause.UNANSWERED;
                onPaused();
                return;
            }
        }
        requestNext();
    }

    private synchronized boolean begins() {
        starting = stopped().isEmpty();
        return starting;
    }

    /** Whether messages may be waiting unread in gRPC's buffers. */
    final synchronized boolean isPaused() {
        return paused;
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
            onCaughtUp();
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

    final synchronized void finishIfAnswered() {
        if (starting || unanswered > 0) {
            return;
        } else if (stopped().isPresent()) {
            finish(Status.UNAVAILABLE.withDescription(stopped().get()));
        } else if (halfClosed) {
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
