package io.starling.client.internal.transport;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** One thread, with the sockets that it reads. */
public final class NettyLoop extends Loop {
    private static final int MAX_MESSAGE_BYTES = 128 << 20;
    private static final int WINDOW_BYTES = 8 << 20;

    /** A lookup blocks, and a slow one must hold up no other. */
    private static final Executor LOOKUPS =
            Executors.newCachedThreadPool(body -> new ClientThread(body, "starling-client-lookup"));

    private final ChannelCredentials credentials;
    private final EventLoop thread;
    private final long originNanos = System.nanoTime();

    private static final class ClientThread extends FastThreadLocalThread {
        ClientThread(Runnable body, String name) {
            super(body, name);
            setDaemon(true);
        }
    }

    public NettyLoop(String name, Settings settings) {
        super(settings);
        this.credentials = credentials(settings);
        ThreadFactory factory = body -> new ClientThread(body, "starling-client-" + name);
        this.thread = new MultiThreadIoEventLoopGroup(1, factory, NioIoHandler.newFactory()).next();
    }

    /** Whether the caller runs on a thread of any client, which must never wait. */
    public static boolean isClientThread() {
        return Thread.currentThread() instanceof ClientThread;
    }

    @Override
    public long now() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public boolean schedule(long delayNanos, Runnable task) {
        try {
            if (delayNanos <= 0) {
                thread.execute(() -> run(task));
            } else {
                var unused = thread.schedule(() -> guarded(() -> run(task)), delayNanos, TimeUnit.NANOSECONDS);
            }
            return true;
        } catch (RejectedExecutionException shutDown) {
            return false;
        }
    }

    @Override
    public void lookUp(String server, BiConsumer<List<String>, Status> whenDone) {
        String host = Addresses.split(server).getHostString();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host) || isProxied(server)) {
            execute(() -> whenDone.accept(List.of(server), Status.OK));
            return;
        }
        LOOKUPS.execute(() -> {
            try {
                List<String> found = Arrays.stream(InetAddress.getAllByName(host))
                        .map(ip -> Addresses.of(server, ip))
                        .distinct()
                        .toList();
                execute(() -> whenDone.accept(found, Status.OK));
            } catch (UnknownHostException e) {
                execute(() -> whenDone.accept(List.of(), Status.UNAVAILABLE.withCause(e)));
            }
        });
    }

    /** Whether gRPC will go through the JVM's proxy, which resolves the name itself. */
    private static boolean isProxied(String server) {
        ProxySelector proxies = ProxySelector.getDefault();
        try {
            return proxies != null
                    && proxies.select(URI.create("https://" + server)).stream()
                            .anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
        } catch (IllegalArgumentException noHostOfAUri) {
            return false;
        }
    }

    /** TLS verifies the name as it was given, whichever of its addresses this is. */
    private NettyChannelBuilder builderFor(String address) {
        String server = Addresses.serverOf(address);
        InetSocketAddress name = Addresses.split(server);
        String ip = Addresses.ipOf(address);
        return ip == null
                ? NettyChannelBuilder.forAddress(name.getHostString(), name.getPort(), credentials)
                : NettyChannelBuilder.forAddress(new InetSocketAddress(ip, name.getPort()), credentials)
                        .overrideAuthority(server);
    }

    @Override
    public ManagedChannel channelTo(String address) {
        return builderFor(address)
                .eventLoopGroup(thread)
                .channelType(NioSocketChannel.class)
                // gRPC's own pool frees a chunk whenever it is empty, and would map a new one for most large messages.
                .withOption(ChannelOption.ALLOCATOR, ByteBufAllocator.DEFAULT)
                .executor(this::execute)
                .disableRetry()
                .disableServiceConfigLookUp()
                .flowControlWindow(WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .build();
    }

    @Override
    public void await(CountDownLatch latch, Duration atMost) {
        try {
            var unused = isClientThread() || latch.await(atMost.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The thread ends after a moment in which gRPC can close its connections. */
    @Override
    public void shutDown(Runnable last) {
        var done = thread.submit(last);
        if (!isClientThread()) {
            done.awaitUninterruptibly();
        }
        var unused = thread.shutdownGracefully(20, 2_000, TimeUnit.MILLISECONDS);
    }

    @Override
    public void awaitEnd() {
        if (!isClientThread()) {
            thread.terminationFuture().awaitUninterruptibly();
        }
    }

    private static ChannelCredentials credentials(Settings settings) {
        if (settings.trustedCertificates == null) {
            return settings.tls ? TlsChannelCredentials.create() : InsecureChannelCredentials.create();
        }
        String file = "The certificate file " + settings.trustedCertificates;
        try {
            byte[] pem = Files.readAllBytes(settings.trustedCertificates);
            // Found wrong only at the first connection, it would look like a server that is down.
            CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem));
            return TlsChannelCredentials.newBuilder()
                    .trustManager(new ByteArrayInputStream(pem))
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(file + " cannot be read", e);
        } catch (CertificateException e) {
            throw new IllegalArgumentException(file + " holds no PEM certificate", e);
        }
    }
}
