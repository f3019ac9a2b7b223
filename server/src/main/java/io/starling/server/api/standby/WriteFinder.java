package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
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
import io.starling.cluster.port.Tickets;
import io.starling.model.Limits;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.standby.KeptWrites.Form;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the live writes among what a caller sends, over HTTP/1.1 or HTTP/2. Only the caller's loop may call. */
final class WriteFinder {
    /** HTTP/1.1 has one request at a time. */
    static final int ONLY_STREAM = 0;

    private static final String AUTHORIZATION = "authorization";

    /** More spaces than this count as all. */
    private static final int MOST_SPACES = 16;

    private final Connection caller;
    private final LiveWriters writers;
    private final Budget.Account memory;
    private final IntFunction<@Nullable KeptWrites> keepers;
    private final @Nullable OwedReplies owed;

    /** By stream, the longest silent first. Nothing here sees that the gateway has ended one. */
    private final Map<Integer, TappedBody> bodies = new LinkedHashMap<>(2, 1, true);

    /** Those in which the requests since the start of the close could have written. */
    private final Set<String> lastSpaces = new HashSet<>(0);

    private @Nullable EmbeddedChannel decoders;
    private boolean hasFound;

    /** @param keepers gives what keeps a stream's next writes, or null if this node's gateway gets them */
    WriteFinder(
            Connection caller, LiveWriters writers, Budget.Account memory, IntFunction<@Nullable KeptWrites> keepers) {
        this.caller = caller;
        this.writers = writers;
        this.memory = memory;
        this.keepers = keepers;
        owed = caller.pipeline().get(OwedReplies.class);
    }

    /** It must get all from the connection's first byte on, and releases them. */
    void take(ByteBuf bytes) {
        if (decoders == null) {
            decoders = new EmbeddedChannel(new Choice());
        }
        if (decoders.isOpen()) {
            decoders.writeInbound(bytes);
        } else {
            bytes.release();
        }
    }

    /** For a connection whose requests are decoded already. */
    void take(HttpObject part) {
        if (owed != null) {
            owed.onRequest(part);
        }
        if (part instanceof HttpRequest request) {
            Form form = request.uri().equals(LiveWriters.GRPC_PATH) ? Form.MESSAGE : Form.LINES;
            begin(ONLY_STREAM, writers.spaceOf(request, caller), request.headers()::get, form);
            if (caller.isClosing()) {
                writers.spaceOfCaller(request, caller).ifPresent(space -> {
                    note(space);
                    note(!hasFound && writers.reachesAllSpaces(request, caller) ? Tickets.EVERY_SPACE : space);
                });
            }
        }
        if (part instanceof HttpContent content) {
            take(ONLY_STREAM, content.content(), part instanceof LastHttpContent);
        }
    }

    /** Whether the caller has ever begun on live writes. */
    boolean hasFound() {
        return hasFound;
    }

    /** Forgets the bodies whose tokens have been revoked. */
    void dropRevoked() {
        for (int stream : List.copyOf(bodies.keySet())) {
            TappedBody body = Objects.requireNonNull(bodies.get(stream));
            if (!writers.mayStillWrite(body.authorization, body.space, caller)) {
                bodies.remove(stream);
                body.end(null);
            }
        }
    }

    /** Those for which the caller's next bytes may be writes. A long body of any other kind, and a stranger, have none. */
    Set<String> likelySpaces() {
        bodies.values().forEach(body -> note(body.space));
        return lastSpaces;
    }

    void close() {
        bodies.values().forEach(body -> body.end(null));
        bodies.clear();
        if (decoders != null) {
            decoders.finishAndReleaseAll();
        }
    }

    private void note(String space) {
        lastSpaces.add(lastSpaces.size() < MOST_SPACES || lastSpaces.contains(space) ? space : Tickets.EVERY_SPACE);
    }

    private void begin(int stream, Optional<String> space, Function<String, @Nullable String> headers, Form form) {
        end(stream);
        if (space.isEmpty()) {
            return;
        }
        hasFound = true;
        if (caller.isClosing()) {
            caller.onAdmitted();
            caller.endPacing();
            note(space.get());
        }
        bodies.put(stream, new TappedBody(space.get(), headers.apply(AUTHORIZATION), form, caller, memory));
        if (bodies.size() > Limits.CALLS_PER_CONNECTION) {
            end(bodies.keySet().iterator().next());
        }
    }

    private void take(int stream, ByteBuf bytes, boolean last) {
        TappedBody body = bodies.get(stream);
        if (body != null) {
            body.take(bytes.duplicate(), keepers.apply(stream));
        }
        if (last) {
            end(stream);
        }
    }

    private void end(int stream) {
        TappedBody body = bodies.remove(stream);
        if (body != null) {
            body.end(keepers.apply(stream));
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
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            take(part);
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
                Function<String, @Nullable String> texts = name -> Objects.toString(headers.get(name), null);
                begin(stream, writers.spaceOfCall(texts, caller), texts, Form.MESSAGE);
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
