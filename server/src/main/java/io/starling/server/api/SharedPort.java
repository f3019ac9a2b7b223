package io.starling.server.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.starling.server.api.grpc.GrpcService;
import io.starling.server.api.grpc.Http2Load;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.Places;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.api.intake.Closing;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.standby.GatewayLink;
import io.starling.server.api.standby.LinkEnd;
import io.starling.server.api.standby.StampedBytes;
import io.starling.server.api.standby.Standby;
import io.starling.server.net.Goodbye;
import io.starling.server.net.Tls;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each new connection to gRPC, to HTTP/1.1 or to another node, by its first bytes, and then leaves its pipeline. gRPC
 * owns the listener, but sees only its own connections, so neither side pays for a copy, a change of threads or the other's state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close or last write leaves nothing to do.
final class SharedPort {
    /** How the preface of HTTP/2 starts. No method of HTTP/1.1 has this name. */
    private static final int PRI = 0x50524920;

    private static final String WRITE = "POST " + LiveWriters.HTTP_PATH;
    private static final int SURPLUS_SECONDS = 1;
    private static final int TICK_MS = 100;
    private static final int SILENT_SECONDS = 30;

    /** Beyond the limit of connections, since that is when the metrics matter most. */
    private static final int MOST_SURPLUS_SCRAPERS = 16;

    private static final int SCRAPE_SECONDS = 10;

    /** The holder of the links from nodes that stand by. */
    private static final String NODES = "nodes";

    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final @Nullable Tls tls;
    private final int mostConnections;
    private final Consumer<ChannelPipeline> http;
    private final Standby standby;
    private final Partings partings;
    private final LinkEnd.All links;
    private final Runnable whileCalled;
    private final Access access;
    private final Semaphore scrapers = new Semaphore(MOST_SURPLUS_SCRAPERS);
    private final Places places;
    private final ObjectLinkedOpenHashSet<Connection> surplusOnes = new ObjectLinkedOpenHashSet<>();
    private int tokensVersion;
    private volatile boolean ticking;
    private boolean accepted;

    SharedPort(
            @Nullable Tls tls,
            int mostConnections,
            Consumer<ChannelPipeline> http,
            Standby standby,
            Partings partings,
            LongSupplier clock,
            Access access,
            Runnable whileCalled) {
        this.access = access;
        this.whileCalled = whileCalled;
        links = new LinkEnd.All(clock, standby::cluster, this::endIfRevoked);
        this.standby = standby;
        this.partings = partings;
        this.tls = tls;
        this.mostConnections = mostConnections;
        places = new Places(mostConnections);
        this.http = http;
    }

    /** Called on the accepting loop. */
    void onCalled(EventLoop loop) {
        accepted = true;
        if (!ticking) {
            tick(loop);
        }
    }

    void setUp(Connection connection) {
        connection.config().setKeepAlive(true);
        connection.pipeline().addLast(new FirstBytes(connection));
    }

