package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageEncoder;
import io.netty.util.AttributeKey;
import io.starling.server.api.intake.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A caller's bytes on their way to the gateway. They go in pieces, each after its stamp, the node's advice, and its length. */
@SuppressWarnings("EnumOrdinal") // An advice travels as its index, so new ones go last.
public final class StampedBytes {
    /** Starts a connection that was passed on, before its link's id and its number there. It is never passed again, whatever two nodes think of each other. */
    public static final int OPENING = 0x50415353;

    public static final int OPENING_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

    private static final int HEAD_BYTES = Long.BYTES + 1 + Integer.BYTES;
    private static final AttributeKey<Advice> ADVICE = AttributeKey.valueOf("advice");
    private static final AttributeKey<AtomicLong> READ_BYTES = AttributeKey.valueOf("readBytes");

    /** What the passing node's callers should do. */
    enum Advice {
        STAY,
        LEAVE,
        /** Only a connection's first write is late, so hanging up on a caller would make each of its writes late. */
        STAY_BUT_NO_NEW_ONES
    }

    private StampedBytes() {}

    static ByteBuf opening(long link, int number) {
        return Unpooled.buffer().writeInt(OPENING).writeLong(link).writeInt(number);
    }

    static ChannelHandler encoder(LongSupplier stamp, Supplier<Advice> advice) {
        return new MessageToMessageEncoder<ByteBuf>(ByteBuf.class) {
            @Override
            protected void encode(ChannelHandlerContext context, ByteBuf piece, List<Object> out) {
                out.add(context.alloc()
                        .buffer(HEAD_BYTES)
                        .writeLong(stamp.getAsLong())
                        .writeByte(advice.get().ordinal())
                        .writeInt(piece.readableBytes()));
                out.add(piece.retain());
            }
        };
    }

    /** Whether the connection was passed on by a node that is being drained, or whose link is slow. Any thread may ask. */
    public static boolean isFromLeavingNode(Connection connection) {
        return connection.attr(ADVICE).get() == Advice.LEAVE;
    }

    /** Whether it was passed on by a node whose link is too slow only for a connection's first write. */
    public static boolean isFromNodeThatWantsNoNewCallers(Connection connection) {
        return connection.attr(ADVICE).get() == Advice.STAY_BUT_NO_NEW_ONES;
    }

    /** How many of the caller's bytes have been handed on. Any thread may ask. */
    static long readBytes(Connection connection) {
        AtomicLong read = connection.attr(READ_BYTES).get();
        return read == null ? 0 : read.get();
    }

    /** Hands the caller's bytes on as they come, each time after telling their stamp. */
    public static ChannelHandler decoder(Connection connection) {
        LongConsumer onStamp = connection.expectStamps();
        var read = new AtomicLong();
        connection.attr(READ_BYTES).set(read);
        return new ByteToMessageDecoder() {
            private long stampNanos;
            private long restBytes;

            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
                if (restBytes > 0) {
                    int count = (int) Math.min(restBytes, in.readableBytes());
                    restBytes -= count;
                    read.addAndGet(count);
                    onStamp.accept(stampNanos);
                    out.add(in.readRetainedSlice(count));
                } else if (in.readableBytes() >= HEAD_BYTES) {
                    stampNanos = in.readLong();
                    connection.attr(ADVICE).set(Advice.values()[in.readByte()]);
                    restBytes = in.readUnsignedInt();
                }
            }
        };
    }
}
