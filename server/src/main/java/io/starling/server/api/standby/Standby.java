package io.starling.server.api.standby;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import io.starling.cluster.port.AdminPort;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Grants;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.OpenWrites;
import io.starling.server.api.guard.Places;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.intake.Loops;
import io.starling.server.net.Goodbye;
import io.starling.server.net.Passage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds a gateway for each connection of a node that stands by, so that any node can be behind a load balancer. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the connection.
public final class Standby {
    /** Enough of a request's first line to tell whether it is about this node. */
    public static final int FIRST_BYTES = 12;

    /** A caller who has no gateway by then is refused, as a node that is cut off must do within a second. */
    private static final long MOST_SEARCH_MS = 700;

    /** Between two tries, so that gateways which refuse at once are not asked in a tight loop. */
    private static final long RETRY_MS = 20;

    private static final AttributeKey<Boolean> FOUND_GATEWAY = AttributeKey.valueOf("foundGateway");

    private final AdminPort admin;
    private final @Nullable SslContext tls;
    private final Executor resolver;
    private final GatewayLink.Home ofLinks;
    private final EventLoop home;
    private final Budget room;

    /** For the writes that reach no gateway, on any connection of this node. */
    private final KeptWrites lost;

    // Only the home loop touches these.
    private final List<CompletableFuture<GatewayLink>> waiting = new ArrayList<>();
    private @Nullable GatewayLink link;
    private int turn = ThreadLocalRandom.current().nextInt(1 << 30);

    /** A connection to a gateway, ready for one caller's bytes. */
    public final class Way {
        private final GatewayLink link;
        private final Channel gateway;
        private final Flow flow;

        private Way(GatewayLink link, Channel gateway, Flow flow) {
            this.flow = flow;
            this.link = link;
            this.gateway = gateway;
        }

        /** From now on the caller's pipeline ends in a passage. Returns false if the gateway has gone meanwhile. */
        public boolean take(Connection caller) {
            if (!gateway.isActive()) {
                return false;
            }
            link.linger();
            Runnable onOver = OpenWrites.of(caller).add(link::stop);
            caller.closeFuture().addListener(unused -> onOver.run());
            gateway.pipeline()
                    .addLast(StampedBytes.encoder(() -> link.onItsClock(caller.earliestNanos()), link::advice));
            flow.follow(caller, gateway);
            Goodbye goodbye = caller.pipeline().get(Goodbye.class);
            if (goodbye != null) {
                caller.pipeline().addLast(new OwedReplies(caller, goodbye));
            }
            caller.pipeline().addLast(new WriteTap(caller, lost, link.kept).asLastReader());
            Passage.join(caller, caller::setReading, gateway);
            caller.onAdmitted(); // Only the gateway can tell, and it ends the strangers who hold too much there.
            Holdings.of(caller).ask(new Unsent(caller, gateway));
            return true;
        }

        /** The caller asks about this node itself, which could have passed it on. */
        public void vouchTo(Connection caller) {
            caller.attr(FOUND_GATEWAY).set(link.advice() == StampedBytes.Advice.STAY);
        }

        public Channel gateway() {
            return gateway;
        }

        public void close() {
            gateway.close();
        }
    }

    /** A passage holds the last read of each side, until the other side takes it. */
    private record Unsent(Channel caller, Channel gateway) implements Holdings.Gauge {
        @Override
        public long heldBytes() {
            return Holdings.unsentBytes(caller) + Holdings.unsentBytes(gateway);
        }

        @Override
        public boolean awaitsCaller() {
            return Holdings.unsentBytes(caller) > 0;
        }
    }

    /** @param keptBytes for copies of the live writes that it passes on */
    public Standby(
            AdminPort admin,
            Supplier<Grants> grants,
            @Nullable SslContext tls,
            Workers workers,
            Loops loops,
            LiveWriters writers,
            long keptBytes) {
        this.admin = admin;
        this.tls = tls;
        resolver = workers;
        Executor parser = task -> workers.execute(new Workers.Line("", Workers.Kind.WRITES), task);
        home = loops.acceptor();
        room = new Budget("copies of writes", keptBytes);
        lost = new KeptWrites(writers, room, loops::nanos, parser);
        lost.giveUp();
        ofLinks = new GatewayLink.Home(
                admin,
                grants,
                () -> new KeptWrites(writers, room, loops::nanos, parser),
                home,
                loops::nanos,
                loops::pollAll,
                tls == null ? 2 : 1);
    }

