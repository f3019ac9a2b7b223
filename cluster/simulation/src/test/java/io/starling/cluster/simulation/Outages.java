package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks that repair always ends. Two nodes of seven or more go away, the second while the first is missed or repaired. A third keeps
 * flapping. Nobody mends that, and the other nodes must get three copies of every shard all the same.
 */
final class Outages {
    /** As promised, from the last fault. */
    private static final long REPAIR_NANOS = millis(60_000);

    private final Cluster cluster;
    private final World world;
    private final SplittableRandom random;
    private final Consumer<String> log;
    private final List<String> unusable = new ArrayList<>();
    private boolean flaps = true;

    Outages(Cluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.log = log;
        world = cluster.world;
        random = world.random().split();
    }

    /** Starts from a whole cluster, and leaves the faults to be mended. */
    void run() {
        List<String> nodes = new ArrayList<>(cluster.names());
        Collections.shuffle(nodes, new Random(random.nextLong()));
        SimNode restless = world.node(nodes.get(0));
        SimNode first = world.node(nodes.get(1));
        unusable.addAll(nodes.subList(0, 3));

        // A voter that restarts while two others are away stays out, so one that does must have lost its vote before.
        boolean flapsFirst = random.nextBoolean();
        if (flapsFirst) {
            beginFlapping(restless, random.nextBoolean());
            await("the node that flaps keeps its roles", status -> hasNoRole(restless.name(), status));
        }
        takeAway(first);
        world.runFor(random.nextLong(millis(1_000), millis(11_000)));
        takeAway(world.node(nodes.get(2)));
        if (!flapsFirst) {
            world.runFor(random.nextLong(millis(1_000), millis(12_000)));
            beginFlapping(restless, false);
        }
        if (random.nextBoolean()) {
            world.runFor(random.nextLong(millis(10_000)));
            bringBack(first);
        }

        await("repair has not ended", this::isRepaired);
        flaps = false;
    }

    private void takeAway(SimNode node) {
        boolean pauses = random.nextInt(3) == 0;
        log.accept((pauses ? "pause " : "power cut ") + node.name());
        if (pauses) {
            node.pause();
        } else {
            node.powerLoss();
        }
    }

    private void bringBack(SimNode node) {
        log.accept("bring back " + node.name());
        unusable.remove(node.name());
        node.resume();
        if (!node.up()) {
            cluster.start(node.name());
        }
    }

    private void beginFlapping(SimNode node, boolean restarts) {
        log.accept(node.name() + (restarts ? " keeps restarting" : " keeps stalling"));
        flap(node, restarts);
    }

    private void flap(SimNode node, boolean restarts) {
        if (!flaps) {
            return;
        } else if (restarts) {
            node.crash();
        } else {
            node.pause();
        }
        world.after(random.nextLong(millis(1_200), millis(3_000)), () -> {
            node.resume();
            if (!node.up()) {
                cluster.start(node.name());
            }
            world.after(random.nextLong(millis(1_000), millis(6_000)), () -> flap(node, restarts));
        });
    }

    private static boolean hasNoRole(String node, ClusterStatus status) {
        return status.getNodesList().stream().noneMatch(each -> each.getName().equals(node) && each.getVoter())
                && status.getShardsList().stream()
                        .noneMatch(shard -> shard.getReplicasList().contains(node));
    }

    private boolean isRepaired(ClusterStatus status) {
        return status.getShardsList().stream()
                .allMatch(shard -> shard.getCopies() >= 3 && Collections.disjoint(shard.getReplicasList(), unusable));
    }

    private void await(String complaint, Predicate<ClusterStatus> goal) {
        ClusterStatus last = cluster.status();
        for (long endNanos = world.nanos() + REPAIR_NANOS; world.nanos() < endNanos; ) {
            cluster.askStatus();
            world.runFor(millis(250));
            if (cluster.status().getShardsCount() > 0) {
                last = cluster.status();
                if (goal.test(last)) {
                    return;
                }
            }
        }
        throw new Violation(
                Promise.PROGRESS,
                complaint + ": " + last.getProblemsList() + ", with the copies "
                        + last.getShardsList().stream()
                                .map(shard -> shard.getCopies() + " of " + shard.getReplicasList())
                                .distinct()
                                .toList());
    }
}
