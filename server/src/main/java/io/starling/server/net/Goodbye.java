package io.starling.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a caller's close_notify from TLS until its whole requests have been answered. In TLS 1.3 that alert ends one
 * direction, but Netty's BoringSSL engine then ends both.
 *
 * <p>The alert is encrypted, and known only by its length. A few bytes of a later request may look the same, and lose nothing by
 * the wait.
 */
public final class Goodbye extends ChannelInboundHandlerAdapter {
    private static final int HEAD_BYTES = 5;

    /** An alert, its type and the cipher's tag; and the same with the JDK's padding. */
    private static final int[] LENGTHS = {2 + 1 + 16, 2 + 1 + 16 + 16};

    /** The type and version of every encrypted record, before its length. */
    private static final long HEAD_START = 0x17_0303_0000L;

    private BooleanSupplier answering = () -> false;
    private Runnable onInputEnded = () -> {};
    private @Nullable ChannelHandlerContext holder;
    private @Nullable ByteBuf held;
    private boolean inputEnded;

    /** It holds nothing until it is told whether a request has come whole, and its response has not left. */
    public void follow(BooleanSupplier isAnswering) {
        answering = isAnswering;
    }

    /** The task runs if the socket's input ends behind a record that is held. */
    public void whenInputEnds(Runnable task) {
        onInputEnded = task;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        release();
        var bytes = (ByteBuf) message;
        int last = alertAtEnd(bytes);
        if (last < 0) {
            context.fireChannelRead(bytes);
            return;
        }
        ByteBuf record = bytes.copy(last, bytes.writerIndex() - last);
        context.fireChannelRead(bytes.writerIndex(last));
        holder = context;
        held = record;
        onChanged();
    }

    /** Where it would start, or -1. */
    private static int alertAtEnd(ByteBuf bytes) {
        for (int length : LENGTHS) {
            int start = bytes.writerIndex() - HEAD_BYTES - length;
            if (start >= bytes.readerIndex() && bytes.getLong(start) >>> 24 == HEAD_START + length) {
                return start;
            }
        }
        return -1;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (held != null && event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            onInputEnded.run();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (held != null) {
            held.release();
            held = null;
        }
        context.fireChannelInactive();
    }

    public boolean isHolding() {
        return held != null;
    }

    /** Call it when the answering may be over, and not from within a read. */
    public void onChanged() {
        if (!answering.getAsBoolean()) {
            release();
        }
    }

    private void release() {
        ByteBuf record = held;
        if (record != null && holder != null) {
            held = null;
            holder.fireChannelRead(record).fireChannelReadComplete();
            if (inputEnded) {
                holder.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            }
        }
    }
}
