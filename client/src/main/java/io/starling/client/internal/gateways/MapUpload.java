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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Sends a map's file to one gateway, on a connection of its own, and to another if that one fails or falls silent. A balancer
 * answers for a silent node too. So an attempt through one that stands still gets another beside it, and the first answer counts.
 */
public final class MapUpload {
    private static final int PIECE_BYTES = 256 << 10;
    private static final int MOST_ATTEMPTS = 4;
    private static final long PAUSE_NANOS = 1_000 * Loop.MILLI;
    /** A gateway is left once it has failed so many probes in a row, one after each pause. */
    private static final int MOST_SILENCES = 10;

    /** A node that has the whole file says nothing until the others have it too. That gets a pause for so many bytes. */
    private static final int SPREAD_BYTES_PER_PAUSE = 1 << 20;

    private final CompletableFuture<MapInfo> result = new CompletableFuture<>();
    private final Set<Gateway> tried = new HashSet<>();
    private final List<Attempt> open = new ArrayList<>();
    private final Loop loop;
    private final Calls calls;
    private final Executor executor;
    private final MapPiece head;
    private final ByteString file;
    private int attempts;
    private boolean isOver;

    public MapUpload(Loop loop, Calls calls, Executor executor, String name, long seen, ByteString file) {
        this.loop = loop;
        this.calls = calls;
        this.executor = executor;
        this.file = file;
        head = MapPiece.newBuilder().setName(name).setSeen(seen).build();
    }

    public CompletableFuture<MapInfo> start() {
        calls.failAtClose(result, () -> fail(Failure.closed()));
        loop.execute(this::seekGateway);
        return result;
    }

    private void seekGateway() {
        if (!isOver && attempts < MOST_ATTEMPTS) {
            attempts++;
            calls.withGateway(tried, this::sendTo, this::retry);
        }
    }

    private void sendTo(Gateway gateway) {
        if (!isOver) {
            var attempt = new Attempt(gateway);
            open.add(attempt);
            attempt.start();
        }
    }

    private void retry(StarlingException failure) {
        if (attempts < MOST_ATTEMPTS) {
            loop.schedule(PAUSE_NANOS, this::seekGateway);
        } else if (open.isEmpty()) {
            fail(failure);
        }
    }

    private void fail(StarlingException failure) {
        end(() -> result.completeExceptionally(failure));
    }

    private void end(Runnable completion) {
        if (!isOver) {
            isOver = true;
            List.copyOf(open).forEach(attempt -> attempt.channel.shutdownNow());
            executor.execute(completion);
        }
    }

    private final class Attempt extends ClientCall.Listener<MapInfo> {
        private final Gateway gateway;
        private final ManagedChannel channel;
        private final ClientCall<MapPiece, MapInfo> call;
        private ByteString unsent = file;
        private @Nullable MapInfo reply;
        private boolean sent;
        private boolean closed;

        /** The pauses since a piece last left. */
        private int stillPauses;

        private final int number = attempts - 1;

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
                stillPauses = 0;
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
            open.remove(this);
            MapInfo map = reply;
            if (map != null) {
                end(() -> result.complete(map));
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
                int patience = (MOST_SILENCES + (sent ? file.size() / SPREAD_BYTES_PER_PAUSE : 0)) << number;
                if (++stillPauses > patience && open.indexOf(this) == open.size() - 1 && calls.mayBeBalancer(gateway)) {
                    stillPauses = 0;
                    seekGateway();
                }
                loop.schedule(PAUSE_NANOS, () -> watch(gateway.answering ? 0 : silences + 1));
            }
        }
    }
}
