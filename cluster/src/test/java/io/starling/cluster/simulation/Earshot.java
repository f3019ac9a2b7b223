package io.starling.cluster.simulation;

import io.starling.cluster.sim.SimNode;
import io.starling.cluster.simulation.Cluster.Gateway;
import java.util.ArrayList;
import java.util.List;

/** Whether a node could tell its cluster of a write, going by the faults alone. One that cannot is like an idle one that has died. */
final class Earshot {
    private static final int LOOKS = 6;

    private Earshot() {}

    /** Runs the task if the gateway can be heard all through the later half of the 500 ms from now. */
    static void ifHeard(Cluster cluster, Gateway gateway, Runnable task) {
        cluster.world.after(History.FRESH_NANOS / 2, () -> look(cluster, gateway, LOOKS, task));
    }

    private static void look(Cluster cluster, Gateway gateway, int left, Runnable task) {
        if (!gateway.alive() || !reachesMost(cluster, gateway.machine.name())) {
            return;
        } else if (left == 0) {
            task.run();
        } else {
            cluster.world.after(History.FRESH_NANOS / 2 / LOOKS, () -> look(cluster, gateway, left - 1, task));
        }
    }

    /** Others may pass its word on. */
    private static boolean reachesMost(Cluster cluster, String node) {
        List<String> reached = new ArrayList<>(runs(cluster, node) ? List.of(node) : List.of());
        for (int i = 0; i < reached.size(); i++) {
            for (String next : cluster.names()) {
                if (!reached.contains(next)
                        && runs(cluster, next)
                        && cluster.world.network().carries(reached.get(i), next)) {
                    reached.add(next);
                }
            }
        }
        return 2 * reached.size() > cluster.names().size();
    }

    private static boolean runs(Cluster cluster, String name) {
        SimNode node = cluster.world.node(name);
        return node.up() && !node.paused();
    }
}
