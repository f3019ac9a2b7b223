package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2Headers;
import io.starling.model.Limits;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.standby.KeptWrites.Form;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the live writes among what a caller sends to its gateway. It decodes a copy, and changes or delays nothing. */
final class WriteTap extends ChannelInboundHandlerAdapter {
    /** HTTP/1.1 has one request at a time. */
    private static final int ONLY_STREAM = 0;

    private final Connection caller;
    private final KeptWrites kept;
    private final EmbeddedChannel decoders = new EmbeddedChannel(new Choice());

    /** By stream, the longest silent first. Nothing here sees that the gateway has ended one. */
    private final Map<Integer, PassedBody> bodies = new LinkedHashMap<>(2, 1, true);

    WriteTap(Connection caller, KeptWrites kept) {
        this.caller = caller;
        this.kept = kept;
    }

    /** What comes after the close was unread then. It goes to no gateway, so this node accounts for it. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ByteBuf copy = ((ByteBuf) bytes).retainedDuplicate().asReadOnly();
        if (caller.isOpen()) {
            context.fireChannelRead(bytes);
        } else {
            ((ByteBuf) bytes).release();
        }
        if (decoders.isOpen()) {
            decoders.writeInbound(copy);
        } else {
            copy.release();
        }
        if (!caller.isOpen()) {
            kept.onDoubt();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        bodies.values().forEach(PassedBody::onCutOff);
        bodies.clear();
        decoders.finishAndReleaseAll();
    }

    private void begin(int stream, Optional<String> space, Form form) {
        end(stream);
        space.ifPresent(name -> bodies.put(stream, new PassedBody(name, form, caller, kept)));
        if (bodies.size() > Limits.CALLS_PER_CONNECTION) {
            end(bodies.keySet().iterator().next());
        }
    }

    private void take(int stream, ByteBuf bytes, boolean last) {
        PassedBody body = bodies.get(stream);
        if (body != null) {
            body.take(bytes.duplicate());
        }
        if (last) {
            end(stream);
        }
    }

    private void end(int stream) {
        PassedBody body = bodies.remove(stream);
        if (body != null) {
            body.end();
        }
    }

    private final class Choice extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < Integer.BYTES) {
                return;
            }
            if (in.getInt(in.readerIndex())
                    == Http2CodecUtil.connectionPrefaceBuf().getInt(0)) {
                context.pipeline().addLast(new Frames());
            } else {
                var limits = new HttpDecoderConfig()
                        .setMaxInitialLineLength(Limits.HEADER_BYTES)
                        .setMaxHeaderSize(Limits.HEADER_BYTES);
                context.pipeline().addLast(new HttpRequestDecoder(limits), new Requests());
            }
            context.pipeline().remove(this);
        }
    }

    private final class Requests extends SimpleChannelInboundHandler<HttpObject> {
        private final @Nullable OwedReplies owed = caller.pipeline().get(OwedReplies.class);

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            if (owed != null) {
                owed.onRequest(part);
            }
            if (part instanceof HttpRequest request) {
                Form form = request.uri().equals(LiveWriters.GRPC_PATH) ? Form.MESSAGE : Form.LINES;
                begin(ONLY_STREAM, kept.writers.spaceOf(request, caller), form);
            }
            if (part instanceof HttpContent content) {
                take(ONLY_STREAM, content.content(), part instanceof LastHttpContent);
            }
        }
    }

    private final class Frames extends ByteToMessageDecoder {
        private final Http2FrameReader reader =
                new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(false, Limits.HEADER_BYTES));
        private final Streams streams = new Streams();
        private int prefaceBytes = Http2CodecUtil.connectionPrefaceBuf().readableBytes();

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            int skipped = Math.min(prefaceBytes, in.readableBytes());
            prefaceBytes -= skipped;
            try {
                reader.readFrame(context, in.skipBytes(skipped), streams);
            } catch (Http2Exception invalid) {
                // The gateway finds the same, and tells the caller. The reader goes on with the next frame if there is
                // any.
            }
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            reader.close();
        }
    }

    private final class Streams extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int stream, Http2Headers headers, int padding, boolean last) {
            if (!last && LiveWriters.GRPC_PATH.equals(String.valueOf(headers.path()))) {
                begin(
                        stream,
                        kept.writers.spaceOfCall(name -> Objects.toString(headers.get(name), null), caller),
                        Form.MESSAGE);
            }
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int stream,
                Http2Headers headers,
                int parent,
                short weight,
                boolean exclusive,
                int padding,
                boolean last) {
            onHeadersRead(context, stream, headers, padding, last);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
            take(stream, data, last);
            return data.readableBytes() + padding;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int stream, long code) {
            end(stream);
        }
    }
}
