package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames, each in an array of its own. Netty's length-field decoder would first gather a frame in a
 * buffer, which copies it twice. The first frame belongs to the handshake, so a stranger cannot claim much memory.
 */
final class FrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    /** Far more than the flows of one connection. */
    private static final int MOST_FLOWS = 256;

    private final FramePool pool;
    private final boolean checksummed;
    private final Reader outer = new Reader();
    private final Int2ObjectOpenHashMap<Reader> byFlow = new Int2ObjectOpenHashMap<>(0);
    private int limitBytes = Frames.MAX_HANDSHAKE_BYTES;
    private Reader piece = outer;
    private int pieceBytesLeft;

    /** @param checksummed whether the sender's messages have checksums */
    FrameDecoder(FramePool pool, boolean checksummed) {
        super(ByteBuf.class);
        this.checksummed = checksummed;
        this.pool = pool;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        while (in.isReadable() && context.channel().isOpen()) {
            if (pieceBytesLeft > 0) {
                pieceBytesLeft -= piece.read(context, in, Math.min(in.readableBytes(), pieceBytesLeft));
            } else {
                outer.read(context, in, in.readableBytes());
            }
        }
    }

    private void beginPiece(int flow, int bytes) {
        piece = byFlow.computeIfAbsent(flow, unused -> new Reader());
        pieceBytesLeft = bytes;
        if (byFlow.size() > MOST_FLOWS) {
            throw new CorruptedFrameException("it sent pieces of over " + MOST_FLOWS + " flows");
        }
    }

    /** Reads one frame after another, from the connection itself or from one flow's pieces. */
    private final class Reader {
        private long header;
        private @Nullable Frame begun;
        /** The bytes read so far of the header, or of the body once there is one. */
        private int filled;

        /** Reads so many bytes at most, and no further than the frame's end. Returns how many it read. */
        int read(ChannelHandlerContext context, ByteBuf in, int mostBytes) {
            int headerBytes = begun == null ? readHeader(in, mostBytes) : 0;
            Frame frame = begun;
            if (frame == null) {
                return headerBytes;
            }
            int count = Math.min(mostBytes - headerBytes, frame.length() - filled);
            in.readBytes(frame.array(), filled, count);
            filled += count;
            if (filled == frame.length()) {
                begun = null;
                filled = 0;
                boolean isMessage = limitBytes > Frames.MAX_HANDSHAKE_BYTES && frame.toSlot() != Frames.OWN_SLOT;
                limitBytes = Frames.MAX_MESSAGE_BYTES;
                context.fireChannelRead(isMessage && checksummed ? Checksums.strip(frame) : frame);
            }
            return headerBytes + count;
        }

        private int readHeader(ByteBuf in, int mostBytes) {
            int count = Math.min(mostBytes, Frames.HEADER_BYTES - filled);
            for (int i = 0; i < count; i++) {
                header = (header << Byte.SIZE) | in.readUnsignedByte();
            }
            filled += count;
            if (filled == Frames.HEADER_BYTES) {
                filled = 0;
                onHeader((int) (header >>> Integer.SIZE), (int) header);
            }
            return count;
        }

        private void onHeader(int length, int slots) {
            if (length < 0 && pieceBytesLeft == 0 && limitBytes > Frames.MAX_HANDSHAKE_BYTES) {
                beginPiece(slots, length & ~Frames.PIECE);
            } else if (length < 0 || length > limitBytes) {
                throw new CorruptedFrameException("it sent a frame of " + Integer.toUnsignedString(length)
                        + " bytes; the limit is " + limitBytes);
            } else {
                begun = new Frame(slots >>> Short.SIZE, slots & 0xFFFF, pool.take(length), length);
            }
        }
    }
}
