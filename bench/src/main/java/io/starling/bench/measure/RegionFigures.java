package io.starling.bench.measure;

import static io.starling.bench.measure.Figures.round;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.HostStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** The part of a run's {@link Figures} that says how the cluster spread its regions. */
final class RegionFigures {
    private RegionFigures() {}

    static void put(ObjectNode json, ClusterStatus status, Span all, int seconds) {
        List<NodeStatus> nodes = status.getNodesList();
        List<RegionStatus> serving = status.getRegionsList().stream()
                .filter(region -> region.getPhase().equals("serving"))
                .toList();
        List<HostStatus> hosts =
                nodes.stream().flatMap(node -> node.getHostsList().stream()).toList();
        var busy = hosts.stream().mapToDouble(HostStatus::getBusy).summaryStatistics();
        var cpu = hosts.stream().mapToDouble(HostStatus::getCpu).summaryStatistics();
        json.put("count", serving.size())
                .put("nodes", nodes.size())
                .put(
                        "loadedNodes",
                        serving.stream()
                                .filter(region -> region.getObjects() > 0)
                                .map(RegionStatus::getOwner)
                                .distinct()
                                .count())
                .put(
                        "borderQueries",
                        nodes.stream()
                                .mapToLong(node -> node.getGateway().getBorderQueries())
                                .sum())
                .put("crossingsPerSecond", all.get(Count.CROSSINGS) / seconds)
                .put("placed", all.get(Count.NEW_REGIONS))
                .put("meanHostBusy", round(busy.getAverage()))
                .put("busiestHostOverMean", mostOverMean(busy))
                .put("busiestHostCpuOverMean", mostOverMean(cpu))
                .put("paceMs", status.getPaceMicros() / 1000.0);
        if (nodes.size() > 20) {
            return; // The list would bury the other figures.
        }
        var byNode = json.putArray("byNode");
        for (NodeStatus node : nodes) {
            List<RegionStatus> owned = serving.stream()
                    .filter(region -> region.getOwner().equals(node.getName()))
                    .toList();
            byNode.addObject()
                    .put("regions", owned.size())
                    .put(
                            "objects",
                            owned.stream().mapToLong(RegionStatus::getObjects).sum())
                    .put(
                            "busy",
                            round(node.getHostsList().stream()
                                    .mapToDouble(HostStatus::getBusy)
                                    .sum()));
        }
    }

    private static double mostOverMean(DoubleSummaryStatistics values) {
        return values.getAverage() > 0 ? round(values.getMax() / values.getAverage()) : 0;
    }
}
