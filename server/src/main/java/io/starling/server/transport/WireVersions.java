package io.starling.server.transport;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.starling.server.net.HostPort;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Finds out whether other nodes speak this node's wire version. No actor need run for that. */
public final class WireVersions {
    private static final int TIMEOUT_MS = 1000;

    public enum Answer {
        SAME,
        OTHER,
        NONE
    }

    private final AtomicReference<@Nullable String> otherCaller = new AtomicReference<>();

    void onCall(String host, int version) {
        if (version != Preface.VERSION) {
            otherCaller.set(host);
        }
    }

    /** A host from which another version has called since this was last asked. */
    public Optional<String> takeOtherCaller() {
        return Optional.ofNullable(otherCaller.getAndSet(null));
    }

    /** Blocks for two seconds at most, besides the look-up of the name. */
    public static Answer ask(String node) {
        try {
            // Versions 1 and 2 hang up without a word.
            return inquire(node)
                            .filter(theirs -> theirs.version() == Preface.VERSION)
                            .isPresent()
                    ? Answer.SAME
                    : Answer.OTHER;
        } catch (IOException | CorruptedFrameException e) {
            return Answer.NONE;
        }
    }

    /** Whether the node says that its release shares no level with this one. It blocks like {@link #ask}. */
    public static boolean isStranger(String node) {
        try {
            return inquire(node).filter(theirs -> !theirs.isOfNeighbour()).isPresent();
        } catch (IOException | CorruptedFrameException e) {
            return false;
        }
    }

    private static Optional<Preface> inquire(String node) throws IOException {
        try (var socket = new Socket()) {
            socket.connect(HostPort.parse(node).resolve(), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream()
                    .write(ByteBufUtil.getBytes(new Preface(Preface.VERSION, false, Preface.INQUIRY).encode()));
            byte[] reply = socket.getInputStream().readNBytes(Preface.BYTES);
            return reply.length == Preface.BYTES
                    ? Optional.of(Preface.read(Unpooled.wrappedBuffer(reply)))
                    : Optional.empty();
        }
    }
}
