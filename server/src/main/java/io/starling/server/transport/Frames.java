package io.starling.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.starling.cluster.wire.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A frame is a four-byte length, two bytes for each of the two actors' slots, and then a body of that length. */
public final class Frames {
    static final int HEADER_BYTES = Long.BYTES;
    static final int MAX_HANDSHAKE_BYTES = 2048;
    static final int MAX_MESSAGE_BYTES = 64 << 20;

    private Frames() {}

    static ByteBuf encode(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return Unpooled.buffer(HEADER_BYTES + bytes.length)
                .writeInt(bytes.length)
                .writeInt(0)
                .writeBytes(bytes);
    }

    /** Serializes straight into a pooled buffer that the socket can take. */
    public static ByteBuf encode(int fromSlot, int toSlot, Envelope message) {
        int size = message.getSerializedSize();
        if (size > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("A " + message.getBodyCase() + " message has " + size
                    + " bytes, and the most that can be sent is " + MAX_MESSAGE_BYTES + ".");
        }
        ByteBuf frame = ByteBufAllocator.DEFAULT
                .directBuffer(HEADER_BYTES + size)
                .writeInt(size)
                .writeShort(fromSlot)
                .writeShort(toSlot);
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(frame.internalNioBuffer(HEADER_BYTES, size));
            message.writeTo(out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return frame.writerIndex(HEADER_BYTES + size);
    }

    static String text(Frame frame) {
        return new String(frame.array(), 0, frame.length(), UTF_8);
    }
}
