package io.starling.server.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.starling.cluster.port.Tickets;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.guard.StuckSender;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.intake.UnreadRequests;
import io.starling.server.api.watch.WebSocket;
import io.starling.server.net.Goodbye;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Gives one connection's requests to exchanges, one at a time, and reads only while there is room for more. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a close that fails.
final class HttpConnection extends ChannelInboundHandlerAdapter implements Holdings.Gauge, UnreadRequests.Reader {
    /** How long a client may go on sending after its last answer. A close with unread input would lose the answer. */
    private static final int LINGER_SECONDS = 10;

    /** It reads so far beyond a request that is slow, so that the writes in a short queue are known, and the others make nothing stale. */
    private static final int MOST_AHEAD_BYTES = 128 << 10;

    /** The same for a caller who may write, since what is left unread then makes results stale. It holds about 500 requests. */
    private static final int MOST_AHEAD_OF_WRITER_BYTES = 4 * MOST_AHEAD_BYTES;

    private static final int SLOW_MS = 100;

    private final Connection channel;
    private final Routes routes;
    private final LiveWriters writers;
    private final Budget budget;
    private final Workers workers;
    private final BiFunction<Channel, HttpRequest, Optional<ChannelHandler>> takers;

    /** What was read of later requests. */
    private final ArrayDeque<HttpObject> ahead = new ArrayDeque<>();

    private final QueuedWrites queued = new QueuedWrites();
    private final Pipelining pipelining;

    /** The live writes among those that are invalid for their place in the queue. */
    private final Set<HttpObject> hidden = Collections.newSetFromMap(new IdentityHashMap<>(0));

    private final StuckSender stuck;
    private final @Nullable Goodbye goodbye;
    private @Nullable Exchange exchange;
    private @Nullable Exchange slow;
    private @Nullable UnreadRequests unread;
    private boolean lookDue;
    private boolean isInRead;
    private long aheadBytes;
    private long headBytes;

    /** What has yet to come of the last request's body, if that is long and can be counted. */
    private long declaredBytes;

    private boolean inputEnded;
    private boolean lingering;
    private boolean pipelines;

    /** Whether the last request that had to wait brings writes that are not live. */
    private boolean loads;

    private boolean closing;
    private boolean skimming;

