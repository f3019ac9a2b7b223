package io.starling.server.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.intake.Connection;

/**
 * Looks on as requests under TLS are passed to a gateway, to tell {@link Goodbye} where they end. It changes none of
 * their bytes, and sees no responses, so it takes a long silence for the end of those.
 */
public final class PassedRequests extends ChannelInboundHandlerAdapter {
    /** Longer than a gateway takes to answer or refuse. */
    private static final int SILENCE_SECONDS = 10;

    private final Goodbye goodbye;
    private final RequestDecoder decoder;
    private final EmbeddedChannel decoding;
    private boolean followed = true;
    private boolean silent;

    private PassedRequests(Goodbye goodbye, RequestDecoder decoder) {
        this.goodbye = goodbye;
        this.decoder = decoder;
        decoding = new EmbeddedChannel(decoder);
    }

    /** Puts it after this handler, if the connection has TLS. */
    public static void follow(ChannelHandlerContext before, Connection caller) {
        Goodbye goodbye = caller.pipeline().get(Goodbye.class);
        if (goodbye == null) {
            return;
        }
        var decoder = new RequestDecoder(Holdings.of(caller));
        Holdings.of(caller).ask(decoder);
        var requests = new PassedRequests(goodbye, decoder);
        goodbye.followPassed(() -> requests.followed && !requests.silent && decoder.isBetweenRequests());
        caller.pipeline()
                .addAfter(before.name(), null, requests)
                .addAfter(before.name(), null, new IdleStateHandler(0, 0, SILENCE_SECONDS));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        silent = false;
        if (followed) {
            // With one count for both, the decoder moves no bytes that are still on their way.
            decoding.writeInbound(((ByteBuf) bytes).slice().retain());
            for (HttpObject part = decoding.readInbound(); part != null; part = decoding.readInbound()) {
                followed &= part.decoderResult().isSuccess()
                        && !(part instanceof HttpRequest request
                                && request.headers().contains(HttpHeaderNames.UPGRADE));
                ReferenceCountUtil.release(part);
            }
        }
        context.fireChannelRead(bytes);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            silent = true;
            goodbye.onChanged();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        decoding.pipeline().remove(decoder);
        decoding.finishAndReleaseAll();
    }
}
