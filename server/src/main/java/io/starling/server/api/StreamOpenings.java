package io.starling.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.starling.server.api.watch.WatchStream;
import io.starling.server.net.AckTimeout;
import java.nio.charset.StandardCharsets;

/**
 * Tells by its first bytes a request that opens an HTTP stream. On a connection that is passed on, it then keeps both sockets
 * as small as a gateway keeps its own, so that a slow reader's old lines do not pile up in them.
 */
final class StreamOpenings extends ChannelInboundHandlerAdapter {
    private static final String POST = "POST " + WatchStream.PATH + " ";
    private static final String POST_WITH_PARAMETERS = "POST " + WatchStream.PATH + "?";
    private static final String GET = "GET " + WatchStream.PATH;
    private static final String EVENTS = "GET /v1/events?";

    private final Channel gateway;

    StreamOpenings(Channel gateway) {
        this.gateway = gateway;
    }

    static boolean startsWithOne(ByteBuf in) {
        if (in.readableBytes() < POST.length()) {
            return false;
        }
        String start = startOf(in);
        return start.equals(POST) || start.equals(POST_WITH_PARAMETERS) || start.startsWith(GET);
    }

    private static String startOf(ByteBuf in) {
        return in.toString(in.readerIndex(), POST.length(), StandardCharsets.ISO_8859_1);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (startsWithOne((ByteBuf) bytes) && gateway.isOpen()) {
            context.channel().config().setOption(ChannelOption.SO_SNDBUF, WatchStream.SOCKET_BYTES);
            gateway.config().setOption(ChannelOption.SO_RCVBUF, WatchStream.SOCKET_BYTES);
            if (!startOf((ByteBuf) bytes).startsWith(GET)) { // A WebSocket gets pings.
                AckTimeout.set(context.channel());
            }
        } else if (((ByteBuf) bytes).readableBytes() >= POST.length()
                && startOf((ByteBuf) bytes).startsWith(EVENTS)) {
            AckTimeout.set(context.channel());
        }
        context.fireChannelRead(bytes);
    }
}
