package io.starling.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.starling.server.net.Passage;
import io.starling.server.net.Tls;
import java.util.List;

/** Puts the TLS for clients in its own place, or that for nodes if the caller says that it is one. */
final class TlsChoice extends ByteToMessageDecoder {
    private final Tls tls;
    private final Runnable onNode;

    /** @param onNode told that any bytes which come through will be from a holder of a node's certificate */
    TlsChoice(Tls tls, Runnable onNode) {
        this.tls = tls;
        this.onNode = onNode;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < Integer.BYTES) {
            return;
        }
        boolean node = in.getInt(in.readerIndex()) == Passage.FROM_NODE;
        if (node) {
            in.skipBytes(Integer.BYTES);
            onNode.run();
        }
        context.pipeline()
                .replace(this, null, (node ? tls.fromNodes() : tls.fromClients()).newHandler(context.alloc()));
    }
}
