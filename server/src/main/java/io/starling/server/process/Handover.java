package io.starling.server.process;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains a node that is about to stop, so that a planned restart leaves no query stale. It also keeps the node running
 * while the others could not serve without it, for as long as its time allows.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    /** What the rest of a stop may take. */
    static final Duration CLOSING = Duration.ofSeconds(2);

    /** A cluster that is silent for this long, or for a quarter of the node's time, has stopped too. */
    private static final long SILENCE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Clients that move their watches by themselves have done so by then. Others never will. */
    private static final long STREAMS_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long REPLY_LIMIT_MS = 1000;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final AdminPort admin;
    private final String node;
    private final LongSupplier clock;

    Handover(AdminPort admin, String node, LongSupplier clock) {
        this.admin = admin;
        this.node = node;
        this.clock = clock;
    }

    /** Blocks, and returns how it ended, for the log. It gives up early if nothing has moved for half its time. */
    String run(Duration stopWithin) {
        long limitNanos = stopWithin.minus(CLOSING).toNanos();
        long silenceNanos = Math.min(SILENCE_NANOS, limitNanos / 4);
        long startNanos = clock.getAsLong();
        long progressNanos = startNanos;
        long leastWork = Long.MAX_VALUE;
        String obstacle = "";
        DrainRequest request = DrainRequest.newBuilder()
                .setNode(node)
                .setBrief(true)
                .setRequestId(UUID.randomUUID().toString())
                .build();
        Optional<ClusterStatus> status = keepAsking(reply -> admin.drain(request, reply), silenceNanos);
        while (status.isPresent()) {
            Optional<NodeStatus> self = status.get().getNodesList().stream()
                    .filter(member -> member.getName().equals(node))
                    .findAny();
            if (self.isEmpty() || status.get().getNodesList().stream().allMatch(NodeStatus::getDraining)) {
                LockSupport.parkNanos(6 * POLL_NANOS); // So that the others get this status too.
                return "there is nobody to hand work to";
            }
            if (isPair(status.get())) {
                return "a cluster of two cannot serve without this node, however long it waits";
            }
            if (obstacle.isEmpty() && !self.get().getDrainObstacle().isEmpty()) {
                obstacle = self.get().getDrainObstacle();
                LOG.warn("Waiting to stop, since {}.", obstacle);
            }
            long nowNanos = clock.getAsLong();
            long work = workLeft(status.get());
            if (work < leastWork) {
                leastWork = work;
                progressNanos = nowNanos;
            }
            long waitedNanos = nowNanos - startNanos;
            boolean streamsGone = self.get().getGateway().getStreams() == 0 || waitedNanos > STREAMS_LIMIT_NANOS;
            boolean done =
                    self.get().getDrained() && self.get().getDrainObstacle().isEmpty() && streamsGone;
            if (done || nowNanos - progressNanos > limitNanos / 2 || waitedNanos > limitNanos) {
                return done
                        ? "the work was handed over in " + TimeUnit.NANOSECONDS.toMillis(waitedNanos) + " ms"
                        : "the handover took too long, so the other nodes will take the rest as after a crash";
            }
            status = keepAsking(admin::status, Math.min(silenceNanos, limitNanos - waitedNanos));
        }
        return "the cluster does not answer, so no more work can be handed over";
    }

    /** A third node that is down would still be named as a keeper, and is worth waiting for. */
    private static boolean isPair(ClusterStatus status) {
        Set<String> keepers = status.getShardsList().stream()
                .flatMap(shard -> shard.getReplicasList().stream())
                .collect(Collectors.toSet());
        return status.getNodesCount() == 2
                && status.getNodesList().stream()
                        .map(NodeStatus::getName)
                        .collect(Collectors.toSet())
                        .equals(keepers);
    }

    private long workLeft(ClusterStatus status) {
        return status.getRegionsList().stream()
                        .filter(region -> region.getOwner().equals(node))
                        .mapToLong(region -> 1 + region.getQueries())
                        .sum()
                + status.getShardsList().stream()
                        .filter(shard -> shard.getReplicasList().contains(node))
                        .count();
    }

    private Optional<ClusterStatus> keepAsking(Consumer<Reply<ClusterStatus>> call, long forNanos) {
        long startNanos = clock.getAsLong();
        Optional<ClusterStatus> status;
        do {
            LockSupport.parkNanos(POLL_NANOS);
            status = ask(call);
        } while (status.isEmpty() && clock.getAsLong() - startNanos < forNanos);
        return status;
    }

    private static Optional<ClusterStatus> ask(Consumer<Reply<ClusterStatus>> call) {
        var answer = new CompletableFuture<Optional<ClusterStatus>>();
        call.accept(new Reply<>() {
            @Override
            public void done(ClusterStatus status) {
                answer.complete(Optional.of(status));
            }

            @Override
            public void unavailable(String reason) {
                answer.complete(Optional.empty());
            }
        });
        return answer.completeOnTimeout(Optional.empty(), REPLY_LIMIT_MS, TimeUnit.MILLISECONDS)
                .join();
    }
}
