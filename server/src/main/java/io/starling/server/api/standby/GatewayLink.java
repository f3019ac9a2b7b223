package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.EventExecutor;
import io.starling.cluster.env.Silences;
import io.starling.cluster.port.AdminPort;
import io.starling.model.Limits;
import io.starling.server.api.guard.Grants;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.standby.StampedBytes.Advice;
import io.starling.server.net.Mtu;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection on which a node that stands by asks one gateway for its clock, again and again. When the answers stop,
 * it hangs up on the callers that it has passed there. While they are too slow for any write it tells its callers to
 * leave, but passes the writes of those who stay, whose refusals make results stale. It lives on the accepting loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the link.
public final class GatewayLink {
    /** Starts a link. {@link LinkMessages} follow. The answer to a question is the gateway's clock and its cluster's id. */
    public static final int OPENING = 0x4c494e4b;

    private static final long ASK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The first question fills a packet, and so does one this often while there are callers, whose packets may be large. */
    private static final long PAD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A stamp is as old as the poll before it, and a caller's patience may be this short. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.LEAST_PATIENCE_MS) / 4;

    /** A write that takes longer to the gateway is refused. */
    private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);

    /** The link is slow once it has been too slow for this long, and ends after ten times as long. */
    private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long SILENCE_NANOS = Silences.PASSAGE_NANOS;

    /** After this silence the node accounts for the writes that it has passed on, in time for results to turn stale. */
    private static final long DOUBT_NANOS = QUICK_NANOS + ASK_NANOS;

    /** The first answer may need a name, a handshake and cold code at both ends. */
    private static final long FIRST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than the period of any health check. An open link costs every subscriber the gateway's allowance. */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** For a caller who is on the way, or turns out to want only this node's metrics. */
    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Two clocks' rates differ by less than one part in this many. */
    private static final long DRIFT_PARTS = 1000;

    /** The gateway's clock had reached {@code theirNanos} when this node's showed {@code ourNanos}. */
    private record Reading(long theirNanos, long ourNanos) {
        long leastAt(long nanos) {
            return theirNanos + (nanos - ourNanos) - Math.abs(nanos - ourNanos) / DRIFT_PARTS;
        }
    }

    /**
     * What a link needs of its node.
     *
     * @param clock the clock of arrivals
     * @param pollAll has every loop poll, by which it can tell a quiet spell from a pause
     * @param trips how many round trips old a new caller's first write is at the gateway. Unless a handshake holds it back,
     *     it also waits for its connection there.
     */
    record Home(
            AdminPort admin,
            Supplier<Grants> grants,
            Supplier<KeptWrites> newKept,
            EventExecutor loop,
            LongSupplier clock,
            Runnable pollAll,
            int trips) {}

    private static final class Caller {
        final Channel channel;
        final int number;
        boolean keptWaiting;

        Caller(Channel channel, int number) {
            this.channel = channel;
            this.number = number;
        }

        /** A reply may wait at one look for the quickest reader. */
        boolean stalls() {
            boolean before = keptWaiting;
            keptWaiting = Holdings.unsentBytes(channel) > 0;
            return before && keptWaiting;
        }
    }

    final String address;
    final long id = new SecureRandom().nextLong();
    final KeptWrites kept;
    private final Home home;
    private final Runnable onUp;
    private final Runnable onOver;

    /** Each connection to the gateway, with its caller. */
    private final Map<Channel, Caller> carried = new ConcurrentHashMap<>();

    private final AtomicInteger numbers = new AtomicInteger();

    private @Nullable Channel channel;
    private @Nullable Grants told;
    private long heardNanos;
    private long usedNanos;
    private long quickNanos;
    private long usableNanos;
    private long askedNanos;
    private long paddedNanos;
    private int echoBytes;
    private List<Flow> askedAbout = List.of();
    private Advice toldAdvice = Advice.STAY;
    private boolean answered;
    private volatile boolean slow;
    private volatile boolean slowForFirstWrites;
    private volatile long idleNanos = KEEP_NANOS;
    private volatile Reading best = new Reading(0, 0);
    private boolean up;
    private volatile boolean stopping;
    private volatile boolean over;

    GatewayLink(String address, Home home, Runnable onUp, Runnable onOver) {
        this.address = address;
        this.home = home;
        kept = home.newKept.get();
        this.onUp = onUp;
        this.onOver = onOver;
        heardNanos = nanos();
        usedNanos = heardNanos;
        quickNanos = heardNanos;
        usableNanos = heardNanos;
        home.loop.schedule(this::tick, ASK_NANOS, TimeUnit.NANOSECONDS);
    }

    void onConnected(@Nullable Channel gateway) {
        channel = gateway;
        if (gateway == null || over) {
            end();
            return;
        }
        gateway.pipeline().addLast(new ByteToMessageDecoder() {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
                if (in.readableBytes() >= 2 * Long.BYTES + echoBytes) {
                    long theirNanos = in.readLong();
                    long theirCluster = in.readLong();
                    LinkMessages.readEcho(in.readSlice(echoBytes), askedAbout);
                    onAnswer(gateway, theirNanos, theirCluster);
                }
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        });
        gateway.closeFuture().addListener(unused -> end());
        gateway.config().setAutoRead(true);
        gateway.write(Unpooled.copyInt(OPENING));
        ask(gateway);
    }

    /** The gateway has the present grants by the time that it answers. */
    private void ask(Channel gateway) {
        Grants now = home.grants.get();
        if (!now.equals(told)) {
            told = now;
            gateway.write(LinkMessages.grants(id, now));
        }
        List<Integer> stalled = carried.values().stream()
                .filter(Caller::stalls)
                .map(caller -> caller.number)
                .toList();
        if (!stalled.isEmpty()) {
            gateway.write(LinkMessages.stalls(stalled));
        }
        if (stopping) {
            gateway.write(LinkMessages.stalls(List.of(LinkMessages.STOPPING)));
        }
        askedNanos = nanos();
        boolean padded = !answered || (!carried.isEmpty() && askedNanos - paddedNanos >= PAD_NANOS);
        paddedNanos = padded ? askedNanos : paddedNanos;
        askedAbout = kept.unconfirmed();
        echoBytes = LinkMessages.questionBytes(askedAbout, padded ? Mtu.bytes() : 0);
        gateway.writeAndFlush(LinkMessages.question(askedAbout, echoBytes));
    }

    boolean isUp() {
        return up;
    }

    boolean isOver() {
        return over;
    }

    /** Whether callers should go to another node. Any thread may ask. */
    boolean isLeaving() {
        return slow || home.admin.duty().leaving();
    }

    /** Any thread may ask. */
    Advice advice() {
        if (isLeaving()) {
            return Advice.LEAVE;
        }
        return slowForFirstWrites ? Advice.STAY_BUT_NO_NEW_ONES : Advice.STAY;
    }

    /** Has the gateway answer the writes that it has taken, and hang up on the callers. Any thread may call. */
    void stop() {
        stopping = true;
    }

    /** A caller is about to use it. */
    void keep() {
        usedNanos = nanos();
    }

    /** It has been used, so the next caller's first write should find the allowance made. Any thread may call. */
    void linger() {
        idleNanos = LINGER_NANOS;
    }

    /** Ties a connection to the link's life, and returns its number. Any thread may call. */
    int carry(Channel caller, Channel gateway) {
        int number = numbers.incrementAndGet();
        carried.put(gateway, new Caller(caller, number));
        gateway.closeFuture().addListener(unused -> carried.remove(gateway));
        if (over) {
            gateway.close();
        }
        return number;
    }

    /** The least that the gateway's clock showed when this node's showed this. Any thread may ask. */
    long onItsClock(long nanos) {
        return best.leastAt(nanos);
    }

    private void onAnswer(Channel gateway, long theirNanos, long theirCluster) {
        if (theirCluster != home.admin.cluster()) {
            end();
            return;
        }
        heardNanos = nanos();
        kept.onAlive(askedNanos);
        home.loop.schedule(() -> ask(gateway), ASK_NANOS - (heardNanos - askedNanos), TimeUnit.NANOSECONDS);
        boolean usable = heardNanos - askedNanos <= QUICK_NANOS;
        usableNanos = usable ? heardNanos : usableNanos;
        boolean quick = (heardNanos - askedNanos) * home.trips <= QUICK_NANOS;
        quickNanos = quick ? heardNanos : quickNanos;
        if (!up || theirNanos >= best.leastAt(heardNanos)) {
            best = new Reading(theirNanos, heardNanos);
        }
        slow = !usable && (slow || !up || heardNanos - usableNanos > SLOW_NANOS);
        slowForFirstWrites = !quick && (slowForFirstWrites || !up || heardNanos - quickNanos > SLOW_NANOS);
        boolean mayBeCold = !quick && !answered;
        answered = true;
        if (!up && !mayBeCold) {
            up = true;
            home.pollAll.run(); // Or the next callers' stamps would be older than the allowance.
            onUp.run();
        }
    }

    private void tick() {
        long nowNanos = nanos();
        usedNanos = carried.isEmpty() ? usedNanos : nowNanos;
        if (over
                || nowNanos - heardNanos > (up ? SILENCE_NANOS : FIRST_SILENCE_NANOS)
                || nowNanos - usableNanos > 10 * SLOW_NANOS
                || nowNanos - usedNanos > idleNanos) {
            end();
            return;
        }
        if (nowNanos - heardNanos > DOUBT_NANOS) {
            kept.onDoubt();
        }
        if (toldAdvice != advice()) {
            toldAdvice = advice();
            carried.keySet().forEach(gateway -> gateway.writeAndFlush(Unpooled.EMPTY_BUFFER));
        }
        home.pollAll.run();
        home.loop.schedule(this::tick, carried.isEmpty() ? ASK_NANOS : POLL_NANOS, TimeUnit.NANOSECONDS);
    }

    private long nanos() {
        return home.clock.getAsLong();
    }

    void end() {
        if (channel != null && channel.isOpen()) {
            channel.close();
        }
        if (!over) {
            over = true;
            kept.giveUp();
            carried.forEach((gateway, caller) -> {
                caller.channel.close();
                gateway.close();
            });
            onOver.run();
        }
    }
}