    HttpConnection(
            Connection channel,
            Routes routes,
            Budget budget,
            Workers workers,
            BiFunction<Channel, HttpRequest, Optional<ChannelHandler>> takers) {
        this.takers = takers;
        this.channel = channel;
        this.routes = routes;
        writers = routes.writers;
        pipelining = new Pipelining(channel, writers, MOST_AHEAD_BYTES);
        this.budget = budget;
        this.workers = workers;
        stuck = new StuckSender(
                channel, () -> !queued.isEmpty(), nanos -> exchange != null && exchange.response.hasWaited(nanos));
        goodbye = channel.pipeline().get(Goodbye.class);
        if (goodbye != null) {
            goodbye.follow(() -> exchange != null && exchange.isReceived());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        isInRead = true;
        Optional<ChannelHandler> taker = exchange == null && !skimming && message instanceof HttpRequest request
                ? takers.apply(channel, request)
                : Optional.empty();
        if (taker.isPresent()) {
            context.pipeline().replace(this, null, taker.get());
            context.fireChannelRead(message);
        } else if (message instanceof HttpObject part) {
            if (part instanceof HttpRequest request) {
                onHead(request);
            }
            if (part instanceof LastHttpContent) {
                pipelining.onRequestEnd(ahead.isEmpty() && exchange != null && exchange.response.isEnded());
            }
            count(part);
            ahead.add(part);
            aheadBytes += RequestDecoder.bytesOf(part);
            if (!channel.isClosing()) {
                advance(context);
            }
        } else {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        isInRead = false;
        if (exchange == null) {
            pipelining.onIdle();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            advance(context);
        } else if (event instanceof IdleStateEvent) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        discardAhead();
        queued.failAll();
        if (exchange != null) {
            exchange.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    @Override
    public long heldBytes() {
        return aheadBytes + (exchange == null ? 0 : headBytes);
    }

    @Override
    public boolean awaitsCaller() {
        return exchange != null && (exchange.isSent() || exchange.waitingSince() != Budget.NOT_WAITING);
    }

    void closeAfterResponse() {
        closing = true;
        if (exchange != null) {
            exchange.response.closeAfterwards();
        }
    }

    void closeIfIdle() {
        closeAfterResponse();
        if (exchange == null && !channel.hasUnreadBytes()) {
            channel.close();
        }
    }

    @Override
    public boolean hasQueue() {
        return !ahead.isEmpty() || declaredBytes > 0;
    }

    @Override
    public long declaredBytes() {
        return declaredBytes;
    }

    @Override
    public boolean isUploading() {
        return loads
                || (exchange != null
                        && !exchange.isReceived()
                        && declaredBytes == 0
                        && HttpUtil.getContentLength(exchange.request, Long.MAX_VALUE) > MOST_AHEAD_BYTES);
    }

    @Override
    public boolean readAhead() {
        slow = exchange;
        lookAhead();
        return slow != null;
    }

    @Override
    public void skim() {
        skimming = true;
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context != null) {
            channel.post(() -> advance(context));
        }
    }

    @Override
    public void hangUp() {
        OpenWrites.hangUpOnceAnswered(
                channel, "too many requests wait on this connection. Send them again, on several.");
    }

    private void count(HttpObject part) {
        if (part instanceof HttpRequest request) {
            long length = request.decoderResult().isSuccess() ? HttpUtil.getContentLength(request, 0L) : 0;
            declaredBytes = length > MOST_AHEAD_BYTES && channel.isBare() ? length : 0;
            if (declaredBytes > 0) {
                watchUnread(request);
                if (unread != null && writers.spaceOf(request, channel).isPresent()) {
                    unread.onLiveWrite();
                }
            }
        } else if (part instanceof HttpContent content) {
            declaredBytes = Math.max(0, declaredBytes - content.content().readableBytes());
        }
    }

    private void watchUnread(HttpRequest request) {
        if (!skimming && (unread == null || unread.isOver())) {
            Tickets others = writers.reachesAllSpaces(request, channel) ? writers::open : Tickets.NONE;
            unread = writers.spaceOfCaller(request, channel)
                    .map(space -> new UnreadRequests(
                            channel,
                            this,
                            nanos -> writers.open(space, nanos),
                            nanos -> others.open(Tickets.EVERY_SPACE, nanos)))
                    .orElse(null);
        }
    }

    private void onHead(HttpRequest request) {
        if (pipelining.isHidden(request, exchange != null && !exchange.response.isEnded())) {
            hidden.add(request);
        }
        if (exchange != null || skimming) {
            onQueued(request);
        }
    }

    private void onQueued(HttpRequest request) {
        pipelines = true;
        watchUnread(request);
        Optional<String> live = hidden.contains(request) ? Optional.empty() : writers.spaceOf(request, channel);
        loads = live.isEmpty() && request.uri().startsWith(WriteBody.PATH);
        if (live.isPresent()) {
            queued.add(request, writers.open(live.get(), channel.earliestNanos()));
            stuck.watch();
            if (unread != null) {
                unread.onLiveWrite();
            }
        }
    }

    private void discardAhead() {
        for (HttpObject part = ahead.poll(); part != null; part = ahead.poll()) {
            queued.discard(part);
            hidden.remove(part);
            ReferenceCountUtil.release(part);
        }
        aheadBytes = 0;
    }

    private void advance(ChannelHandlerContext context) {
        while (retire(context) && !ahead.isEmpty() && (exchange == null ? !skimming : !exchange.isReceived())) {
            HttpObject part = ahead.remove();
            long bytes = RequestDecoder.bytesOf(part);
            aheadBytes -= bytes;
            headBytes = part instanceof HttpRequest ? bytes : headBytes;
            try {
                take(context, part);
            } finally {
                ReferenceCountUtil.release(part);
            }
            if (exchange != null && (exchange.isReceived() || ahead.isEmpty())) {
                queued.onTaken(exchange);
            }
        }
        if (skimming) {
            discardAhead();
        }
        if (exchange == null && !isInRead) {
            pipelining.onIdle();
        }
        channel.setReading(ahead.isEmpty() && (exchange == null || exchange.hasRoomForContent()));
        lookAhead();
        if (goodbye != null && goodbye.isHolding()) {
            channel.post(goodbye::onChanged);
        }
        if (!inputEnded) {
            return;
        }
        if (exchange == null || (exchange.isSent() && !exchange.isReceived())) {
            context.close();
        } else if (!exchange.isReceived()) {
            refuseBody(exchange, "the body is cut off");
        }
    }

    private void lookAhead() {
        int mostBytes = unread == null ? MOST_AHEAD_BYTES : MOST_AHEAD_OF_WRITER_BYTES;
        boolean waits = !ahead.isEmpty() && !channel.isStranger() && !inputEnded && aheadBytes < mostBytes;
        Exchange present = exchange;
        slow = waits && Objects.equals(slow, present) ? slow : null;
        channel.setReadingAhead(slow != null);
        if (waits && slow == null && !lookDue) {
            lookDue = true;
            Runnable look = () -> {
                lookDue = false;
                slow = present;
                lookAhead();
            };
            channel.eventLoop().schedule(look, SLOW_MS, TimeUnit.MILLISECONDS);
        }
    }

    private static void refuseBody(Exchange exchange, String reason) {
        exchange.response.closeAfterwards();
        exchange.run(() -> {
            throw new Refusal(HttpResponseStatus.BAD_REQUEST, reason);
        });
    }

    /** Drops an exchange that is complete. Returns whether the connection goes on. */
    private boolean retire(ChannelHandlerContext context) {
        if (exchange == null || !exchange.isSent()) {
            return true;
        }
        exchange.close();
        if (exchange.response.keepsAlive()) {
            exchange = exchange.isReceived() ? null : exchange;
        } else if (exchange.isReceived()) {
            context.close();
            return false;
        } else if (!lingering) {
            lingering = true;
            context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        }
        return true;
    }

    private void take(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpRequest request) {
            Exchange started = new Exchange(channel, request, budget, workers, () -> advance(context));
            exchange = started;
            started.followInput(() -> inputEnded || (goodbye != null && goodbye.isHolding()));
            if (closing) {
                started.response.closeAfterwards();
            }
            if (WebSocket.isAskedFor(request)) {
                started.response.closeAfterwards();
                context.pipeline().addBefore(context.name(), null, new WebSocket(started));
            }
            Exchange.Task serving = hidden.remove(request) ? Pipelining.refusal() : routes.admit(started);
            started.setPatient(
                    Routes.opensStream(request) || (channel.isPaced() && (pipelines || !Routes.isQuick(request))));
            started.run(serving);
        }
        if (exchange == null || !(part instanceof HttpContent content)) {
            return;
        }
        if (content.decoderResult().isSuccess() || part instanceof HttpRequest) {
            exchange.onContent(content.content(), content instanceof LastHttpContent);
        } else {
            refuseBody(exchange, "the body is cut off, or its chunked encoding is broken");
        }
    }
}
