package io.starling.client.internal.gateways;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapPiece;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.StarlingException;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Sends a map's file to one gateway, on a connection of its own, and to another if that one fails or falls silent. */
public final class MapUpload {
    private static final int PIECE_BYTES = 256 << 10;
    private static final int MOST_ATTEMPTS = 4;
    private static final long PAUSE_NANOS = 1_000 * Loop.MILLI;
    /** A gateway is left once it has failed so many probes in a row, one after each pause. */
    private static final int MOST_SILENCES = 10;

    private final CompletableFuture<MapInfo> result = new CompletableFuture<>();
    private final Set<Gateway> tried = new HashSet<>();
    private final Loop loop;
    private final Calls calls;
    private final Executor executor;
    private final MapPiece head;
    private final ByteString file;
    private int attempts;
    private @Nullable Attempt attempt;

    public MapUpload(Loop loop, Calls calls, Executor executor, String name, long seen, ByteString file) {
        this.loop = loop;
        this.calls = calls;
        this.executor = executor;
        this.file = file;
        head = MapPiece.newBuilder().setName(name).setSeen(seen).build();
    }

    public CompletableFuture<MapInfo> start() {
        calls.failAtClose(result, this::stop);
        seekGateway();
        return result;
    }

    private void seekGateway() {
        calls.withGateway(tried, this::sendTo, this::retry);
    }

    private void sendTo(Gateway gateway) {
        if (attempts < MOST_ATTEMPTS) {
            attempt = new Attempt(gateway);
            attempt.start();
        }
    }

    private void stop() {
        attempts = MOST_ATTEMPTS;
        if (attempt != null) {
            attempt.closed = true;
            attempt.channel.shutdownNow();
        }
        fail(Failure.closed());
    }

    private void retry(StarlingException failure) {
        if (++attempts == MOST_ATTEMPTS) {
            fail(failure);
        } else if (attempts < MOST_ATTEMPTS) {
            loop.schedule(PAUSE_NANOS, this::seekGateway);
        }
    }

    private void fail(StarlingException failure) {
        executor.execute(() -> result.completeExceptionally(failure));
    }

    private final class Attempt extends ClientCall.Listener<MapInfo> {
        private final Gateway gateway;
        private final ManagedChannel channel;
        private final ClientCall<MapPiece, MapInfo> call;
        private ByteString unsent = file;
        private @Nullable MapInfo reply;
        private boolean sent;
        private boolean closed;

        Attempt(Gateway gateway) {
            this.gateway = gateway;
            channel = loop.channelTo(gateway.address);
            call = channel.newCall(StarlingGrpc.getPutMapMethod(), CallOptions.DEFAULT);
        }

        void start() {
            call.start(this, loop.headers());
            call.request(1);
            call.sendMessage(head);
            watch(0);
        }

        @Override
        public void onReady() {
            while (!sent && call.isReady()) {
                ByteString piece = unsent.substring(0, Math.min(PIECE_BYTES, unsent.size()));
                unsent = unsent.substring(piece.size());
                call.sendMessage(MapPiece.newBuilder().setContent(piece).build());
                sent = unsent.isEmpty();
                if (sent) {
                    call.halfClose();
                }
            }
        }

        @Override
        public void onMessage(MapInfo map) {
            reply = map;
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            closed = true;
            channel.shutdownNow();
            MapInfo map = reply;
            if (map != null) {
                executor.execute(() -> result.complete(map));
            } else if (Calls.isWorthRetrying(status)) {
                retry(new Failure(gateway.address, status).asException());
            } else {
                fail(new Failure(gateway.address, status).asException());
            }
        }

        private void watch(int silences) {
            if (silences == MOST_SILENCES && !closed) {
                call.cancel("It does not answer", null);
            } else if (!closed) {
                loop.schedule(PAUSE_NANOS, () -> watch(gateway.answering ? 0 : silences + 1));
            }
        }
    }
}
