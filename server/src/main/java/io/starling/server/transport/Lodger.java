package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;

/**
 * A connection whose system calls, copying and TLS may run on another loop. All that decides anything stays on its
 * <i>home</i> loop, and only that may call, but for {@link #atHome}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
final class Lodger {
    final Channel channel;

    private final EventLoop home;
    private List<ByteBuf> unwritten = new ArrayList<>();

    /** While it is, no loop may touch the channel. */
    private boolean moving;

    private boolean closing;

    /** The channel is at home. */
    Lodger(Channel channel, EventLoop home) {
        this.channel = channel;
        this.home = home;
    }

    /** For the channel's handlers. Their tasks keep their order across a move, since its end queues behind them. */
    void atHome(Runnable task) {
        if (home.inEventLoop()) {
            task.run();
        } else {
            post(task);
        }
    }

    /** It leaves at the next {@link #flush}. */
    void write(ByteBuf bytes) {
        unwritten.add(bytes);
    }

    void flush() {
        if (moving || unwritten.isEmpty()) {
            return;
        }
        List<ByteBuf> taken = unwritten;
        unwritten = new ArrayList<>();
        if (channel.eventLoop().inEventLoop()) {
            send(taken);
        } else {
            channel.eventLoop().execute(() -> send(taken));
        }
    }

    void close() {
        closing = true;
        if (!moving) {
            flush();
            channel.close();
        }
    }

    /** A channel whose socket is full stays where it is for now, since its wish to be told of room would not move with it. */
    void moveTo(EventLoop loop) {
        if (moving || closing || channel.eventLoop().equals(loop)) {
            return;
        }
        moving = true;
        channel.eventLoop().execute(() -> {
            ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
            if (unsent == null || !unsent.isEmpty() || !channel.isActive()) {
                post(this::onMoved);
            } else {
                channel.deregister()
                        .addListener(left -> loop.register(channel).addListener(arrived -> post(this::onMoved)));
            }
        });
    }

    private void onMoved() {
        moving = false;
        if (closing) {
            close();
        } else {
            flush();
        }
    }

    private void send(List<ByteBuf> buffers) {
        buffers.forEach(bytes -> channel.write(bytes, channel.voidPromise()));
        channel.flush();
    }

    private void post(Runnable task) {
        try {
            home.execute(task);
        } catch (RejectedExecutionException stopped) {
            // The node has stopped, and its other loops are about to.
        }
    }
}