    /** It runs only while there are connections, so that a node without callers sleeps. */
    private void tick(EventLoop loop) {
        whileCalled.run();
        partings.follow(connections);
        int version = access.version();
        if (version != tokensVersion) {
            tokensVersion = version;
            connections.forEach(connection -> endIfRevoked((Connection) connection));
        }
        ticking = !connections.isEmpty() || accepted;
        accepted = false;
        if (ticking) {
            loop.schedule(() -> tick(loop), TICK_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void endIfRevoked(Connection connection) {
        if (access.isRevoked(connection)) {
            connection.abortAfter(0);
        }
    }

    /** Why it is surplus, or null. */
    private @Nullable String findPlace(Connection connection) {
        if (!connection.files.allows(CallerFiles.Use.SERVED_CALLER)) {
            boolean isFull = access.isOpen() && connections.size() > mostConnections && !standby.isOn();
            return isFull ? Places.refusal(mostConnections) : connection.files.refusal();
        }
        boolean finds = access.isOpen() ? connections.size() <= mostConnections : places.enter(connection);
        return finds ? null : Places.refusal(mostConnections);
    }

    /** If they are many, it takes the file of the one that has had longest to ask and be refused. */
    private void onSurplus(Connection connection) {
        Connection oldest;
        synchronized (surplusOnes) {
            surplusOnes.add(connection);
            oldest = surplusOnes.size() > connection.files.mostRefused() ? surplusOnes.removeFirst() : null;
        }
        connection.whenClosing(() -> {
            synchronized (surplusOnes) {
                surplusOnes.remove(connection);
            }
        });
        if (oldest != null) {
            oldest.abortAfter(0);
        }
    }

    Collection<Channel> connections() {
        return connections;
    }

    /** Call it once the listener is closed. It blocks, and must not be called on an event loop. */
    void answerOpenWrites(String reason, Duration within) {
        partings.answerBeforeStop(connections, reason, within);
    }

    /** Blocks too, until no further ticket can come of the writes that it has passed on, or until that time. */
    void hangUp(long endNanos) {
        connections.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
        while (standby.keepsWrites() && System.nanoTime() - endNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(TICK_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Its way to a gateway has been told that this node stops, and so is of no use to later callers. */
    void endLink() {
        standby.endLink();
    }

    private final class FirstBytes extends ByteToMessageDecoder implements Closing.LastReader {
        private final Connection connection;
        private @Nullable Future<?> timeout;

        /** Why it has no place, if it has none. */
        private @Nullable String surplus;

        private boolean passedHere;

        /** Without TLS nodes trust whoever reaches them, on their own port too. */
        private boolean mayBeNode = tls == null;

        private boolean setAside;
        private Standby.@Nullable Way way;
        private Runnable endSearch = () -> {};

        FirstBytes(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            connection.setLastReader(this);
            connections.add(context.channel());
            if (!ticking) {
                // It was so long on its way here that the ticks have stopped.
                EventLoop acceptor = connection.parent().eventLoop();
                acceptor.execute(() -> onCalled(acceptor));
            }
            if (!passedHere) {
                surplus = findPlace(connection);
                if (surplus != null) {
                    onSurplus(connection);
                }
            }
            if (tls != null && !passedHere) {
                connection.expectHandshake();
                context.pipeline().addBefore(context.name(), null, new Goodbye());
                context.pipeline().addBefore(context.name(), null, new TlsChoice(tls, () -> mayBeNode = true));
            }
            timeout = context.executor()
                    .schedule(
                            () -> connection.close(),
                            surplus != null ? SURPLUS_SECONDS : SILENT_SECONDS,
                            TimeUnit.SECONDS);
            if (surplus == null && !passedHere && standby.isOn()) {
                connection.config().setAutoRead(false);
                endSearch = standby.findWay(connection, this::onWay);
            }
        }

        private void onWay(Standby.@Nullable Way found) {
            way = found;
            if (connection.isClosing()) {
                dropWay();
            } else {
                connection.config().setAutoRead(true);
            }
        }

        /** What has come so far goes to the tap too. */
        @Override
        public void takeOver() {
            ChannelHandlerContext context = connection.pipeline().context(this);
            connection.pipeline().addAfter(context.name(), null, standby.newTap(connection));
            connection.pipeline().remove(this);
            endSearch.run();
        }

        @Override
        public boolean awaitsWrites() {
            return false;
        }

        @Override
        public void onBytesLost() {}

        private void dropWay() {
            if (way != null) {
                way.close();
                way = null;
            }
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            if (timeout != null) {
                timeout.cancel(false);
            }
            dropWay();
        }

        /** gRPC starts with an event whose attributes reach its calls. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
            super.userEventTriggered(
                    context,
                    event instanceof ProtocolNegotiationEvent start
                            ? InternalProtocolNegotiationEvent.withAttributes(
                                    start, GrpcService.attributesOf(connection))
                            : event);
        }

        /** A decoder that has handed nothing on would ask for more. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            if (!setAside) {
                super.channelReadComplete(context);
            }
        }

        /** A port scan or a failed TLS handshake is not worth the stack trace that gRPC would log. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            connection.close();
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < Integer.BYTES || setAside || connection.isClosing()) {
                return;
            }
            int opening = in.getInt(in.readerIndex());
            if (mayBeNode && opening == StampedBytes.OPENING) {
                if (in.readableBytes() >= StampedBytes.OPENING_BYTES) {
                    takePassed(context, in.skipBytes(Integer.BYTES).readLong(), in.readInt(), in);
                }
            } else if (mayBeNode && opening == GatewayLink.OPENING) {
                in.skipBytes(Integer.BYTES);
                takeLink(context, in);
            } else if (surplus != null) {
                takeSurplus(context, in, surplus);
            } else if (way == null && connection.isCrowded() && StreamOpenings.startsWithOne(in)) {
                // The crowd's other connections may bring writes, whose time counts until they are read.
                setAside = true;
                connection.setAside(() -> serve(false));
            } else if (way == null) {
                serve(opening == PRI);
            } else if (in.readableBytes() >= Standby.FIRST_BYTES) {
                if (standby.passes(start(in)) && way.take(connection)) {
                    context.pipeline().addAfter(context.name(), null, new StreamOpenings(way.gateway()));
                    way = null;
                    connection.endPacing();
                    Places.onPassed(connection);
                    context.pipeline().remove(this);
                } else {
                    serve(opening == PRI);
                }
            }
        }

        private void takeSurplus(ChannelHandlerContext context, ByteBuf in, String reason) {
            if (in.readableBytes() < Standby.FIRST_BYTES) {
                return;
            }
            boolean isGrpc = in.getInt(in.readerIndex()) == PRI;
            if (start(in).equals("GET /metrics") && scrapers.tryAcquire()) {
                connection.closeFuture().addListener(unused -> scrapers.release());
                connection.abortAfter(SCRAPE_SECONDS);
                serve(false);
            } else if (isGrpc || WRITE.startsWith(start(in))) {
                // Its calls are refused one by one, so that its live writes are accounted for.
                Places.deny(connection, reason);
                connection.abortAfter(SURPLUS_SECONDS);
                serve(isGrpc);
            } else {
                setAside = true;
                context.writeAndFlush(unavailable(reason));
                connection.close();
            }
        }

        private static String start(ByteBuf in) {
            return in.toString(in.readerIndex(), Standby.FIRST_BYTES, StandardCharsets.ISO_8859_1);
        }

        /** The caller's own first bytes follow, inside the stamps. */
        private void takePassed(ChannelHandlerContext context, long link, int number, ByteBuf rest) {
            if (!links.carry(link, number, connection)) {
                drop(rest);
                return;
            }
            var inside = new FirstBytes(connection);
            inside.passedHere = true;
            inside.surplus = surplus;
            inside.mayBeNode = false;
            context.pipeline().addLast(StampedBytes.decoder(connection), inside);
            context.pipeline().remove(this);
        }

        /** A node that stands by takes none, so no two can pass to each other. Nor does one that refuses. */
        private void takeLink(ChannelHandlerContext context, ByteBuf rest) {
            if (surplus != null
                    || standby.isOn()
                    || partings.isOn()
                    || Places.take(connection, () -> NODES).isPresent()) {
                drop(rest);
                return;
            }
            Partings.onLinked(connection);
            links.take(connection);
            context.pipeline().remove(this);
        }

        /** What follows an opening must not be taken for a request. */
        private void drop(ByteBuf rest) {
            rest.skipBytes(rest.readableBytes());
            setAside = true;
            connection.setLastReader(null);
            connection.close();
        }

        /** A node that stands by and has found no gateway refuses the caller in its own words. */
        private void serve(boolean isGrpc) {
            partings.onServed(connection);
            if (way != null) {
                way.vouchTo(connection);
            }
            ChannelPipeline pipeline = connection.pipeline();
            if (isGrpc) {
                pipeline.addLast(standby.newTap(connection));
                Http2Load.count(connection);
                connection.giveToBootstrap();
            } else {
                http.accept(pipeline);
                pipeline.addAfter(pipeline.context(HttpRequestDecoder.class).name(), null, standby.newTap(connection));
            }
            pipeline.remove(this);
        }
    }

    private static ByteBuf unavailable(String reason) {
        String body = "{\"error\":\"" + reason + "\"}\n";
        return Unpooled.copiedBuffer(
                "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-type: application/json\r\n"
                        + "content-length: " + body.length() + "\r\n\r\n" + body,
                StandardCharsets.US_ASCII);
    }
}
