package io.starling.server.api.http;

import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import io.starling.cluster.port.Ports;
import io.starling.model.Limits;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import java.util.function.Supplier;

/** Sets a connection up for HTTP/1.1. */
public final class HttpApi {
    private final Routes routes;
    private final Budget memory;
    private final Workers workers;

    public HttpApi(Ports ports, Authority authority, Budget memory, Workers workers, Supplier<String> metricsText) {
        this.routes = new Routes(ports, authority, metricsText);
        this.memory = memory;
        this.workers = workers;
    }

    public void install(ChannelPipeline pipeline) {
        // A client may shut its side down after the request, and still wait for the answer.
        pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        pipeline.addLast(
                new IdleStateHandler(0, 0, Limits.IDLE_SECONDS),
                new HttpRequestDecoder(new HttpDecoderConfig()
                        .setMaxInitialLineLength(Limits.HEADER_BYTES)
                        .setMaxHeaderSize(Limits.HEADER_BYTES)
                        .setMaxChunkSize(LineOutput.PIECE_BYTES)),
                new HttpResponseEncoder(),
                new HttpConnection((Connection) pipeline.channel(), routes, memory, workers));
    }
}
