package io.starling.cli.demo;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.starling.server.net.Passage;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Passes a WebSocket straight to a gateway, since the JDK's server cannot, and any other connection to that server. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a close that fails.
final class WebSocketSplitter extends ByteToMessageDecoder {
    private static final String WEB_SOCKET = "GET /v1/watch";

    private final String server;
    private final List<String> gateways;
    private boolean dialling;

    WebSocketSplitter(String server, List<String> gateways) {
        this.server = server;
        this.gateways = gateways;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (dialling || in.readableBytes() < WEB_SOCKET.length()) {
            return;
        }
        dialling = true;
        String start = in.toString(in.readerIndex(), WEB_SOCKET.length(), StandardCharsets.US_ASCII);
        List<String> addresses = start.equals(WEB_SOCKET) ? gateways : List.of(server);
        Passage.dial(context.channel(), addresses.iterator(), null, Runnable::run, (address, far) -> {
            if (far == null) {
                context.close();
                return;
            }
            Passage.join(context.channel(), far);
            if (!context.isRemoved()) {
                context.pipeline().remove(this);
            }
        });
    }

    /** A decoder that has handed nothing on would ask for more. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (!dialling) {
            super.channelReadComplete(context);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
