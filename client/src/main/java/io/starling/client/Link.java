package io.starling.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * A two-way call of encoded messages, on a connection of its own. Giving it up drops the connection too, so the next
 * one starts clean, even when this one hangs without a reset.
 */
abstract class Link {
    /** A gateway that should speak and has not for this long is given up, if another one does speak. */
    static final long SILENCE_NANOS = 600 * Loop.MILLI;

    /** How long to wait for a connection, and for a silent gateway when there is no better one. */
    static final long PATIENCE_NANOS = 5_000 * Loop.MILLI;

    private static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new Outgoing(message);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                if (!(stream instanceof KnownLength)) {
                    return stream.readAllBytes();
                }
                byte[] message = new byte[stream.available()];
                stream.readNBytes(message, 0, message.length);
                return message;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    final String gateway;
    final Loop loop;
    final long openedNanos;
    private final ManagedChannel channel;
    private final ClientCall<byte[], byte[]> call;
    private boolean heard;
    private long heardNanos;
    private boolean ended;

    Link(Loop loop, String gateway, MethodDescriptor<?, ?> method) {
        this.loop = loop;
        this.gateway = gateway;
        this.openedNanos = loop.now();
        this.heardNanos = openedNanos;
        this.channel = loop.channelTo(gateway);
        this.call = channel.newCall(method.toBuilder(BYTES, BYTES).build(), CallOptions.DEFAULT);
    }

    /** If this throws, the link ends. */
    abstract void onMessage(byte[] message) throws IOException;

    /** There is room to send again. */
    abstract void onReady();

    /** Called once, whichever side ends the link. */
    abstract void onEnd(Status status);

    final void start() {
        var listener = new ClientCall.Listener<byte[]>() {
            @Override
            public void onMessage(byte[] message) {
                receive(message);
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
        call.start(listener, loop.headers());
        call.request(1);
    }

    final void send(byte[] message) {
        if (!ended) {
            call.sendMessage(message);
        }
    }

    final void end(Status status) {
        if (!ended) {
            ended = true;
            channel.shutdownNow();
            onEnd(status);
        }
    }

    final boolean wasHeard() {
        return heard;
    }

    /** When the last message came, or the link was opened. */
    final long heardNanos() {
        return heardNanos;
    }

    final boolean hasRoom() {
        return !ended && call.isReady();
    }

    private void receive(byte[] message) {
        if (ended) {
            return;
        }
        heard = true;
        heardNanos = loop.now();
        call.request(1);
        try {
            onMessage(message);
        } catch (IOException | RuntimeException e) {
            Loop.LOG.log(System.Logger.Level.ERROR, "Gateway " + gateway + " sent a message that makes no sense", e);
            end(Status.INTERNAL.withDescription("It sent a message that makes no sense: " + e));
        }
    }

    /** Lets gRPC take the bytes in one piece. */
    private static final class Outgoing extends ByteArrayInputStream implements Drainable, KnownLength {
        Outgoing(byte[] message) {
            super(message);
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int length = count - pos;
            target.write(buf, pos, length);
            pos = count;
            return length;
        }
    }
}
