package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write stream to each gateway, and the choice among them. An empty request serves as a heartbeat: it tells a
 * gateway that waits for the cluster from one that is gone, and no write goes to a gateway that has never replied.
 */
final class WriteLinks {
    private static final long HEARTBEAT_NANOS = 100 * Loop.MILLI;

    /** A gateway that owes a reply and has been quiet for this long gets no more work. */
    private static final long QUIET_NANOS = 200 * Loop.MILLI;

    /** A gateway that refused a whole request may be cut off, so the others are preferred for this long. */
    private static final long AVOID_NANOS = 500 * Loop.MILLI;

    /** A gateway answers every request well within this, if only with "unknown". */
    private static final long REPLY_NANOS = 30_000 * Loop.MILLI;

    private static final int MAX_UNANSWERED = 256;

    /** Hears what became of each batch that was sent. */
    interface Listener {
        void onReply(Batch batch, WriteReply reply);

        /** The batch may have been applied. */
        void onLost(Batch batch, String reason);

        /** No gateway will take writes with this token. */
        void onDenied(String reason);

        void onRoom();
    }

    private final Loop loop;
    private final Directory directory;
    private final Listener listener;
    private final List<WriteLink> links = new ArrayList<>();
    private final Backoff backoff;
    private int turn;
    private String trouble = "No gateway took it in time";

    WriteLinks(Loop loop, Directory directory, Listener listener) {
        this.loop = loop;
        this.backoff = new Backoff(loop);
        this.directory = directory;
        this.listener = listener;
    }

    /** Why a write might not get sent. */
    String trouble() {
        return trouble;
    }

    /** Returns false if no gateway can take the batch now. */
    boolean send(Batch batch) {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        WriteLink best = null;
        int bestScore = 0;
        turn = links.isEmpty() ? 0 : (turn + 1) % links.size();
        for (int i = 0; i < links.size(); i++) {
            WriteLink link = links.get((turn + i) % links.size());
            if (link.isLive(now) && link.hasRoom() && link.unanswered.size() < MAX_UNANSWERED) {
                int score = 1 + (now >= link.avoidUntilNanos ? 2 : 0) + (wanted.contains(link.gateway) ? 1 : 0);
                // The least busy of equals, so that a gateway that is slow or has just started gets less.
                if (best == null
                        || score > bestScore
                        || (score == bestScore && link.unanswered.size() < best.unanswered.size())) {
                    best = link;
                    bestScore = score;
                }
            }
        }
        if (best != null) {
            best.sendBatch(batch, now);
        }
        return best != null;
    }

    void tick() {
        long now = loop.now();
        List<String> wanted = directory.addresses();
        for (String gateway : wanted) {
            if (backoff.allows(gateway, now) && links.stream().noneMatch(link -> link.gateway.equals(gateway))) {
                var link = new WriteLink(gateway);
                links.add(link);
                link.start();
                link.beat(now);
            }
        }
        boolean anyLive = links.stream().anyMatch(link -> link.isLive(now) && wanted.contains(link.gateway));
        for (WriteLink link : List.copyOf(links)) {
            link.tick(now, anyLive, wanted.contains(link.gateway));
        }
    }

    void close() {
        List.copyOf(links).forEach(link -> link.end(Status.CANCELLED.withDescription("The client was closed")));
    }

    private final class WriteLink extends Link {
        final Map<Long, Batch> unanswered = new LinkedHashMap<>();
        long avoidUntilNanos;
        private boolean beating;
        private long owedSinceNanos;

        WriteLink(String gateway) {
            super(WriteLinks.this.loop, gateway, StarlingGrpc.getWriteMethod());
        }

        boolean isLive(long now) {
            return wasHeard() && (!owes() || now - quietSinceNanos() < QUIET_NANOS);
        }

        void sendBatch(Batch batch, long now) {
            expectReply(now);
            batch.sentNanos = now;
            unanswered.put((long) batch.number, batch);
            send(batch.encode());
        }

        void beat(long now) {
            expectReply(now);
            beating = true;
            send(new Slices());
        }

        void tick(long now, boolean anyLive, boolean wanted) {
            long patience = wasHeard() && anyLive ? SILENCE_NANOS : PATIENCE_NANOS;
            Batch oldest = oldest();
            if (oldest == null && !wanted && anyLive) {
                end(Status.OK);
            } else if ((owes() && loop.awakeNanosSince(quietSinceNanos()) >= patience)
                    || (oldest != null && loop.awakeNanosSince(oldest.sentNanos) >= REPLY_NANOS)) {
                end(Status.DEADLINE_EXCEEDED);
            } else if (oldest != null && !beating && now - quietSinceNanos() >= HEARTBEAT_NANOS) {
                beat(now);
            }
        }

        @Override
        void onMessage(byte[] message, int length) throws IOException {
            WriteReply reply = WriteReply.parser().parseFrom(message, 0, length);
            Batch batch = unanswered.get(reply.getNumber());
            if (batch == null) {
                beating = false;
            } else {
                if (reply.getOutcomesCount() != batch.size() || reply.getSnapshotsCount() != batch.size()) {
                    throw new IOException(reply.getOutcomesCount() + " outcomes for " + batch.size() + " writes");
                }
                unanswered.remove(reply.getNumber());
                if (reply.getOutcomesList().stream().allMatch(outcome -> outcome == Outcome.REFUSED)) {
                    avoidUntilNanos = loop.now() + AVOID_NANOS;
                }
                listener.onReply(batch, reply);
            }
            listener.onRoom();
        }

        @Override
        void onReady() {
            listener.onRoom();
        }

        @Override
        void onEnd(Status status) {
            links.remove(this);
            backoff.failed(gateway, loop.now(), 0);
            String reason = StarlingException.describe(gateway, status);
            if (!status.isOk()) {
                trouble = reason;
            }
            unanswered.values().forEach(batch -> listener.onLost(batch, reason));
            if (StarlingException.isDenial(status) && links.stream().noneMatch(Link::wasHeard)) {
                listener.onDenied(reason);
            }
        }

        private @Nullable Batch oldest() {
            return unanswered.isEmpty() ? null : unanswered.values().iterator().next();
        }

        private boolean owes() {
            return beating || !unanswered.isEmpty();
        }

        private void expectReply(long now) {
            if (!owes()) {
                owedSinceNanos = now;
            }
        }

        private long quietSinceNanos() {
            return Math.max(heardNanos(), owedSinceNanos);
        }
    }
}
