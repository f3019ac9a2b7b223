package io.starling.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Meters;
import io.starling.cluster.links.FullLinks;
import io.starling.server.net.Sockets;
import io.starling.server.net.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One node's port, and what its endpoints share. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
public final class Transport {
    static final long HANDSHAKE_TIMEOUT_MS = 5000;

    private static final long MOST_SPARE_BYTES = 32 << 20;
    private static final int HEAP_PER_SPARE = 64;

    final String cluster;
    final String node;
    final @Nullable Tls tls;
    final Complaints complaints = new Complaints();
    final FramePool pool =
            new FramePool(Math.min(MOST_SPARE_BYTES, Runtime.getRuntime().maxMemory() / HEAP_PER_SPARE));
    final FailedLinks failedLinks = new FailedLinks();
    public final FullLinks fullLinks = new FullLinks(System.nanoTime());
    final WireVersions versions = new WireVersions();
    final LongAdder messagesSent = new LongAdder();

    /** Each link has one look-up under way at most, which bounds the threads. */
    final Executor resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    private final Map<Integer, Endpoint> endpoints = new ConcurrentHashMap<>();

    public Transport(String cluster, String node, @Nullable Tls tls) {
        this.cluster = cluster;
        this.node = node;
        this.tls = tls;
    }

    /** Binds the port, until the loop ends. The loop only reads each preface, so it may be one that must never wait. */
    public void listen(InetSocketAddress address, EventLoop loop) throws IOException {
        Sockets.listen(
                address,
                loop,
                Sockets.serverChannelType(),
                channel -> channel.pipeline().addLast(new PrefaceReader(this)));
    }

    /** Opens the endpoint that is known by this slot. Its connections all run on the given loop. */
    public Endpoint open(int slot, EventLoop loop, Meters meters, Receiver receiver) {
        var endpoint = new Endpoint(this, new Address(node, slot), loop, meters, receiver);
        endpoints.put(slot, endpoint);
        return endpoint;
    }

    public String cluster() {
        return cluster;
    }

    public String node() {
        return node;
    }

    public FramePool pool() {
        return pool;
    }

    public WireVersions versions() {
        return versions;
    }

    /** The nodes to which a connection has lately failed or could not be made. */
    public List<String> unreachable() {
        return failedLinks.nodes();
    }

    public long messagesSent() {
        return messagesSent.sum();
    }

    @Nullable
    Endpoint endpoint(int slot) {
        return endpoints.get(slot);
    }

    void turnAway(Channel channel, String reason) {
        complaints.log("Turned away " + hostOf(channel) + ": " + reason + ".");
        channel.close();
    }

    static String hostOf(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "a peer";
    }
}
