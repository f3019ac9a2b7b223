package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.starling.model.Limits;
import io.starling.server.api.intake.Connection;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Holds the start of what a caller sends while no gateway is found, so that its live writes are accounted for in time. It is
 * not for TLS, where those follow a handshake. Only the caller's loop may call.
 */
final class WaitingCaller extends ChannelInboundHandlerAdapter {
    private static final int LOOK_MS = 50;
    private static final int ENOUGH_BYTES = 16 << 10;

    private final Connection caller;
    private final WriteTap tap;
    private final Future<?> looks;
    private final ArrayDeque<ByteBuf> held = new ArrayDeque<>(0);
    private int heldBytes;

    WaitingCaller(Connection caller, KeptWrites lost) {
        this.caller = caller;
        tap = new WriteTap(caller, lost, lost);
        looks = caller.eventLoop()
                .scheduleWithFixedDelay(this::look, Limits.STANDBY_WAIT_MS, LOOK_MS, TimeUnit.MILLISECONDS);
    }

    /** Hands on what it has read. */
    void end() {
        looks.cancel(false);
        if (caller.pipeline().context(this) != null) {
            caller.pipeline().remove(tap).remove(this);
        }
        while (!held.isEmpty()) {
            caller.pipeline().fireChannelRead(held.remove()).fireChannelReadComplete();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        held.add((ByteBuf) bytes);
        heldBytes += ((ByteBuf) bytes).readableBytes();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // A decoder that has got nothing would ask for more.
    }

    /** It never reads the input's end, which would close the connection. */
    private void look() {
        if (heldBytes < ENOUGH_BYTES && caller.hasUnreadBytes()) {
            if (caller.pipeline().context(this) == null) {
                caller.pipeline().addFirst(tap, this);
            }
            caller.read();
        }
    }
}
