package io.starling.server.api.guard;

import com.google.common.collect.Iterables;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import java.util.List;

/** The rules for a drain. Each check throws {@link BadInput}. */
public final class Drains {
    private static final int MOST_NAMED = 5;

    private Drains() {}

    public static void check(DrainRequest request) {
        QueryRules.checkText("node", request.getNode(), Limits.NAME_BYTES);
        QueryRules.checkCall(request.getSeen(), request.getRequestId());
    }

    /** Only the leader knows the members, so a misspelt name or a refusal shows in the status that it sends back. */
    public static void checkKnown(DrainRequest request, ClusterStatus status) {
        String node = request.getNode();
        for (NodeStatus each : Iterables.concat(status.getNodesList(), status.getLostList())) {
            boolean named = each.getName().equals(node) || each.getApi().equals(node);
            if (named && !request.getBrief() && !each.getDrainObstacle().isEmpty()) {
                throw BadInput.of("%s cannot be drained: %s", each.getName(), each.getDrainObstacle());
            }
        }
        if (status.getLostList().stream().noneMatch(NodeStatus::getDrained)
                && status.getNodesList().stream()
                        .noneMatch(member ->
                                member.getName().equals(node) || member.getApi().equals(node))) {
            List<String> there = status.getNodesList().stream()
                    .filter(member -> member.getName().startsWith(node + ":")
                            || (!node.isEmpty()
                                    && List.of(member.getMachine(), member.getZone())
                                            .contains(node)))
                    .map(NodeStatus::getName)
                    .limit(MOST_NAMED)
                    .toList();
            throw BadInput.of(
                    "the cluster has no node %s; %s",
                    BadInput.quote(node),
                    there.isEmpty()
                            ? "its status lists the names"
                            : "a machine or zone that runs is named node by node, as in " + String.join(", ", there));
        }
    }
}
