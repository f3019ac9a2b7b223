package io.starling.server.api.grpc;

import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import io.starling.server.api.guard.Holdings;

/** What gRPC's transport holds for one connection: its streams, and what has come for calls that do not ask for it. */
public final class Http2Load implements Holdings.Gauge {
    /** About what Netty, gRPC and this package keep for an open call. */
    private static final int STREAM_BYTES = 3 << 10;

    private static final int USUAL_UNSENT_BYTES = 128 << 10;

    private final Channel channel;
    private final Holdings holdings;
    private long untakenBytes;
    private boolean sending;
    private int digestedStream;

    private Http2Load(Channel channel) {
        this.channel = channel;
        holdings = Holdings.of(channel);
    }

    public static void count(Channel channel) {
        var load = new Http2Load(channel);
        load.holdings.countWholeBuffers();
        load.holdings.ask(load);
    }

    @Override
    public long heldBytes() {
        Http2ConnectionHandler transport = channel.pipeline().get(Http2ConnectionHandler.class);
        if (transport == null) {
            return 0;
        }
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
        // A new stream shows that no earlier frame is still being gathered.
        if (!sending && untakenBytes == 0 && streams.remote().lastStreamCreated() != digestedStream) {
            digestedStream = streams.remote().lastStreamCreated();
            holdings.onDigested();
        }
        // Calls stop sending when the channel is full, but the transport's own answers do not.
        untakenBytes += Math.max(0, Holdings.unsentBytes(channel) - USUAL_UNSENT_BYTES);
        return untakenBytes + (long) streams.numActiveStreams() * STREAM_BYTES;
    }

    @Override
    public boolean awaitsCaller() {
        return untakenBytes > 0;
    }
}
