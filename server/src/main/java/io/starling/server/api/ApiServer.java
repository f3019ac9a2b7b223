package io.starling.server.api;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.netty.NettyServerBuilder;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.SslContext;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.WritePort;
import io.starling.model.Limits;
import io.starling.server.api.grpc.GrpcService;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Holdings;
import io.starling.server.api.guard.LiveWriters;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.http.HttpApi;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.api.intake.Loops;
import io.starling.server.api.standby.Standby;
import io.starling.server.api.watch.StreamOwners;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Serves HTTP and gRPC on one port. */
public final class ApiServer implements AutoCloseable {
    private static final int WINDOW_BYTES = 4 << 20;

    /** A node that stands by holds few buffers, and may keep one part in so many of their limit as copies of writes. */
    private static final int KEPT_PARTS = 4;

    /** For the leader to hear of the last tickets. */
    private static final Duration TELLING = Duration.ofMillis(300);

    private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(ApiServer.class);

    /** Held here, since the JDK forgets a logger's filter unless something refers to the logger. */
    private static final Logger GRPC_LOG = Logger.getLogger("io.grpc.netty.NettyServerHandler");

    private static final Logger TRANSPORT_LOG = Logger.getLogger("io.grpc.netty.NettyServerTransport.connections");

    static {
        // gRPC knows that a caller has merely gone only by an exception of exactly that class.
        TRANSPORT_LOG.setFilter(line -> !(line.getThrown() instanceof IOException));
        // A caller that gives up leaves a stack trace for each message that waited for it, thousands in an overload.
        GRPC_LOG.setFilter(line -> !(line.getThrown() instanceof Http2Exception.StreamException));
    }

    private final WritePort writes;
    private final Entry entry;
    private final Loops loops;
    private final Workers workers;

    private ApiServer(WritePort writes, Entry entry, Loops loops, Workers workers) {
        this.writes = writes;
        this.loops = loops;
        this.entry = entry;
        this.workers = workers;
    }

    /**
     * What a port is made from.
     *
     * @param publicAddress the one that the cluster's status gives for this node
     * @param threads how many event loops share the connections
     */
    public record Setup(
            InetSocketAddress address,
            String publicAddress,
            Access access,
            @Nullable Tls tls,
            int threads,
            Meters meters,
            Supplier<String> metricsText) {}

    /** For a process that holds nothing else. */
    public static ApiServer start(Ports ports, Setup setup) throws IOException {
        return start(ports, setup, new NodeRoom(Long.MAX_VALUE));
    }

    /** Returns once the port is bound. */
    public static ApiServer start(Ports ports, Setup setup, NodeRoom room) throws IOException {
        long bufferBytes = Runtime.getRuntime().maxMemory() / Limits.HEAP_PARTS;
        int connections = (int) Math.min(Limits.CONNECTIONS, bufferBytes / Holdings.FREE_BYTES);
        CallerFiles files = CallerFiles.ofProcess();
        ApiServer server = start(ports, setup, room, bufferBytes, connections, files);
        server.workers.execute(() -> files.growTableFor(connections));
        return server;
    }

