package io.starling.server.api.http;

import com.google.common.math.LongMath;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.starling.model.Limits;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.guard.Holdings;
import java.util.List;
import java.util.Map;

/** Netty's decoder, which also says how much of the heap a head takes. A short header takes thirty times its bytes. */
final class RequestDecoder extends HttpRequestDecoder implements Holdings.Gauge {
    private static final int HEADER_OVERHEAD_BYTES = 160;
    private static final int PART_OVERHEAD_BYTES = 300;

    private final Holdings holdings;
    private long begunBytes;
    private int begunHeaders;

    /** The decoder keeps an array for its longest line, which it has doubled until that fitted. */
    private long lineBytes;

    private boolean removed;

    RequestDecoder(Holdings holdings) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(Limits.HEADER_BYTES)
                .setMaxHeaderSize(Limits.HEADER_BYTES)
                .setMaxChunkSize(LineOutput.PIECE_BYTES));
        this.holdings = holdings;
    }

    /** Of a part that it has handed on. */
    static long bytesOf(HttpObject part) {
        long bytes = PART_OVERHEAD_BYTES;
        if (part instanceof HttpRequest request) {
            bytes += request.method().name().length() + request.uri().length() + bytesOf(request.headers());
        } else if (part instanceof HttpContent content) {
            bytes += content.content().readableBytes();
        }
        return bytes + (part instanceof LastHttpContent last ? bytesOf(last.trailingHeaders()) : 0);
    }

    private static long bytesOf(HttpHeaders headers) {
        long bytes = 0;
        for (var each = headers.iteratorCharSequence(); each.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = each.next();
            bytes += HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return bytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        int from = in.readerIndex();
        super.decode(context, in, out);
        begunBytes += in.readerIndex() - from;
        for (Object part : out) {
            begunBytes -=
                    part instanceof HttpContent content ? content.content().readableBytes() : 0;
        }
        long arrayBytes = begunBytes > Holdings.FREE_BYTES ? LongMath.ceilingPowerOfTwo(begunBytes) : begunBytes;
        lineBytes = Math.max(lineBytes, Math.min(Limits.HEADER_BYTES, arrayBytes));
        if (!out.isEmpty()) {
            begunBytes = 0;
            begunHeaders = 0;
            holdings.onDigested();
        }
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        begunHeaders++;
        return super.splitHeaderName(line, start, length);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        removed = true;
        super.handlerRemoved0(context);
    }

    @Override
    public long heldBytes() {
        return removed
                ? 0
                : lineBytes + actualReadableBytes() + begunBytes + (long) begunHeaders * HEADER_OVERHEAD_BYTES;
    }

    /** A long line's array is kept for the caller's next request, and only the connection's end frees it. */
    @Override
    public boolean awaitsCaller() {
        return !removed && (begunHeaders > 0 || actualReadableBytes() > 0 || lineBytes > Holdings.FREE_BYTES);
    }
}
