package io.starling.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.starling.cluster.wire.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A frame is a four-byte length, then that many bytes. */
final class Frames {
    static final int HEADER_BYTES = Integer.BYTES;
    static final int MAX_HANDSHAKE_BYTES = 2048;
    static final int MAX_MESSAGE_BYTES = 64 << 20;

    private Frames() {}

    static ByteBuf encode(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return Unpooled.buffer(HEADER_BYTES + bytes.length)
                .writeInt(bytes.length)
                .writeBytes(bytes);
    }

    /** Serializes straight into a pooled buffer that the socket can take. */
    static ByteBuf encode(Envelope message) {
        int size = message.getSerializedSize();
        if (size > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("A " + message.getBodyCase() + " message has " + size
                    + " bytes, and the most that can be sent is " + MAX_MESSAGE_BYTES + ".");
        }
        ByteBuf frame =
                ByteBufAllocator.DEFAULT.directBuffer(HEADER_BYTES + size).writeInt(size);
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(frame.nioBuffer(HEADER_BYTES, size));
            message.writeTo(out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return frame.writerIndex(HEADER_BYTES + size);
    }

    /** The message's byte fields share the array, which must not change afterwards. */
    static Envelope parse(byte[] body) {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(body).newCodedInput();
        in.enableAliasing(true);
        try {
            return Envelope.parseFrom(in);
        } catch (IOException e) {
            throw new CorruptedFrameException("it sent a broken message", e);
        }
    }
}
