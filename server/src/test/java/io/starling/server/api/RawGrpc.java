package io.starling.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.zip.GZIPOutputStream;

/** A gRPC caller without a thread. Its frames leave only at a flush, and are in the node's socket when that returns. */
final class RawGrpc implements Closeable {
    private final Socket socket;
    private final DataInputStream in;
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final ByteBuf unsent = Unpooled.buffer();
    private int lastStream = -1;
    private int unansweredSettings = 1;

    /** It is silent until the first flush. */
    RawGrpc(Served served) throws IOException {
        this(served.connect());
    }

    RawGrpc(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSendBufferSize(1 << 20);
        socket.setTcpNoDelay(true);
        in = new DataInputStream(socket.getInputStream());
        unsent.writeCharSequence("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", US_ASCII);
        frame(Http2FrameTypes.SETTINGS, new Http2Flags(), 0, Unpooled.EMPTY_BUFFER);
    }

    /** Returns the call's stream. */
    int open(String method) throws Http2Exception {
        lastStream += 2;
        var headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("127.0.0.1")
                .path("/starling.v1.Starling/" + method)
                .add("content-type", "application/grpc")
                .add("grpc-encoding", "gzip")
                .add("te", "trailers");
        ByteBuf block = Unpooled.buffer();
        encoder.encodeHeaders(lastStream, headers, block);
        frame(Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), lastStream, block);
        return lastStream;
    }

    /** Adds a call with this one request, which must fit a frame. */
    RawGrpc call(String method, MessageLite request) throws Http2Exception {
        return call(method, false, request.toByteArray());
    }

    RawGrpc callPacked(String method, MessageLite request) throws Http2Exception, IOException {
        var packed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(packed)) {
            request.writeTo(gzip);
        }
        return call(method, true, packed.toByteArray());
    }

    private RawGrpc call(String method, boolean packed, byte[] request) throws Http2Exception {
        ByteBuf message =
                Unpooled.buffer().writeBoolean(packed).writeInt(request.length).writeBytes(request);
        frame(Http2FrameTypes.DATA, new Http2Flags().endOfStream(true), open(method), message);
        return this;
    }

    /** Adds the answer to a keepalive ping, of which gRPC takes any number. */
    RawGrpc pong() {
        frame(Http2FrameTypes.PING, new Http2Flags().ack(true), 0, Unpooled.copyLong(0xDEAD));
        return this;
    }

    void flush() throws IOException {
        unsent.readBytes(socket.getOutputStream(), unsent.readableBytes());
    }

    /** Flushes, and returns once the node has read all. Throws if it has hung up. */
    void sync() throws IOException {
        frame(Http2FrameTypes.SETTINGS, new Http2Flags(), 0, Unpooled.EMPTY_BUFFER);
        flush();
        for (unansweredSettings++; unansweredSettings > 0; ) {
            int lengthAndType = in.readInt();
            var flags = new Http2Flags(in.readByte());
            in.skipNBytes(Integer.BYTES + (lengthAndType >>> 8));
            unansweredSettings -= (byte) lengthAndType == Http2FrameTypes.SETTINGS && flags.ack() ? 1 : 0;
        }
    }

    private void frame(byte type, Http2Flags flags, int stream, ByteBuf payload) {
        Http2CodecUtil.writeFrameHeader(unsent, payload.readableBytes(), type, flags, stream);
        unsent.writeBytes(payload);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
