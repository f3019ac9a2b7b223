package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.starling.server.api.intake.Connection;
import io.starling.server.net.Goodbye;

/**
 * Counts the HTTP/1.1 requests and responses that pass under TLS, so that a {@link Goodbye} can wait for the last. It gives
 * up, and holds nothing, where it cannot tell the responses apart.
 */
final class OwedReplies extends ChannelOutboundHandlerAdapter {
    private final Connection caller;
    private final Goodbye goodbye;
    private final EmbeddedChannel decoders = new EmbeddedChannel(new Decoder(), new Responses());
    private boolean isHttp;
    private boolean lostCount;
    private long wholeRequests;
    private long wholeResponses;

    /** The unanswered requests whose responses have no body. The lowest bit is the next one's. */
    private long heads;

    OwedReplies(Connection caller, Goodbye goodbye) {
        this.caller = caller;
        this.goodbye = goodbye;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        goodbye.follow(() -> !lostCount && wholeRequests > wholeResponses);
        // The gateway must know at once, or a call that its sender has given up would count as awaited.
        goodbye.whenInputEnds(() -> context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        decoders.finishAndReleaseAll();
    }

    void onRequest(HttpObject part) {
        isHttp = true;
        if (part instanceof HttpRequest request && request.method().equals(HttpMethod.HEAD)) {
            long earlier = wholeRequests - wholeResponses;
            heads |= 1L << earlier;
            lostCount |= earlier >= Long.SIZE;
        }
        if (part instanceof LastHttpContent) {
            wholeRequests++;
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) throws Exception {
        if (isHttp && !lostCount) {
            decoders.writeInbound(((ByteBuf) bytes).retainedDuplicate().asReadOnly());
        }
        super.write(context, bytes, promise);
        if (goodbye.isHolding()) {
            caller.post(goodbye::onChanged);
        }
    }

    private final class Decoder extends HttpResponseDecoder {
        @Override
        protected boolean isContentAlwaysEmpty(HttpMessage response) {
            return (heads & 1) != 0 || super.isContentAlwaysEmpty(response);
        }
    }

    private final class Responses extends SimpleChannelInboundHandler<HttpObject> {
        private boolean interim;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            lostCount |= part.decoderResult().isFailure();
            if (part instanceof HttpResponse response) {
                interim = response.status().equals(HttpResponseStatus.CONTINUE);
                lostCount |= response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS);
            }
            if (part instanceof LastHttpContent && !interim) {
                wholeResponses++;
                heads >>>= 1;
            }
        }
    }
}
