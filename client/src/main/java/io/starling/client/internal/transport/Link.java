package io.starling.client.internal.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.KnownLength;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * A two-way call of encoded messages, on a connection of its own. Giving it up drops the connection too, so the next
 * one starts clean, even when this one hangs without a reset.
 */
public abstract class Link {
    /** A gateway that should speak and has not for this long is given up, if another one does speak. */
    public static final long SILENCE_NANOS = 600 * Loop.MILLI;

    /** How long to wait for a connection, and for a silent gateway when there is no better one. */
    public static final long PATIENCE_NANOS = 5_000 * Loop.MILLI;

    /** A buffer is kept for the next message up to this size, so that one huge result does not hold memory for ever. */
    private static final int MOST_KEPT_BYTES = 4 << 20;

    /** A message that takes this long to arrive is large for its link. */
    private static final long SLOW_MESSAGE_NANOS = 50 * Loop.MILLI;

    private static final byte[] NO_BYTES = {};

    private static final MethodDescriptor.Marshaller<InputStream> AS_IT_IS = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(InputStream message) {
            return message;
        }

        @Override
        public InputStream parse(InputStream stream) {
            throw new UnsupportedOperationException("This only sends");
        }
    };

    @SuppressWarnings("ArrayRecordComponent")
    private record Incoming(byte[] bytes, int length) {}

    public final String gateway;
    public final Loop loop;
    public final long openedNanos;
    private final ManagedChannel channel;
    private final ClientCall<InputStream, Incoming> call;
    private byte[] spare = NO_BYTES;
    private String cluster = "";
    private boolean heard;
    private long heardNanos;
    private long deliveringUntilNanos;
    private boolean ended;

    protected Link(Loop loop, String gateway, MethodDescriptor<?, ?> method) {
        this.loop = loop;
        this.gateway = gateway;
        this.openedNanos = loop.now();
        this.heardNanos = openedNanos;
        this.channel = loop.channelTo(gateway);
        var options = CallOptions.DEFAULT.withStreamTracerFactory(new ClientStreamTracer.Factory() {
            @Override
            public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
                return new Arrivals();
            }
        });
        this.call = channel.newCall(method.toBuilder(AS_IT_IS, new Reader()).build(), options);
    }

    /** The array is used again afterwards. If this throws, the link ends. */
    protected abstract void onMessage(byte[] message, int length) throws IOException;

    /** There is room to send again. */
    protected abstract void onReady();

    /** Called once, whichever side ends the link. */
    protected abstract void onEnd(Status status);

    protected Metadata headers() {
        return loop.headers();
    }

    public final void start() {
        var listener = new ClientCall.Listener<Incoming>() {
            @Override
            public void onMessage(Incoming message) {
                loop.run(() -> receive(message)); // gRPC would swallow an error.
            }

            @Override
            public void onReady() {
                if (!ended) {
                    Link.this.onReady();
                }
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                end(status);
            }
        };
        cluster = loop.clusterId;
        call.start(listener, headers());
        call.request(1);
    }

    public final void send(Slices message) {
        if (!ended) {
            call.sendMessage(message);
        }
    }

    public final void end(Status status) {
        if (!ended) {
            ended = true;
            channel.shutdownNow();
            onEnd(status);
        }
    }

    /** Ends the link if the client has come to doubt its cluster. A node checks that only when a call starts. */
    public final boolean keepsToCluster() {
        if (!cluster.equals(loop.clusterId)) {
            end(Status.UNAVAILABLE.withDescription("It was called while the client's cluster was in doubt"));
        }
        return !ended;
    }

    public final boolean hasEnded() {
        return ended;
    }

    public final boolean wasHeard() {
        return heard;
    }

    /** Whether something large is arriving, behind which all else has to wait. */
    public final boolean isDelivering() {
        return loop.now() < deliveringUntilNanos;
    }

    /** A part of something large has come. */
    public final void onBulk() {
        heardNanos = loop.now();
        deliveringUntilNanos = heardNanos + SILENCE_NANOS;
    }

    /** When the last message or part of a large one came, or the link was opened. */
    public final long heardNanos() {
        return heardNanos;
    }

    public final boolean hasRoom() {
        return !ended && call.isReady();
    }

    private void receive(Incoming message) {
        if (!keepsToCluster()) {
            return;
        }
        heard = true;
        heardNanos = loop.now();
        call.request(1);
        try {
            onMessage(message.bytes, message.length);
            spare = message.bytes.length <= MOST_KEPT_BYTES ? message.bytes : NO_BYTES;
        } catch (IOException | RuntimeException e) {
            Loop.LOG.log(System.Logger.Level.ERROR, "Gateway " + gateway + " sent a message that makes no sense", e);
            end(Status.INTERNAL.withDescription("It sent a message that makes no sense: " + e));
        }
    }

    /** Runs on the loop, which reads the socket. */
    private final class Arrivals extends ClientStreamTracer {
        private long startNanos = Long.MAX_VALUE;

        @Override
        public void inboundMessage(int number) {
            startNanos = loop.now();
        }

        @Override
        public void inboundWireSize(long bytes) {
            if (bytes > 0 && loop.now() - startNanos >= SLOW_MESSAGE_NANOS) {
                onBulk();
            }
        }

        @Override
        public void inboundMessageRead(int number, long wireBytes, long plainBytes) {
            startNanos = Long.MAX_VALUE;
        }
    }

    /** Runs on the loop. It takes the spare buffer away, since gRPC may read a message before the last is handled. */
    private final class Reader implements MethodDescriptor.Marshaller<Incoming> {
        @Override
        public InputStream stream(Incoming message) {
            throw new UnsupportedOperationException("This only receives");
        }

        @Override
        public Incoming parse(InputStream stream) {
            try {
                if (!(stream instanceof KnownLength)) {
                    byte[] all = stream.readAllBytes();
                    return new Incoming(all, all.length);
                }
                int length = stream.available();
                byte[] bytes = length <= spare.length ? spare : new byte[length + length / 4];
                spare = NO_BYTES;
                return new Incoming(bytes, stream.readNBytes(bytes, 0, length));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
