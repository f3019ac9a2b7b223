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
    private int limitBytes = Frames.MAX_HANDSHAKE_BYTES;
    private int length;
    private byte @Nullable [] body;

    /** The bytes read so far of the header, or of the body once there is one. */
    private int filled;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        while (in.isReadable() && context.channel().isOpen()) {
            byte[] frame = body == null ? readHeader(in) : body;
            if (frame == null) {
                return;
            }
            int count = Math.min(in.readableBytes(), frame.length - filled);
            in.readBytes(frame, filled, count);
            filled += count;
            if (filled == frame.length) {
                body = null;
                filled = 0;
                limitBytes = Frames.MAX_MESSAGE_BYTES;
                context.fireChannelRead(frame);
            }
        }
    }

    private byte @Nullable [] readHeader(ByteBuf in) {
        for (; filled < Frames.HEADER_BYTES; filled++) {
            if (!in.isReadable()) {
                return null;
            }
            length = (length << Byte.SIZE) | in.readUnsignedByte();
        }
        if (length < 0 || length > limitBytes) {
            throw new CorruptedFrameException(
                    "it sent a frame of " + Integer.toUnsignedString(length) + " bytes; the limit is " + limitBytes);
        }
        filled = 0;
        body = new byte[length];
        return body;
    }
}
