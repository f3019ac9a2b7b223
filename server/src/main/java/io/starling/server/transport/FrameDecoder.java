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
    private final boolean saysChecks;
    private final Reader outer = new Reader();
    private final Int2ObjectOpenHashMap<Reader> byFlow = new Int2ObjectOpenHashMap<>(0);
    private int limitBytes = Frames.MAX_HANDSHAKE_BYTES;
    private Reader piece = outer;
    private int pieceBytesLeft;

    /** 0 unless the handshake is over, and the sender has checks and checksums. */
    private int checkBytes;

    /** @param saysChecks whether the sender's preface has said that it has checks. Otherwise its welcome may. */
    FrameDecoder(FramePool pool, boolean saysChecks) {
        super(ByteBuf.class);
        this.saysChecks = saysChecks;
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
        private int check;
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
                Frame sound = checkBytes > 0 && frame.length() > 0 ? Checksums.strip(frame) : frame;
                if (limitBytes == Frames.MAX_HANDSHAKE_BYTES) {
                    limitBytes = Frames.MAX_MESSAGE_BYTES;
                    checkBytes = saysChecks || frame.fromSlot() == Frames.WITH_CHECKS ? Frames.CHECK_BYTES : 0;
                }
                context.fireChannelRead(sound);
            }
            return headerBytes + count;
        }

        private int readHeader(ByteBuf in, int mostBytes) {
            int count = Math.min(mostBytes, checkBytes + Frames.HEADER_BYTES - filled);
            for (int i = 0; i < count; i++) {
                check = (check << Byte.SIZE) | (int) (header >>> (Long.SIZE - Byte.SIZE));
                header = (header << Byte.SIZE) | in.readUnsignedByte();
            }
            filled += count;
            if (filled == checkBytes + Frames.HEADER_BYTES) {
                filled = 0;
                if (checkBytes > 0 && check != Checksums.ofHeader(header)) {
                    throw Checksums.damaged();
                }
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
