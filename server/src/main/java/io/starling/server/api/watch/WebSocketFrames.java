package io.starling.server.api.watch;

import io.netty.buffer.ByteBuf;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.json.ByteBuilder;

/**
 * Makes each line a text message of RFC 6455, while the lines are copied for the socket anyway. With Netty's encoder, each
 * would be three objects, two buffers and a way through the pipeline.
 */
final class WebSocketFrames implements Response.Framing {
    private static final int CONTINUATION = 0;
    private static final int TEXT = 1;
    private static final int FINAL = 0x80;
    private static final int TWO_BYTES_FOLLOW = 126;
    private static final int EIGHT_BYTES_FOLLOW = 127;

    private boolean midLine;

    @Override
    public void copy(byte[] piece, int length, ByteBuf into) {
        for (int start = 0; start < length; ) {
            int end = ByteBuilder.lineEnd(piece, start, length);
            into.writeByte((midLine ? CONTINUATION : TEXT) | (end < length ? FINAL : 0));
            int bytes = end - start;
            if (bytes < TWO_BYTES_FOLLOW) {
                into.writeByte(bytes);
            } else if (bytes <= 0xffff) {
                into.writeByte(TWO_BYTES_FOLLOW).writeShort(bytes);
            } else {
                into.writeByte(EIGHT_BYTES_FOLLOW).writeLong(bytes);
            }
            into.writeBytes(piece, start, bytes);
            midLine = end == length;
            start = end + 1;
        }
    }
}
