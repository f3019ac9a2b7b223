package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.server.metrics.NodeMetrics;
import io.starling.server.net.HostPort;
import io.starling.server.net.Tls;
import io.starling.server.transport.Transport;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A real platform on a loopback port, whose actors only pass on what they get. */
public final class TestNode implements AutoCloseable {
    /** Only a broken test waits this long. */
    public static final long PATIENCE_SECONDS = 60;

    public final String name;
    public final Transport transport;
    public final ThreadPlatform platform;
    public final NodeMetrics metrics = new NodeMetrics();
    public final CompletableFuture<String> failure = new CompletableFuture<>();

    public TestNode(String cluster, String name, Tls tls) throws IOException {
        this(cluster, name, tls, 2);
    }

    TestNode(String cluster, String name, Tls tls, int cores) throws IOException {
        this.name = name;
        transport = new Transport(cluster, name, tls);
        platform = new ThreadPlatform(
                transport,
                cores,
                actor -> {
                    throw new AssertionError("These actors have no disk.");
                },
                metrics::metersOf,
                (actor, cause) -> failure.complete(actor + ": " + cause.getMessage()));
        platform.listen(HostPort.parse(name).resolve());
    }

    public static String freeName() throws IOException {
        return "127.0.0.1:" + TestPorts.take();
    }

    /** A message with a number, and with a payload in a field that no version knows. */
    public static Envelope message(long number, ByteString payload) {
        var field =
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(payload).build();
        return Envelope.newBuilder()
                .setCut(Cut.newBuilder().setSnapshot(number))
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(9999, field).build())
                .build();
    }

    public static Envelope message(long number) {
        return message(number, ByteString.EMPTY);
    }

    public Probe spawn(int slot) {
        return platform.spawn(slot, Probe::new);
    }

    @Override
    public void close() {
        platform.close();
    }

    public record Delivery(Address from, Envelope message) {
        public long number() {
            return message.getCut().getSnapshot();
        }
    }

    public static final class Probe implements Actor {
        public final Env env;
        public final BlockingQueue<Delivery> inbox = new LinkedBlockingQueue<>();
        public final BlockingQueue<Address> rooms = new LinkedBlockingQueue<>();
        public final BlockingQueue<Address> losses = new LinkedBlockingQueue<>();

        Probe(Env env) {
            this.env = env;
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            inbox.add(new Delivery(from, message));
        }

        @Override
        public void onRoom(Address to) {
            rooms.add(to);
        }

        @Override
        public void onLoss(Address to) {
            losses.add(to);
        }

        public void send(Address to, Envelope message) {
            env.execute(() -> env.send(to, message));
        }

        /** Sends 1, 2, 3 and so on, for as long as the node runs. */
        public void keepSending(Address to) {
            var count = new AtomicLong();
            env.execute(() -> env.repeat(1_000_000, () -> env.send(to, message(count.incrementAndGet()))));
        }

        public Delivery next() throws InterruptedException {
            Delivery delivery = inbox.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
            assertThat(delivery).as("a message for %s", env.self()).isNotNull();
            return delivery;
        }
    }
}
