package io.starling.server.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import io.starling.cluster.port.Ports;
import io.starling.model.Limits;
import io.starling.server.api.guard.Authority;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.watch.StreamOwners;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sets a connection up for HTTP/1.1. */
public final class HttpApi {
    private final Routes routes;
    private final BiFunction<Channel, HttpRequest, Optional<ChannelHandler>> takers;
    private final Budget memory;
    private final Workers workers;

    /** @param takers gives the handler for the rest of a connection, if a request is not for this interface */
    public HttpApi(
            Ports ports,
            Authority authority,
            Budget memory,
            Workers workers,
            StreamOwners owners,
            Supplier<String> metricsText,
            BiFunction<Channel, HttpRequest, Optional<ChannelHandler>> takers) {
        this.takers = takers;
        this.routes = new Routes(ports, authority, owners, metricsText);
        this.memory = memory;
        this.workers = workers;
    }

    /**
     * Closes any connection in its protocol's way: this one's after the present response, and gRPC's after its calls. A call of gRPC over
     * HTTP/1.1 is its connection's last anyway.
     */
    public static void closeSoon(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.pipeline().get(RequestDecoder.class) == null) {
                var unused = channel.close();
            }
        });
        closeIfIdle(channel);
    }

    /** If it is one of this interface's, its present or next response is its last. */
    public static void closeAfterResponse(Channel channel) {
        onLoop(channel, HttpConnection::closeAfterResponse);
    }

    /** The same, but it does not wait for a request that has not come. */
    public static void closeIfIdle(Channel channel) {
        onLoop(channel, HttpConnection::closeIfIdle);
    }

    private static void onLoop(Channel channel, Consumer<HttpConnection> task) {
        channel.eventLoop()
                .execute(() -> Optional.ofNullable(channel.pipeline().get(HttpConnection.class))
                        .ifPresent(task));
    }

    public void install(ChannelPipeline pipeline) {
        // A client may shut its side down after the request, and still wait for the answer.
        pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        Holdings holdings = Holdings.of(pipeline.channel());
        var decoder = new RequestDecoder(holdings);
        var connection = new HttpConnection((Connection) pipeline.channel(), routes, memory, workers, takers);
        holdings.ask(decoder);
        holdings.ask(connection);
        pipeline.addLast(
                new IdleStateHandler(0, 0, Limits.IDLE_SECONDS), decoder, new HttpResponseEncoder(), connection);
    }
}
