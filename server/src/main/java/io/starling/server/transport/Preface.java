package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.starling.cluster.env.Level;

/** The first bytes of a connection. Their layout is the same in every version, so that a mismatch can be named. */
record Preface(int version, boolean tls, int slot) {
    /** One more than the newest level of the release. */
    static final int VERSION = Level.ofThisRelease() + 1;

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

    /** Whether the sender's release can share a cluster with this one. */
    boolean isOfNeighbour() {
        return Level.areNeighbours(version - 1, VERSION - 1);
    }

    boolean hasChecksums() {
        return version - 1 >= Level.EIGHT;
    }

    ByteBuf encode() {
        return Unpooled.buffer(BYTES)
                .writeInt(MAGIC)
                .writeShort(version)
                .writeBoolean(tls)
                .writeShort(slot);
    }
}
