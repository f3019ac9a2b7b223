package io.starling.server.metrics;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.SiteGuard;
import io.starling.server.net.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics} and nothing else, one request to a connection, for a node that is no gateway. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
public final class MetricsPort extends SimpleChannelInboundHandler<HttpRequest> {
    private static final int SILENCE_SECONDS = 10;

    /** Each may hold a quarter of a megabyte before it has shown a token. For one more, the oldest is closed. */
    private static final int MOST_CONNECTIONS = 32;

    private final Authority authority;
    private final Function<Caller, String> text;
    private boolean answered;

    private MetricsPort(Authority authority, Function<Caller, String> text) {
        this.authority = authority;
        this.text = text;
    }

    /** Takes what gives the metrics that a caller may see. Returns the bound port's channel, which closes with the loops. */
    public static Channel listen(
            InetSocketAddress address,
            EventLoopGroup loops,
            @Nullable SslContext tls,
            Authority authority,
            Function<Caller, String> text)
            throws IOException {
        var open = new ConcurrentLinkedQueue<Channel>();
        return Sockets.listen(address, loops, Sockets.PUBLIC_LISTENER, channel -> {
            open.add(channel);
            channel.closeFuture().addListener(unused -> open.remove(channel));
            Channel oldest = open.size() > MOST_CONNECTIONS ? open.poll() : null;
            if (oldest != null) {
                oldest.close();
            }
            if (tls != null) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            channel.pipeline()
                    .addLast(
                            new ReadTimeoutHandler(SILENCE_SECONDS),
                            new HttpServerCodec(),
                            new MetricsPort(authority, text));
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
        if (answered) {
            return;
        }
        answered = true;
        Caller caller = authority.callerOf(request.headers().get(HttpHeaderNames.AUTHORIZATION), context.channel());
        Optional<String> foreign = SiteGuard.refusal(context.channel(), request.headers(), authority);
        if (foreign.isPresent()) {
            reply(context, HttpResponseStatus.FORBIDDEN, foreign.get() + "\n");
        } else if (!request.uri().equals("/metrics")) {
            reply(context, HttpResponseStatus.NOT_FOUND, "This port serves only /metrics.\n");
        } else if (!caller.has(Role.READ) && !caller.has(Role.MONITOR)) {
            reply(
                    context,
                    HttpResponseStatus.UNAUTHORIZED,
                    "Send a token that may read, as 'Authorization: Bearer TOKEN'.\n");
        } else {
            reply(context, HttpResponseStatus.OK, text.apply(caller));
        }
    }

    private static void reply(ChannelHandlerContext context, HttpResponseStatus status, String body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, PrometheusTextFormatWriter.CONTENT_TYPE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }
}
