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

/** Drains a node that is about to stop, so that a planned restart leaves no query stale. */
final class Handover {
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Clients that move their watches by themselves have done so by then. Others never will. */
    private static final long STREAMS_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long REPLY_LIMIT_MS = 1000;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final AdminPort admin;
    private final String node;

    Handover(AdminPort admin, String node) {
        this.admin = admin;
        this.node = node;
    }

    /** Blocks, and returns how it ended, for the log. */
    String run() {
        long startNanos = System.nanoTime();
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
            long waitedNanos = System.nanoTime() - startNanos;
            boolean streamsGone = self.get().getGateway().getStreams() == 0 || waitedNanos > STREAMS_LIMIT_NANOS;
            if (self.get().getDrained() && streamsGone) {
                // Or every result would be stale until the leader has given up waiting for this gateway's writes.
                ask(reply -> admin.drain(request.toBuilder().setLast(true).build(), reply));
                return "the work was handed over in " + TimeUnit.NANOSECONDS.toMillis(waitedNanos) + " ms";
            }
            if (waitedNanos > LIMIT_NANOS) {
                return "the handover took too long, so the other nodes will take the rest as after a crash";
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
