package io.starling.cluster.manager;

import io.starling.api.v1.FenceStatus;
import io.starling.api.v1.ForwarderStatus;
import io.starling.api.v1.SourceStatus;
import io.starling.cluster.env.Meters;
import io.starling.cluster.manager.members.Shortages;
import io.starling.cluster.manager.roles.Replicas;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CutNews;
import io.starling.model.SpacePrefix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The metrics of the cluster as a whole. Only the leader's are not 0. */
final class ClusterMeters {
    final DoubleConsumer problems;

    private final DoubleConsumer leading;
    private final DoubleConsumer members;
    private final DoubleConsumer regions;
    private final DoubleConsumer thinShards;
    private final DoubleConsumer fullness;
    private final DoubleConsumer paceSeconds;
    private final Consumer<Map<String, Double>> sourceSeconds;
    private final Map<String, Consumer<Map<String, Double>>> shortNodes = new HashMap<>();
    private final DoubleConsumer fences;
    private final Consumer<Map<String, Double>> forwarderSeconds;

    ClusterMeters(Meters meters) {
        fences = meters.gauge("cluster_fences", "Stored fences, on the leader.");
        forwarderSeconds = meters.gauges(
                "forwarder_behind_seconds", "The age of each forwarder's cursor, on the leader.", "forwarder");
        leading = meters.gauge("leader", "1 on the node that leads the sequencer.");
        problems = meters.gauge("problems", "How many problems `starling status` lists, on the leader.");
        members = meters.gauge("members", "Member nodes, on the leader.");
        regions = meters.gauge("cluster_regions", "Regions in any phase, on the leader.");
        thinShards = meters.gauge("thin_shards", "Shards with fewer than three up-to-date copies, on the leader.");
        fullness = meters.gauge(
                "memory_fullness_ratio", "The fullest node's data, on the leader. New ids are refused at 1.");
        paceSeconds = meters.gauge("pace_seconds", "The recent time between cuts, on the leader.");
        for (String resource : Shortages.RESOURCES) {
            String help = "1 for each node whose " + resource + " is too slow for its load, on the leader.";
            shortNodes.put(resource, meters.gauges("short_of_" + resource, help, "node"));
        }
        sourceSeconds = meters.gauges(
                "source_behind_seconds",
                "The age of each source's watermark in the space default, on the leader.",
                "source");
    }

    void update(Configuration configuration, Planner planner, CutNews news, Shortages shortages) {
        shortNodes.forEach((resource, gauges) ->
                gauges.accept(shortages.nodes(resource).stream().collect(Collectors.toMap(node -> node, node -> 1.0))));
        leading.accept(1);
        fullness.accept(planner.fullness.share());
        members.accept(configuration.members().size());
        regions.accept(configuration.regions().size());
        thinShards.accept((double) IntStream.range(0, Shards.COUNT)
                .filter(shard -> planner.soundness.sound(shard).size() < Replicas.COPIES)
                .count());
        paceSeconds.accept(news.getPaceNanos() / 1e9);
        sourceSeconds.accept(news.getSourcesList().stream()
                .filter(source -> !SpacePrefix.hasPrefix(source.getName()))
                .collect(Collectors.toMap(SourceStatus::getName, source -> source.getBehindMs() / 1e3)));
    }

    void update(FenceStatus status) {
        fences.accept((double) status.getFences());
        forwarderSeconds.accept(status.getForwardersList().stream()
                .collect(Collectors.toMap(ClusterMeters::label, each -> each.getBehindMs() / 1e3, Math::max)));
    }

    void clear() {
        update(FenceStatus.getDefaultInstance());
        List.of(leading, problems, members, regions, thinShards, fullness, paceSeconds)
                .forEach(gauge -> gauge.accept(0));
        sourceSeconds.accept(Map.of());
        shortNodes.values().forEach(gauges -> gauges.accept(Map.of()));
    }

    private static String label(ForwarderStatus forwarder) {
        return (forwarder.getSpace().isEmpty() ? "" : forwarder.getSpace() + "/")
                + SpacePrefix.plain(forwarder.getName());
    }
}
