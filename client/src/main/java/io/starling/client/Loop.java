package io.starling.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** One thread, with the connections that it reads. Whatever it owns is touched by no other thread. */
final class Loop {
    static final System.Logger LOG = System.getLogger(StarlingClient.class.getName());
    static final long TICK_NANOS = 10 * Time.MILLI;

    /** A gap between ticks this long means that this process stood still, and so could hear nobody. */
    private static final long STALL_NANOS = 200 * Time.MILLI;

    private static final int MAX_MESSAGE_BYTES = 128 << 20;
    private static final int WINDOW_BYTES = 8 << 20;
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final ClientOptions options;
    private final ChannelCredentials credentials;
    private final EventLoop thread;
    private final long originNanos;
    private long tickedNanos;
    private long awakeSinceNanos;

    private static final class ClientThread extends FastThreadLocalThread {
        ClientThread(Runnable body, String name) {
            super(body, name);
            setDaemon(true);
        }
    }

    Loop(String name, ClientOptions options, ChannelCredentials credentials) {
        this.options = options;
        this.credentials = credentials;
        this.originNanos = options.time.nanos();
        ThreadFactory factory = body -> new ClientThread(body, "starling-client-" + name);
        this.thread = new MultiThreadIoEventLoopGroup(1, factory, NioIoHandler.newFactory()).next();
    }

    static ChannelCredentials credentials(ClientOptions options) {
        if (options.trustedCertificates == null) {
            return options.tls ? TlsChannelCredentials.create() : InsecureChannelCredentials.create();
        }
        String file = "The certificate file " + options.trustedCertificates;
        try {
            byte[] pem = Files.readAllBytes(options.trustedCertificates);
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

    /** Whether the caller runs on a thread of any client, which must never wait. */
    static boolean isClientThread() {
        return Thread.currentThread() instanceof ClientThread;
    }

    /** Runs a user's callback, whose failure must not break the state machine that calls it. */
    static void guarded(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | AssertionError e) {
            LOG.log(Level.ERROR, "A callback failed", e);
        }
    }

    /** Nanoseconds since this loop was made. Any thread may ask. */
    long now() {
        return options.time.nanos() - originNanos;
    }

    /** The time since an event, leaving out what passed before this process last stood still. */
    long awakeNanosSince(long thenNanos) {
        return tickedNanos - Math.max(thenNanos, awakeSinceNanos);
    }

    void startTicking(long periodNanos, Runnable tick) {
        options.time.repeat(thread, periodNanos, () -> {
            long now = now();
            if (now - tickedNanos > periodNanos + STALL_NANOS) {
                awakeSinceNanos = now;
            }
            tickedNanos = now;
            guarded(tick);
        });
    }

    /** Returns false if the loop has shut down. */
    boolean execute(Runnable task) {
        return schedule(0, task);
    }

    boolean schedule(long delayNanos, Runnable task) {
        try {
            if (delayNanos <= 0) {
                thread.execute(task);
            } else {
                var unused = thread.schedule(() -> guarded(task), delayNanos, TimeUnit.NANOSECONDS);
            }
            return true;
        } catch (RejectedExecutionException shutDown) {
            return false;
        }
    }

    /** Makes a channel whose callbacks run on this loop. It connects at its first call. */
    ManagedChannel channelTo(String gateway) {
        var address = ClientOptions.parseAddress(gateway);
        return NettyChannelBuilder.forAddress(address.getHostString(), address.getPort(), credentials)
                .eventLoopGroup(thread)
                .channelType(NioSocketChannel.class)
                .executor(this::execute)
                .disableRetry()
                .disableServiceConfigLookUp()
                .flowControlWindow(WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .build();
    }

    Metadata headers() {
        var headers = new Metadata();
        if (options.token != null) {
            headers.put(AUTHORIZATION, "Bearer " + options.token);
        }
        return headers;
    }

    /** Runs the last task and ends the thread, after a moment in which gRPC can close its connections. */
    void shutDown(Runnable last) {
        var done = thread.submit(last);
        if (!isClientThread()) {
            done.awaitUninterruptibly();
        }
        var unused = thread.shutdownGracefully(20, 2_000, TimeUnit.MILLISECONDS);
    }

    void awaitEnd() {
        if (!isClientThread()) {
            thread.terminationFuture().awaitUninterruptibly();
        }
    }
}
