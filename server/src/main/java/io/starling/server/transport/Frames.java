package io.starling.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.Receipt;
import io.starling.cluster.wire.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * A frame is a four-byte length, two bytes for each of the two actors' slots, and then a body of that length. That of a
 * message ends in {@linkplain Checksums a checksum}.
 *
 * <p>A frame may travel in pieces, between which others pass. A piece has the top bit of its length set, and in place of
 * the slots a number that is the same for all pieces of one flow.
 *
 * <p>After the handshake, a check of four bytes comes before each header, since a damaged length would leave the receiver waiting.
 * Frames are made with it, and it is cut off for a node of release 0.8.0.
 */
public final class Frames {
    static final int HEADER_BYTES = Long.BYTES;
    static final int CHECK_BYTES = Integer.BYTES;
    static final int MAX_HANDSHAKE_BYTES = 2048;
    static final int MAX_MESSAGE_BYTES = 64 << 20;

    static final int PIECE = Integer.MIN_VALUE;
    /** The slot of the frames that the two ends of a connection send each other: asks, and their receipts. */
    static final int OWN_SLOT = 0xFFFF;

    /** In place of the sender's slot in a welcome: from here on, both ends send checks. */
    static final int WITH_CHECKS = 1;

    private Frames() {}

    static ByteBuf welcome(boolean withChecks) {
        return Unpooled.copyInt(0, withChecks ? WITH_CHECKS << Short.SIZE : 0);
    }

    static ByteBuf pieceHeader(Flow flow, int bytes) {
        int slots = flow.from().slot() << Short.SIZE | flow.to().slot();
        return header(PIECE | bytes, flow.precedence() == Traffic.REPAIR ? ~slots : slots);
    }

    /** In place of the sender's slot it says whether live messages are late. */
    static ByteBuf ask(boolean late) {
        return header(0, (late ? 1 : 0) << Short.SIZE | OWN_SLOT);
    }

    static Receipt receipt(Frame frame) {
        ByteBuffer body = ByteBuffer.wrap(frame.array(), 0, frame.length());
        return new Receipt(body.getInt(), body.getInt(), body.get() != 0);
    }

    static ByteBuf encode(Receipt receipt, boolean withChecks) {
        ByteBuf frame = header(2 * Integer.BYTES + 1 + (withChecks ? Checksums.BYTES : 0), OWN_SLOT)
                .writeInt(receipt.answered())
                .writeInt(receipt.swampedSlots())
                .writeBoolean(receipt.pressed());
        return withChecks ? Checksums.append(frame) : frame.skipBytes(CHECK_BYTES);
    }

    private static ByteBuf header(int length, int slots) {
        return header(length, slots, 2 * HEADER_BYTES);
    }

    private static ByteBuf header(int length, int slots, int roomBytes) {
        long header = (long) length << Integer.SIZE | Integer.toUnsignedLong(slots);
        return ByteBufAllocator.DEFAULT
                .directBuffer(CHECK_BYTES + HEADER_BYTES + roomBytes)
                .writeInt(Checksums.ofHeader(header))
                .writeLong(header);
    }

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
        if (size > MAX_MESSAGE_BYTES - Checksums.BYTES) {
            throw new IllegalArgumentException("A " + message.getBodyCase() + " message has " + size
                    + " bytes, and the most that can be sent is " + (MAX_MESSAGE_BYTES - Checksums.BYTES) + ".");
        }
        int length = size + Checksums.BYTES;
        ByteBuf frame = header(length, fromSlot << Short.SIZE | toSlot, length);
        try {
            CodedOutputStream out = CodedOutputStream.newInstance(frame.internalNioBuffer(frame.writerIndex(), size));
            message.writeTo(out);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Checksums.append(frame.writerIndex(frame.writerIndex() + size));
    }

    static String text(Frame frame) {
        return new String(frame.array(), 0, frame.length(), UTF_8);
    }
}