    /** For a connection that this node serves itself, or closes unserved. It becomes that one's last reader. */
    public ChannelHandler newTap(Connection caller) {
        return new WriteTap(caller, lost, null).asLastReader();
    }

    public boolean isOn() {
        return !admin.duty().gateways().isEmpty();
    }

    /** Whether it has copies of writes, which get tickets if their link ends now. */
    public boolean keepsWrites() {
        return room.fullness() > 0;
    }

    /** Blocks until its link to a gateway has ended, and the writes that it kept have their tickets. */
    public void endLink() {
        home.submit(() -> {
                    if (link != null) {
                        link.end();
                    }
                })
                .awaitUninterruptibly();
    }

    public long cluster() {
        return admin.cluster();
    }

    public static boolean hasFoundGateway(Connection caller) {
        return Boolean.TRUE.equals(caller.attr(FOUND_GATEWAY).get());
    }

    /** A node's metrics and its own state are its own, and one that is leaving tells its balancer so. */
    public boolean passes(String start) {
        return !start.contains(" /metric")
                && !start.contains(" /settle")
                && !(start.contains(" /readyz") && admin.duty().leaving());
    }

    /**
     * Call it before the caller is read. A caller who waits for a handshake then sends no write until the gateway has made
     * its allowance.
     *
     * @param then runs on the caller's loop, with null if no gateway has answered in time
     * @return what gives the search up
     */
    public Runnable findWay(Connection caller, Consumer<@Nullable Way> then) {
        var found = new CompletableFuture<@Nullable Way>();
        var linked = new CompletableFuture<GatewayLink>();
        var timeout = caller.eventLoop().schedule(() -> found.complete(null), MOST_SEARCH_MS, TimeUnit.MILLISECONDS);
        WaitingCaller unread = tls == null ? new WaitingCaller(caller, lost) : null;
        found.thenAccept(way -> {
            timeout.cancel(false);
            linked.cancel(false);
            then.accept(way);
            if (unread != null) {
                unread.end();
            }
        });
        linked.thenAccept(up -> connectFor(caller, up.address, gateway -> {
            if (gateway == null) {
                found.complete(null);
                return;
            }
            var flow = new Flow(up.carry(caller, gateway));
            gateway.writeAndFlush(StampedBytes.opening(up.id, flow.number));
            if (!found.complete(new Way(up, gateway, flow))) {
                gateway.close();
            }
        }));
        home.execute(() -> {
            waiting.add(linked);
            serveWaiting();
        });
        return () -> found.complete(null);
    }

    /** All go to one gateway while it lasts, since a stream is best steered where it was opened. */
    private void serveWaiting() {
        waiting.removeIf(CompletableFuture::isDone);
        List<String> gateways = admin.duty().gateways();
        if (waiting.isEmpty() || gateways.isEmpty()) {
            return;
        }
        if (link == null || link.isOver() || !gateways.contains(link.address)) {
            var opened = new GatewayLink(
                    gateways.get(turn++ % gateways.size()),
                    ofLinks,
                    this::serveWaiting,
                    () -> home.schedule(this::serveWaiting, RETRY_MS, TimeUnit.MILLISECONDS));
            link = opened;
            connect(home, opened.address, opened::onConnected);
        } else if (link.isUp()) {
            GatewayLink up = link;
            up.keep();
            waiting.forEach(caller -> caller.complete(up));
            waiting.clear();
        }
    }

    private void connectFor(Connection caller, String address, Consumer<@Nullable Channel> then) {
        if (!caller.files.take(CallerFiles.Use.CALL)) {
            caller.post(() -> {
                Places.deny(caller, caller.files.refusal());
                then.accept(null);
            });
            return;
        }
        connect(caller.eventLoop(), address, gateway -> {
            if (gateway == null) {
                caller.files.give();
            } else {
                gateway.closeFuture().addListener(closed -> caller.files.give());
            }
            then.accept(gateway);
        });
    }

    private void connect(EventLoop loop, String address, Consumer<@Nullable Channel> then) {
        Passage.connect(loop, address, tls, resolver, then);
    }
}
