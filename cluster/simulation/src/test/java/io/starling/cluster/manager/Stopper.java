package io.starling.cluster.manager;

import static io.starling.cluster.manager.TestCluster.name;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Stops nodes as SIGTERM does: each says that it stops, and exits as soon as the status lets it. Node 0 must stay. */
final class Stopper {
    final Set<Integer> waiting = new TreeSet<>();
    final Set<Integer> gone = new TreeSet<>();

    private final TestCluster cluster;

    Stopper(TestCluster cluster) {
        this.cluster = cluster;
    }

    void signal(Collection<Integer> wave) {
        waiting.addAll(wave);
        wave.forEach(cluster::announceStop);
    }

    void runFor(int forMillis) {
        for (long end = cluster.world.nanos() + millis(forMillis); cluster.world.nanos() < end; ) {
            step();
        }
    }

    void awaitExits() {
        for (long end = cluster.world.nanos() + millis(60_000); !waiting.isEmpty() && cluster.world.nanos() < end; ) {
            step();
        }
        assertThat(waiting)
                .as(() -> cluster.status(0).map(Stopper::describe).orElse(cluster.lastRefusal))
                .isEmpty();
    }

    private static String describe(ClusterStatus status) {
        return status.getProblemsList() + " "
                + status.getNodesList().stream()
                        .map(node -> "%s in %s, voter: %b %s"
                                .formatted(node.getName(), node.getZone(), node.getVoter(), node.getDrainObstacle()))
                        .toList();
    }

    private void step() {
        Optional<ClusterStatus> status = cluster.status(0);
        for (int node : List.copyOf(waiting)) {
            status.stream()
                    .flatMap(all -> all.getNodesList().stream())
                    .filter(member -> member.getName().equals(name(node)))
                    .forEach(member -> act(node, member));
        }
        cluster.world.runFor(millis(50));
    }

    private void act(int node, NodeStatus self) {
        if (!self.getStopping()) {
            cluster.announceStop(node);
        } else if (self.getDrained() && self.getDrainObstacle().isEmpty()) {
            cluster.world.node(name(node)).crash();
            waiting.remove(node);
            gone.add(node);
        }
    }
}
