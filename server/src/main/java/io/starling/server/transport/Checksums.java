package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Ends each message between nodes with a CRC of its slots and its body. TCP's own checksum lets damage through, and a batch
 * that only one copy gets damaged makes that copy differ. The CRC is an unknown field to a node of release 0.8.0.
 */
final class Checksums {
    static final int BYTES = Short.BYTES + Integer.BYTES;

    /** That of a fixed32 with the number 2047, which {@code Envelope} reserves. */
    private static final short TAG = (short) 0xFD7F;

    private Checksums() {}

    /** Any one wrong bit of the header changes it, and zeros do not pass. */
    static int ofHeader(long header) {
        return (int) ((~header * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    /** The frame has its check, its header and its body. */
    static ByteBuf append(ByteBuf frame) {
        int slotsAt = Frames.CHECK_BYTES + Integer.BYTES;
        var crc = new CRC32C();
        crc.update(frame.internalNioBuffer(slotsAt, frame.writerIndex() - slotsAt));
        return frame.writeShort(TAG).writeInt((int) crc.getValue());
    }

    /** Returns the frame without its CRC, or throws {@link CorruptedFrameException}. */
    static Frame strip(Frame frame) {
        int length = frame.length() - BYTES;
        ByteBuffer bytes = ByteBuffer.wrap(frame.array());
        if (length < 0 || bytes.getShort(length) != TAG || bytes.getInt(length + Short.BYTES) != of(frame, length)) {
            throw damaged();
        }
        return new Frame(frame.fromSlot(), frame.toSlot(), frame.array(), length);
    }

    static CorruptedFrameException damaged() {
        return new CorruptedFrameException("a message was damaged on its way. Check the network between the two");
    }

    private static int of(Frame frame, int length) {
        var crc = new CRC32C();
        crc.update(frame.fromSlot() >>> Byte.SIZE);
        crc.update(frame.fromSlot());
        crc.update(frame.toSlot() >>> Byte.SIZE);
        crc.update(frame.toSlot());
        crc.update(frame.array(), 0, length);
        return (int) crc.getValue();
    }
}
