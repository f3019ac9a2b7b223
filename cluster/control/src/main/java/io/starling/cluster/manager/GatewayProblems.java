package io.starling.cluster.manager;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.GatewayStatus;
import io.starling.api.v1.NodeStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Puts the gateways' figures into words. They add up all spaces, so these lines are only for those who may see the whole
 * cluster, and do not even count as a hidden problem for the others.
 */
public final class GatewayProblems {
    /** Half of what the freshness promise allows. */
    private static final int LATE_MS = 250;

    private GatewayProblems() {}

    /** All that an operator is told: the status's own problems, and then these, unless it has them already. */
    public static List<String> withOthers(ClusterStatus status) {
        Set<String> found = new LinkedHashSet<>(status.getProblemsList());
        status.getNodesList().forEach(node -> add(node, found));
        return List.copyOf(found);
    }

    private static void add(NodeStatus node, Set<String> found) {
        GatewayStatus gateway = node.getGateway();
        if (gateway.getLateQueries() > 0) {
            found.add("At gateway " + node.getApi() + ", " + gateway.getLateQueries() + " of " + gateway.getQueries()
                    + " standing queries wait for the cluster.");
        } else if (gateway.getQueries() > 0 && gateway.getAgeMs() >= LATE_MS) {
            found.add("Results at gateway " + node.getApi() + " are " + gateway.getAgeMs() + " ms old.");
        }
        if (gateway.getUnreachableHostsCount() > 0) {
            found.add("Gateway " + node.getApi() + " cannot reach region "
                    + String.join(", ", gateway.getUnreachableHostsList()) + ".");
        }
        if (gateway.getSlowHostsCount() > 0) {
            found.add("Gateway " + node.getApi() + " has moved its queries off region "
                    + String.join(", ", gateway.getSlowHostsList()) + ", since twins are ahead.");
        }
        if (gateway.getRestingQueries() > 0) {
            found.add("Gateway " + node.getApi() + " has set " + gateway.getRestingQueries()
                    + " standing queries aside, for lack of time or memory.");
        }
    }
}
