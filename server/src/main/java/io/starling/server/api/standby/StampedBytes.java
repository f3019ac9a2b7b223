package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageEncoder;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** A caller's bytes on their way to the gateway. They go in pieces, each after its stamp and its length. */
public final class StampedBytes {
    /** Starts a connection that was passed on. It is never passed again, whatever two nodes think of each other. */
    public static final int OPENING = 0x50415353;

    private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

    private StampedBytes() {}

    static ByteBuf opening() {
        return Unpooled.copyInt(OPENING);
    }

    static ChannelHandler encoder(LongSupplier stamp) {
        return new MessageToMessageEncoder<ByteBuf>(ByteBuf.class) {
            @Override
            protected void encode(ChannelHandlerContext context, ByteBuf piece, List<Object> out) {
                out.add(context.alloc()
                        .buffer(HEAD_BYTES)
                        .writeLong(stamp.getAsLong())
                        .writeInt(piece.readableBytes()));
                out.add(piece.retain());
            }
        };
    }

    /** Hands the caller's bytes on as they come, each time after telling their stamp. */
    public static ChannelHandler decoder(LongConsumer onStamp) {
        return new ByteToMessageDecoder() {
            private long stampNanos;
            private long restBytes;

            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
                if (restBytes > 0) {
                    int count = (int) Math.min(restBytes, in.readableBytes());
                    restBytes -= count;
                    onStamp.accept(stampNanos);
                    out.add(in.readRetainedSlice(count));
                } else if (in.readableBytes() >= HEAD_BYTES) {
                    stampNanos = in.readLong();
                    restBytes = in.readUnsignedInt();
                }
            }
        };
    }
}