    static ApiServer start(
            Ports ports, Setup setup, NodeRoom room, long bufferBytes, int connections, CallerFiles files)
            throws IOException {
        int mostConnections = Math.min(connections, files.most(CallerFiles.Use.PLACE));
        if (mostConnections < connections) {
            LOG.warn(
                    "This node takes only {} connections, since it may open only {} files. Raise `ulimit -Hn` to 32768.",
                    mostConnections,
                    files.limit);
        }
        Tls tls = setup.tls();
        SslContext toNodes = tls == null ? null : tls.toNodes();
        Workers workers = new Workers(setup.threads());
        Loops loops = new Loops(setup.threads(), ports.writes()::nanos, files);
        Budget memory = new Budget(
                "buffers for callers; try again, ask for less, or give it more heap",
                bufferBytes,
                loops::nanos,
                workers,
                setup.meters()
                        .counter("callers_evicted_total", "Calls that were ended to free the buffers that they held."));
        memory.drawOn(room);
        var shares = Holdings.Shares.of(memory);
        DoubleConsumer fullness =
                setup.meters().gauge("caller_buffers_ratio", "The share of the buffers for callers that is in use.");
        GrpcService grpc = new GrpcService(ports, setup.access(), memory, workers);
        var owners = new StreamOwners(setup.publicAddress(), ports.admin(), tls);
        HttpApi http =
                new HttpApi(ports, setup.access(), memory, workers, owners, setup.metricsText(), grpc::overHttp1);
        Standby standby = new Standby(
                ports.admin(),
                () -> setup.access().grants().upTo(mostConnections),
                toNodes,
                workers,
                loops,
                new LiveWriters(ports, setup.access()),
                bufferBytes / KEPT_PARTS);
        Runnable whileCalled = () -> {
            grpc.followReadiness();
            fullness.accept(memory.fullness());
        };
        Entry.Opener opener = address -> {
            var port = new SharedPort(
                    tls,
                    mostConnections,
                    http::install,
                    standby,
                    new Partings(ports),
                    loops::nanos,
                    setup.access(),
                    whileCalled);
            NettyServerBuilder builder = builderFor(address, loops)
                    .channelFactory(loops.listeners(tls != null, () -> port.onCalled(loops.acceptor()), connection -> {
                        Holdings.install(connection, shares);
                        port.setUp(connection);
                    }));
            return new Entry.Opening(grpc.build(builder).start(), port);
        };
        ports.writes().attach(loops);
        var entry = new Entry(setup.address(), opener, loops, ports.writes().tickets());
        ports.writes().tickets().attach(entry);
        return new ApiServer(ports.writes(), entry, loops, workers);
    }

    private static NettyServerBuilder builderFor(InetSocketAddress address, Loops loops) {
        return NettyServerBuilder.forAddress(address)
                .bossEventLoopGroup(loops.acceptor())
                .workerEventLoopGroup(loops)
                .withOption(ChannelOption.SO_REUSEADDR, true)
                // gRPC's own pool frees a chunk whenever it is empty, and would map a new one for nearly every large
                // frame.
                .withChildOption(ChannelOption.ALLOCATOR, ByteBufAllocator.DEFAULT)
                .directExecutor()
                .flowControlWindow(WINDOW_BYTES)
                .maxInboundMessageSize(Limits.MESSAGE_BYTES)
                .maxInboundMetadataSize(Limits.HEADER_BYTES)
                .maxConcurrentCallsPerConnection(Limits.CALLS_PER_CONNECTION)
                .keepAliveTime(30, TimeUnit.SECONDS)
                .permitKeepAliveTime(500, TimeUnit.MILLISECONDS)
                .permitKeepAliveWithoutCalls(true);
    }

    public InetSocketAddress address() {
        return entry.address();
    }

    /** The event loops, for the node's watchdog. */
    public Iterable<? extends Executor> loops() {
        return loops;
    }

    @VisibleForTesting
    Collection<Channel> connections() {
        return entry.connections();
    }

    /** Frees the port, answers the open writes, hangs up, and hands the tickets over. Must not be called on an event loop. */
    @Override
    public void close() {
        close(Duration.ZERO);
    }

    /**
     * The same, with more time. Open writes need it only while the cluster does not answer, and those that were turned away only
     * until their retries apply.
     */
    public void close(Duration spare) {
        long endNanos = System.nanoTime() + Math.max(0, spare.toNanos());
        writes.tickets().onClosing();
        entry.close(endNanos);
        long patienceNanos = Math.max(0, endNanos - System.nanoTime());
        var handedOver = new CountDownLatch(1);
        writes.tickets().handOver(patienceNanos, handedOver::countDown);
        if (!Uninterruptibles.awaitUninterruptibly(handedOver, TELLING.plusNanos(patienceNanos))) {
            LOG.info("No leader has heard of the last writes in time, so the stop is like a crash for those.");
        }
        writes.attach(writes::nanos); // Or the node would seem to fall behind with its sockets.
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
        workers.close();
    }
}
