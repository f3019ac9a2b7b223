package io.starling.server.process;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Drains a node that is about to stop, so that a planned restart leaves no query stale. */
final class Handover {
    /** Leaves room within the 15 s that the files in deploy/ give a node to stop. */
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(11);

    /** It gives up sooner if no region or query has left for this long. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(5);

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

    /** Blocks, and returns how it ended, for the log. */
    String run() {
        long startNanos = clock.getAsLong();
        long progressNanos = startNanos;
        long leastWork = Long.MAX_VALUE;
        DrainRequest request =
                DrainRequest.newBuilder().setNode(node).setBrief(true).build();
        Optional<ClusterStatus> status = ask(reply -> admin.drain(request, reply));
        while (status.isPresent()) {
            Optional<NodeStatus> self = status.get().getNodesList().stream()
                    .filter(member -> member.getName().equals(node))
                    .findAny();
            if (self.isEmpty() || status.get().getNodesList().stream().allMatch(NodeStatus::getDraining)) {
                return "there is nobody to hand work to";
            }
            long nowNanos = clock.getAsLong();
            long work = status.get().getRegionsList().stream()
                    .filter(region -> region.getOwner().equals(node))
                    .mapToLong(region -> 1 + region.getQueries())
                    .sum();
            if (work < leastWork) {
                leastWork = work;
                progressNanos = nowNanos;
            }
            long waitedNanos = nowNanos - startNanos;
            boolean streamsGone = self.get().getGateway().getStreams() == 0 || waitedNanos > STREAMS_LIMIT_NANOS;
            boolean done = self.get().getDrained() && streamsGone;
            if (done || nowNanos - progressNanos > STUCK_NANOS || waitedNanos > LIMIT_NANOS) {
                return done
                        ? "the work was handed over in " + TimeUnit.NANOSECONDS.toMillis(waitedNanos) + " ms"
                        : "the handover took too long, so the other nodes will take the rest as after a crash";
            }
            LockSupport.parkNanos(POLL_NANOS);
            status = ask(admin::status);
        }
        return "the cluster does not answer, so no more work can be handed over";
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
