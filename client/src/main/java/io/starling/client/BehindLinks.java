package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Tells each gateway while this sender is behind its queue. The word has connections of its own, since among the writes
 * it would be latest when it matters most.
 */
final class BehindLinks {
    /** A gateway keeps the word for several times as long. */
    private static final long BEHIND_EVERY_NANOS = 50 * Loop.MILLI;

    /** Otherwise an empty request shows that the link will be there when it is needed. */
    private static final long CHECK_EVERY_NANOS = 1_000 * Loop.MILLI;

    private static final byte[] BEHIND =
            WriteRequest.newBuilder().setBehind(true).build().toByteArray();

    private final Loop loop;
    private final Directory directory;
    private final BooleanSupplier isBehind;
    private final Backoff backoff;
    private final Map<String, BehindLink> links = new HashMap<>();
    private boolean behind;

    BehindLinks(Loop loop, Directory directory, BooleanSupplier isBehind) {
        this.loop = loop;
        this.directory = directory;
        this.isBehind = isBehind;
        backoff = new Backoff(loop);
    }

    void tick() {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        Loop.guarded(() -> behind = isBehind.getAsBoolean());
        for (String gateway : wanted) {
            if (!links.containsKey(gateway) && backoff.allows(gateway, now)) {
                var link = new BehindLink(gateway);
                links.put(gateway, link);
                link.start();
                link.speak(now);
            }
        }
        List.copyOf(links.values()).forEach(link -> link.tick(now, wanted.contains(link.gateway)));
    }

    void close() {
        List.copyOf(links.values()).forEach(link -> link.end(Status.CANCELLED));
    }

    private final class BehindLink extends Link {
        private long spokeNanos;
        private long owedSinceNanos;
        private int unanswered;

        BehindLink(String gateway) {
            super(BehindLinks.this.loop, gateway, StarlingGrpc.getWriteMethod());
        }

        void speak(long now) {
            spokeNanos = now;
            owedSinceNanos = unanswered++ == 0 ? now : owedSinceNanos;
            send(behind ? Slices.of(BEHIND) : new Slices());
        }

        void tick(long now, boolean wanted) {
            long silentNanos = unanswered == 0 ? 0 : loop.awakeNanosSince(Math.max(heardNanos(), owedSinceNanos));
            if (!wanted || silentNanos >= PATIENCE_NANOS) {
                end(Status.DEADLINE_EXCEEDED);
            } else if (keepsToCluster() && now - spokeNanos >= (behind ? BEHIND_EVERY_NANOS : CHECK_EVERY_NANOS)) {
                speak(now);
            }
        }

        @Override
        void onMessage(byte[] message, int length) {
            unanswered--;
        }

        @Override
        void onReady() {}

        @Override
        void onEnd(Status status) {
            links.remove(gateway);
            backoff.failed(gateway, loop.now(), 0);
        }
    }
}
