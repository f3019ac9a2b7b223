package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames, each in an array of its own. Netty's length-field decoder would first gather a frame in a
 * buffer, which copies it twice. The first frame belongs to the handshake, so a stranger cannot claim much memory.
 */
final class FrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    private final FramePool pool;
    private int limitBytes = Frames.MAX_HANDSHAKE_BYTES;
    private long header;
    private @Nullable Frame begun;

    /** The bytes read so far of the header, or of the body once there is one. */
    private int filled;

    FrameDecoder(FramePool pool) {
        super(ByteBuf.class);
        this.pool = pool;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        while (in.isReadable() && context.channel().isOpen()) {
            Frame frame = begun == null ? readHeader(in) : begun;
            if (frame == null) {
                return;
            }
            int count = Math.min(in.readableBytes(), frame.length() - filled);
            in.readBytes(frame.array(), filled, count);
            filled += count;
            if (filled == frame.length()) {
                begun = null;
                filled = 0;
                limitBytes = Frames.MAX_MESSAGE_BYTES;
                context.fireChannelRead(frame);
            } else {
                begun = frame;
            }
        }
    }

    private @Nullable Frame readHeader(ByteBuf in) {
        for (; filled < Frames.HEADER_BYTES; filled++) {
            if (!in.isReadable()) {
                return null;
            }
            header = (header << Byte.SIZE) | in.readUnsignedByte();
        }
        int length = (int) (header >>> Integer.SIZE);
        if (length < 0 || length > limitBytes) {
            throw new CorruptedFrameException(
                    "it sent a frame of " + Integer.toUnsignedString(length) + " bytes; the limit is " + limitBytes);
        }
        filled = 0;
        return new Frame((int) header >>> Short.SIZE, (int) header & 0xFFFF, pool.take(length), length);
    }
}
