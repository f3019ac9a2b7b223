package io.starling.server.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** What Linux has taken for a caller and not sent, for lack of room at the reader or on the link. Only the connection's loop may call. */
public final class SendQueue {
    // From linux/tcp.h.
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int BYTES_ACKED_AT = 120;
    private static final int NOTSENT_BYTES_AT = 144;

    private final Channel caller;
    private final @Nullable Socket socket;
    private long awaitedBytes;

    /** On other systems it always seems empty. */
    public SendQueue(Channel caller) {
        this.caller = caller;
        socket = AckTimeout.nativeView(caller)
                .map(view -> new Socket(view.fd().intValue()))
                .orElse(null);
    }

    /** Unlike a small buffer, this leaves a long link all that it needs in flight. */
    public static void limit(Channel caller, int bytes) {
        AckTimeout.nativeView(caller).ifPresent(view -> view.config().setTcpNotSentLowAt(bytes));
    }

    /** Notes what waits now. */
    public void mark() {
        ByteBuffer info = info();
        int unsent = info.getInt(NOTSENT_BYTES_AT);
        awaitedBytes = unsent == 0 ? 0 : info.getLong(BYTES_ACKED_AT) + unsent;
    }

    /** Whether that has left. */
    public boolean hasPassedMark() {
        if (awaitedBytes != 0) {
            ByteBuffer info = info();
            if (info.getInt(NOTSENT_BYTES_AT) == 0 || info.getLong(BYTES_ACKED_AT) >= awaitedBytes) {
                awaitedBytes = 0;
            }
        }
        return awaitedBytes == 0;
    }

    /** All zero where the system does not tell. A closed socket's descriptor may be another's by now. */
    private ByteBuffer info() {
        ByteBuffer info = ByteBuffer.allocate(NOTSENT_BYTES_AT + Integer.BYTES).order(ByteOrder.nativeOrder());
        try {
            if (socket != null && caller.isActive()) {
                socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info);
            }
        } catch (IOException untold) {
            // The socket's buffer still bounds what waits.
        }
        return info;
    }
}
