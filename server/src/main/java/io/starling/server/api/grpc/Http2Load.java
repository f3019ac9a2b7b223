package io.starling.server.api.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import io.starling.server.api.guard.Holdings;
import java.util.Objects;

/**
 * What gRPC's transport holds for one connection: its streams with their headers, and what has come for calls that do not ask
 * for it. Only its loop may call.
 */
public final class Http2Load implements Holdings.Gauge {
    /** About what Netty, gRPC and this package keep for an open call. */
    static final int STREAM_BYTES = 3 << 10;

    private static final int USUAL_UNSENT_BYTES = 128 << 10;

    private static final AttributeKey<Http2Load> KEY = AttributeKey.valueOf("http2Load");

    private final Channel channel;
    private final Holdings holdings;
    private long untakenBytes;
    private boolean sending;
    private int digestedStream;
    private boolean hearsPings;
    private boolean pinged;
    private long headerBytes;
    private long callBytes;
    private long askedBytes;

    private Http2Load(Channel channel) {
        this.channel = channel;
        holdings = Holdings.of(channel);
    }

    public static void count(Channel channel) {
        var load = new Http2Load(channel);
        load.holdings.countWholeBuffers();
        load.holdings.ask(load);
        channel.attr(KEY).set(load);
    }

    static Http2Load of(Channel channel) {
        return Objects.requireNonNull(channel.attr(KEY).get());
    }

    void onStarted(long ofHeaders) {
        headerBytes += ofHeaders;
    }

    /** A call's first message has come whole. */
    void onAsked(long ofHeaders) {
        askedBytes += STREAM_BYTES + ofHeaders;
    }

    void onClosed(long ofHeaders, boolean asked) {
        headerBytes -= ofHeaders;
        askedBytes -= asked ? STREAM_BYTES + ofHeaders : 0;
    }

    @Override
    public long heldBytes() {
        Http2ConnectionHandler transport = channel.pipeline().get(Http2ConnectionHandler.class);
        if (transport == null) {
            return 0;
        }
        hearPings(transport);
        Http2Connection streams = transport.connection();
        untakenBytes = 0;
        sending = false;
        try {
            streams.forEachActiveStream(stream -> {
                // What comes for a call that has ended is thrown away, though its window is never given back.
                if (stream.state() != Http2Stream.State.HALF_CLOSED_LOCAL) {
                    untakenBytes += streams.local().flowController().unconsumedBytes(stream);
                }
                sending |= stream.state() == Http2Stream.State.OPEN;
                return true;
            });
        } catch (Http2Exception impossible) {
            throw new IllegalStateException(impossible);
        }
        // A new stream or a ping shows that no earlier frame is still being gathered.
        if (!sending && untakenBytes == 0 && (pinged || streams.remote().lastStreamCreated() != digestedStream)) {
            digestedStream = streams.remote().lastStreamCreated();
            holdings.onDigested();
        }
        pinged = false;
        // Calls stop sending when the channel is full, but the transport's own answers do not.
        untakenBytes += Math.max(0, Holdings.unsentBytes(channel) - USUAL_UNSENT_BYTES);
        callBytes = headerBytes + (long) streams.numActiveStreams() * STREAM_BYTES;
        return untakenBytes + callBytes;
    }

    private void hearPings(Http2ConnectionHandler transport) {
        if (hearsPings) {
            return;
        }
        hearsPings = true;
        Http2ConnectionDecoder decoder = transport.decoder();
        decoder.frameListener(new Http2FrameListenerDecorator(decoder.frameListener()) {
            @Override
            public void onPingRead(ChannelHandlerContext context, long data) throws Http2Exception {
                pinged = true;
                super.onPingRead(context, data);
            }

            @Override
            public void onPingAckRead(ChannelHandlerContext context, long data) throws Http2Exception {
                pinged = true;
                super.onPingAckRead(context, data);
            }
        });
    }

    /** Most of its calls have brought no request, or are over but for the caller's end. A proxy may have a few such. */
    private boolean isIdle() {
        return callBytes > 2 * askedBytes;
    }

    @Override
    public long lastingBytes() {
        return isIdle() ? 0 : callBytes;
    }

    @Override
    public boolean awaitsCaller() {
        return untakenBytes > 0 || isIdle();
    }
}
