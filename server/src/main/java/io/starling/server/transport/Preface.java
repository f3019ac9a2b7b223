package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;

/** The first bytes of a connection. Their layout is the same in every version, so that a mismatch can be named. */
record Preface(int version, boolean tls, int slot) {
    /** Raise this with any change to the frames or the messages that an older node would misread. */
    static final int VERSION = 6;

    /** The slot of a caller that only asks for the version. It gets a preface back, from version 3 on. */
    static final int INQUIRY = 0xFFFF;

    static final int BYTES = 9;

    private static final int MAGIC = 0x5354524C; // "STRL"

    static Preface read(ByteBuf in) {
        if (in.readInt() != MAGIC) {
            throw new CorruptedFrameException("it is not a Starling node. Clients belong on a gateway's --api port");
        }
        return new Preface(in.readUnsignedShort(), in.readBoolean(), in.readUnsignedShort());
    }

    ByteBuf encode() {
        return Unpooled.buffer(BYTES)
                .writeInt(MAGIC)
                .writeShort(version)
                .writeBoolean(tls)
                .writeShort(slot);
    }
}
