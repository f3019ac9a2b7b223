package io.starling.server.api.intake;

import io.starling.cluster.env.Freshness;
import io.starling.server.net.Goodbye;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes one caller's connection, whoever has asked for that, and never on bytes that nobody has looked at.
 *
 * <p>The protocol hears at once that the connection is over, and the caller that nothing more will come. A {@link LastReader}
 * gets what is unread, and what was on its way, until the caller has closed too. Only the connection's loop may call.
 */
@SuppressWarnings(
        "FutureReturnValueIgnored") // A socket that cannot be shut down has been reset, which its next read shows.
public final class Closing {
    /** What takes longer to come was late before it arrived. */
    private static final long LINGER_NANOS = Freshness.PROMISED_NANOS;

    /** The last reads give way to nobody, so they are bounded. A stranger's are enough for a first request to show its role. */
    private static final int MOST_LAST_BYTES = 256 << 10;

    private static final int MOST_LAST_BYTES_OF_STRANGER = 2 * Pace.READ_BYTES;

    /** Accounts for the live writes that a closing connection's protocol never gets. */
    public interface LastReader {
        /** From now on it keeps all that is read to itself. It may name another reader in its place. */
        void takeOver();

        /** Whether further writes are likely, and it holds so little that they can be awaited. */
        boolean awaitsWrites();

        /** More was sent than will ever be read. */
        void onBytesLost();
    }

    /** Completes once the connection serves its caller no longer. */
    final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();

    private final Connection connection;
    private @Nullable LastReader reader;
    private volatile boolean begun;
    private boolean lingering;
    private boolean over;
    private boolean aborted;
    private boolean heldBack;
    private boolean inputEnded;
    private boolean reset;

    Closing(Connection connection) {
        this.connection = connection;
    }

    void setReader(@Nullable LastReader last) {
        reader = last;
    }

    /** Any thread may ask. */
    boolean hasBegun() {
        return begun;
    }

    /** Whether the socket may be closed now. */
    boolean isOver() {
        return over || (reader == null && !begun);
    }

    /** The rest follows as a task, since this may be called from within a read or a write. */
    void begin() {
        if (!begun) {
            begun = true;
            connection.post(this::cutOff);
        }
    }

    /** For a caller who must go at once. Only one who has been writing is awaited, and only until this is called again. */
    void abort() {
        if (lingering) {
            connection.post(this::finish);
        }
        aborted = true;
        begin();
    }

    void onInputEnded(boolean byReset) {
        inputEnded = true;
        reset |= byReset;
        if (lingering) {
            connection.post(this::finish);
        }
    }

    private void cutOff() {
        ended.complete(null);
        if (reader == null || !connection.isOpen()) {
            closeSocket();
            return;
        }
        heldBack = !connection.isReading();
        reader.takeOver();
        Goodbye goodbye = connection.pipeline().get(Goodbye.class);
        if (goodbye != null) {
            goodbye.follow(() -> false);
            goodbye.onChanged();
        }
        connection.readOn();
        if (connection.awaitsHandshake()) {
            closeSocket(); // No write can have been sent yet.
            return;
        }
        if (inputEnded || aborted || !connection.files.allows(CallerFiles.Use.LINGERING)) {
            boolean isAllRead = readRest();
            if (inputEnded || !reader.awaitsWrites()) {
                accountAndClose(isAllRead);
                return;
            }
        }
        lingering = true;
        connection.shutdownOutput();
        var timer = connection.eventLoop().schedule(this::finish, LINGER_NANOS, TimeUnit.NANOSECONDS);
        connection.closeFuture().addListener(closed -> timer.cancel(false));
    }

    /** It reads first, since a node that wakes from a stall runs its timers before it looks at its sockets. */
    private void finish() {
        if (connection.isOpen()) {
            accountAndClose(readRest());
        }
    }

    private void accountAndClose(boolean isAllRead) {
        // What was held back may still be at the sender, or may have been discarded there.
        if (reader != null && (!isAllRead || (heldBack && (reset || !inputEnded)))) {
            reader.onBytesLost();
        }
        closeSocket();
    }

    /** Returns whether that was all. */
    private boolean readRest() {
        long fromBytes = connection.readBytes();
        while (connection.readBytes() - fromBytes
                < (connection.isStranger() ? MOST_LAST_BYTES_OF_STRANGER : MOST_LAST_BYTES)) {
            if (!connection.readAtOnce()) {
                return true;
            }
        }
        return !connection.hasUnreadBytes();
    }

    private void closeSocket() {
        over = true;
        if (aborted && connection.isOpen()) {
            connection.config().setSoLinger(0);
        }
        connection.unsafe().close(connection.voidPromise());
    }
}
