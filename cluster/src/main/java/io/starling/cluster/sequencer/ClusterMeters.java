package io.starling.cluster.sequencer;

import io.starling.cluster.env.Meters;
import java.util.List;
import java.util.function.DoubleConsumer;

/** The metrics of the cluster as a whole. Only the leader's are not 0. */
final class ClusterMeters {
    private final DoubleConsumer leading;
    private final DoubleConsumer members;
    private final DoubleConsumer regions;
    private final DoubleConsumer thinShards;
    private final DoubleConsumer fullness;
    private final DoubleConsumer paceSeconds;
    private final DoubleConsumer commitSeconds;

    ClusterMeters(Meters meters) {
        leading = meters.gauge("leader", "1 on the node that leads the sequencer.");
        members = meters.gauge("members", "Member nodes, on the leader.");
        regions = meters.gauge("cluster_regions", "Regions in any phase, on the leader.");
        thinShards = meters.gauge("thin_shards", "Shards with fewer than three up-to-date copies, on the leader.");
        fullness = meters.gauge(
                "memory_fullness_ratio", "The fullest node's data, on the leader. New ids are refused at 1.");
        paceSeconds = meters.gauge("pace_seconds", "The time between cuts under load, on the leader.");
        commitSeconds = meters.histogram("cut_commit_seconds", "The time that Raft takes to commit a cut.");
    }

    void update(ClusterState state, Roster roster, Pace pace, double memoryShare) {
        fullness.accept(memoryShare);
        leading.accept(1);
        members.accept(state.members().size());
        regions.accept(state.regions().size());
        thinShards.accept((double) state.shards().stream()
                .filter(shard -> roster.followers(shard).size() < Replicas.COPIES)
                .count());
        paceSeconds.accept(pace.nanos() / 1e9);
    }

    void onCut(long commitNanos) {
        commitSeconds.accept(commitNanos / 1e9);
    }

    void clear() {
        List.of(leading, members, regions, thinShards, fullness, paceSeconds).forEach(gauge -> gauge.accept(0));
    }
}
