package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** How much of one caller's bytes has been passed on, and how much of that its gateway has read. Any thread may ask. */
final class Flow extends ChannelDuplexHandler {
    /** What a gateway says of a connection that it does not have. */
    static final long ABSENT = -1;

    private static final AttributeKey<Flow> OF_CALLER = AttributeKey.valueOf("flow");

    final int number;

    private final AtomicLong passedBytes = new AtomicLong();
    private volatile long readBytes;
    private volatile boolean answered;

    /** Whether some of the caller's bytes never left this node. */
    private volatile boolean cutShort;

    /** Takes the connection's number on its link. */
    Flow(int number) {
        this.number = number;
    }

    /** Null while the caller waits for a gateway. */
    static @Nullable Flow of(Channel caller) {
        return caller.attr(OF_CALLER).get();
    }

    void follow(Channel caller, Channel gateway) {
        caller.attr(OF_CALLER).set(this);
        caller.pipeline().addLast(this);
        ChannelFutureListener onWritten = written -> {
            if (!written.isSuccess()) {
                cutShort = true;
            }
        };
        gateway.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) throws Exception {
                super.write(context, bytes, promise.addListener(onWritten));
            }
        });
    }

    long passedBytes() {
        return passedBytes.get();
    }

    long readBytes() {
        return readBytes;
    }

    /** A gateway that has answered on a connection and then closed it has accounted for the rest itself. */
    void onRead(long bytes) {
        readBytes = bytes == ABSENT && answered && !cutShort ? Long.MAX_VALUE : bytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        passedBytes.addAndGet(((ByteBuf) bytes).readableBytes());
        answered = false;
        context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) throws Exception {
        answered = true;
        super.write(context, bytes, promise);
    }
}
