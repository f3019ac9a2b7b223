package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tells each gateway while this sender is behind its queue. The word has connections of its own, since among the writes
 * it would be latest when it matters most.
 */
final class BehindLinks {
    /** A gateway keeps the word for several times as long. */
    private static final long BEHIND_EVERY_NANOS = 50 * Loop.MILLI;

    /** Otherwise a request shows that the link will be there when it is needed, and that this sender is. */
    private static final long CHECK_EVERY_NANOS = 1_000 * Loop.MILLI;

    /** While the word gets no answer in time, this often another link is tried, which a balancer may lead elsewhere. */
    private static final long FURTHER_EVERY_NANOS = 100 * Loop.MILLI;

    private static final int MOST_FURTHER_LINKS = 8;

    private static final byte[] BEHIND =
            WriteRequest.newBuilder().setBehind(true).build().toByteArray();
    private static final byte[] KEEPS_UP =
            WriteRequest.newBuilder().setBehind(false).build().toByteArray();

    private final Loop loop;
    private final Directory directory;
    private final BooleanSupplier isBehind;
    private final Backoff backoff;
    private final List<BehindLink> links = new ArrayList<>();
    private boolean behind;
    private long openedNanos;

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
            if (links.stream().noneMatch(link -> link.gateway.equals(gateway)) && backoff.allows(gateway, now)) {
                open(gateway, now);
            }
        }
        List.copyOf(links).forEach(link -> link.tick(now, wanted.contains(link.gateway) && !isSpare(link)));
        if (behind
                && !links.isEmpty()
                && links.size() < wanted.size() + MOST_FURTHER_LINKS
                && now - openedNanos >= FURTHER_EVERY_NANOS
                && links.stream().allMatch(link -> link.silentNanos() >= FURTHER_EVERY_NANOS)) {
            open(wanted.get(links.size() % wanted.size()), now);
        }
    }

    private void open(String gateway, long now) {
        openedNanos = now;
        var link = new BehindLink(gateway);
        links.add(link);
        link.start();
        link.speak(now);
    }

    private boolean isSpare(BehindLink link) {
        return !behind
                && links.stream()
                        .anyMatch(other -> !other.equals(link)
                                && other.gateway.equals(link.gateway)
                                && other.wasHeard()
                                && other.heardNanos() >= link.heardNanos());
    }

    void close() {
        List.copyOf(links).forEach(link -> link.end(Status.CANCELLED));
    }

    private final class BehindLink extends Link {
        private long spokeNanos;

        /** When each request was sent that has no answer yet. A gateway that cannot pass the word on answers late. */
        private final ArrayDeque<Long> unanswered = new ArrayDeque<>();

        BehindLink(String gateway) {
            super(BehindLinks.this.loop, gateway, StarlingGrpc.getWriteMethod());
        }

        void speak(long now) {
            spokeNanos = now;
            unanswered.addLast(now);
            send(Slices.of(behind ? BEHIND : KEEPS_UP));
        }

        long silentNanos() {
            return unanswered.isEmpty() ? 0 : loop.awakeNanosSince(unanswered.getFirst());
        }

        void tick(long now, boolean wanted) {
            if (!wanted || silentNanos() >= PATIENCE_NANOS) {
                end(Status.DEADLINE_EXCEEDED);
            } else if (keepsToCluster() && now - spokeNanos >= (behind ? BEHIND_EVERY_NANOS : CHECK_EVERY_NANOS)) {
                speak(now);
            }
        }

        @Override
        void onMessage(byte[] message, int length) {
            unanswered.pollFirst();
        }

        @Override
        void onReady() {}

        @Override
        void onEnd(Status status) {
            links.remove(this);
            backoff.failed(gateway, loop.now(), 0);
        }
    }
}
