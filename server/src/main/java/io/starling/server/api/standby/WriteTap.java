package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.ReferenceCountUtil;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.intake.Closing;
import io.starling.server.api.intake.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Stands in front of a connection's protocol, or of its passage to a gateway, and follows the live writes that pass. It changes and
 * delays nothing until the connection closes. From then on it cuts the handlers behind it off, and accounts for what still comes.
 */
final class WriteTap extends ChannelInboundHandlerAdapter implements Closing.LastReader {
    private final Connection caller;
    private final KeptWrites lost;
    private final @Nullable KeptWrites passed;
    private final WriteFinder finder;
    private boolean isLastReader;
    private boolean hasTakenOver;

    /**
     * @param lost for the writes that reach no gateway
     * @param passed for those that go on, unless that is to this node's own gateway
     */
    WriteTap(Connection caller, KeptWrites lost, @Nullable KeptWrites passed) {
        this.caller = caller;
        this.lost = lost;
        this.passed = passed;
        finder = new WriteFinder(caller, lost.writers, lost.memory, this::keeperOf);
    }

    WriteTap asLastReader() {
        isLastReader = true;
        caller.setLastReader(this);
        return this;
    }

    @Override
    public void takeOver() {
        hasTakenOver = true;
        finder.dropRevoked();
        caller.pipeline().context(this).fireChannelInactive();
    }

    @Override
    public boolean awaitsWrites() {
        return finder.hasFound()
                && !(caller.pipeline().get(HttpRequestDecoder.class) instanceof Holdings.Gauge head
                        && head.heldBytes() > Holdings.FREE_BYTES);
    }

    @Override
    public void onBytesLost() {
        finder.likelySpaces().forEach(space -> lost.keepUnread(space, caller));
    }

    private @Nullable KeptWrites keeperOf(int stream) {
        return caller.isRestIgnored() || (passed == null && hasEndedForClose(stream)) ? lost : passed;
    }

    /** Before a node hangs up it ends the calls, and takes no new ones. gRPC throws away what still comes for them. */
    private boolean hasEndedForClose(int stream) {
        Http2ConnectionHandler transport =
                stream == WriteFinder.ONLY_STREAM ? null : caller.pipeline().get(Http2ConnectionHandler.class);
        if (transport == null) {
            return false;
        }
        Http2Connection calls = transport.connection();
        if (stream > calls.remote().lastStreamCreated()) {
            return calls.goAwaySent() && stream > calls.remote().lastStreamKnownByPeer();
        }
        Http2Stream call = calls.stream(stream);
        return (call == null || !call.state().localSideOpen())
                && (calls.goAwaySent() || OpenWrites.of(caller).stopped().isPresent());
    }

    private boolean hasCutOff() {
        return isLastReader && caller.isClosing();
    }

    /** A copy is kept only once its bytes have been counted on their way. This node's own protocol may end a call on what it reads. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf copy =
                message instanceof ByteBuf bytes ? bytes.retainedDuplicate().asReadOnly() : null;
        if (message instanceof HttpObject part) {
            finder.take(part);
        } else if (copy != null && passed == null) {
            finder.take(copy);
        }
        if (hasCutOff()) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
        if (copy != null && passed != null) {
            finder.take(copy);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!hasCutOff()) {
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!hasCutOff()) {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!hasCutOff()) {
            context.fireChannelWritabilityChanged();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!hasCutOff()) {
            context.fireExceptionCaught(cause);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!hasTakenOver) {
            context.fireChannelInactive();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        finder.close();
    }
}
