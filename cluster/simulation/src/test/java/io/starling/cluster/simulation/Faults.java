package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;

import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.NodeStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Harms a cluster, and does what its operator would. Faults overlap freely, within the promises' one assumption: a
 * second disk goes bad only after the cluster has said that it is whole again.
 */
final class Faults {
    private final World world;
    private final Cluster cluster;
    private final SplittableRandom random;
    private final Consumer<String> log;
    private final Map<String, Runnable> rollBacks = new HashMap<>();
    private final List<String> drained = new ArrayList<>();
    private @Nullable String corrupted;
    private @Nullable String wildClock;
    private boolean diskMayGoBad;
    private boolean spoiled;

    Faults(Cluster cluster, Consumer<String> log) {
        this.world = cluster.world;
        this.cluster = cluster;
        this.random = world.random().split();
        this.log = log;
        world.expectStops(this::isExpected);
    }

    private boolean isExpected(World.Stop stop) {
        log.accept(stop.node() + " stops: " + stop.cause());
        for (Throwable cause = stop.cause(); cause != null; cause = cause.getCause()) {
            String message = String.valueOf(cause.getMessage());
            if (message.contains(SimDisk.FULL)) {
                return true;
            } else if (stop.node().equals(corrupted) && message.matches("(?s).*(corrupt|damaged).*")) {
                world.node(stop.node()).wipe();
                return true;
            }
        }
        return false;
    }

    /** The cluster is whole. Copies the disks, for a later roll-back. */
    void onWhole() {
        spoiled = false;
        diskMayGoBad = cluster.names().size() >= 3;
        for (SimNode node : world.nodes()) {
            if (!rollBacks.containsKey(node.name()) || random.nextBoolean()) {
                rollBacks.put(node.name(), backUp(node));
            }
        }
    }

    /** The disk of a cluster of one says that no other node exists. Only its seeds can tell it better. */
    private Runnable backUp(SimNode node) {
        Runnable rollBack = node.backUp();
        if (cluster.names().size() > 1) {
            return rollBack;
        }
        return () -> {
            rollBack.run();
            cluster.giveSeeds(node.name(), cluster.names().subList(0, 3));
        };
    }

    boolean spoiledADisk() {
        return spoiled;
    }

    /** Cuts a minority off a whole cluster, one way or both. */
    void cutOffMinority(String victim) {
        // Drained nodes count towards no majority.
        int counted = cluster.names().size() - drained.size();
        List<String> side = new ArrayList<>(List.of(victim));
        // Taking the voters first strands a Raft majority among a minority of the nodes.
        cluster.status().getNodesList().stream()
                .filter(node -> node.getVoter() && !node.getName().equals(victim))
                .map(NodeStatus::getName)
                .limit(random.nextInt((counted + 1) / 2 - 1))
                .forEach(side::add);
        int ways = random.nextInt(4);
        log.accept("cut off " + side + (ways == 0 ? ", inbound" : ways == 1 ? ", outbound" : ""));
        for (String inside : side) {
            cluster.cutOffNanos.put(inside, world.nanos());
            for (String outside : cluster.names()) {
                if (!side.contains(outside) && ways != 0) {
                    world.network().cut(inside, outside);
                }
                if (!side.contains(outside) && ways != 1) {
                    world.network().cut(outside, inside);
                }
            }
        }
    }

    void strike(String victim) {
        SimNode node = world.node(victim);
        String other = anyNode();
        switch (random.nextInt(30)) {
            case 0, 1 -> harm("crash " + victim, node::crash);
            case 2 -> cutPower(victim);
            case 3 -> harm("power cut everywhere", this::cutAllPower);
            case 4 -> failDuringSync(node);
            case 5, 6 -> harm("pause " + victim, () -> pause(node));
            case 7 ->
                harm("isolate " + victim + " " + other, () -> world.network().isolate(List.of(victim, other)));
            case 8 ->
                harm("cut " + victim + " to " + other, () -> world.network().cut(victim, other));
            case 9 ->
                harm(
                        "hold what " + victim + " sends",
                        () -> cluster.names().forEach(to -> world.network().hold(victim, to)));
            case 10 -> harm("lossy network", () -> world.network().loss(random.nextDouble(0.05)));
            case 11 -> harm("stalling network", () -> world.network().stalls(0.01, millis(random.nextInt(20, 600))));
            case 12 -> jumpClock(node);
            case 13 -> harm("slow disk " + victim, () -> node.laneDelay(0, millis(random.nextInt(20, 1_500))));
            case 14 -> harm("full disk " + victim, () -> node.diskFull(true));
            case 15 -> harm("restart " + victim, () -> restart(node));
            case 16 -> reshape(victim);
            case 17, 18, 19 -> stallOneActor(node);
            case 20 ->
                harm(
                        "rest " + victim,
                        () -> cluster.drain(
                                DrainRequest.newBuilder().setNode(victim).setBrief(true)));
            case 21 -> harm("stop " + victim + " cleanly", () -> stopCleanly(node));
            case 22 -> dropLarge(victim, other);
            case 23 -> harm("packet loss", () -> world.network().packetLoss(random.nextDouble(0.03)));
            case 24 -> harm("throttle " + victim, () -> node.machine().throttle(0.1));
            case 25 ->
                harm("cut " + victim + " to the clients", () -> world.network().cut(victim, Cluster.CLIENTS));
            case 26 ->
                harm("cut the clients to " + victim, () -> world.network().cut(Cluster.CLIENTS, victim));
            default -> spoilDisk(node);
        }
    }

    void strikeSparingDisks(String victim) {
        diskMayGoBad = false;
        strike(victim);
    }

    private void dropLarge(String from, String to) {
        int bytes = random.nextInt(40, 400);
        harm(
                "drop over " + bytes + " bytes from " + from + " to " + to,
                () -> world.network().dropLarge(from, to, bytes));
    }

    private void cutPower(String victim) {
        cluster.onMachineOf(victim).forEach(name -> harm("power cut " + name, world.node(name)::powerLoss));
    }

    void lose(String victim) {
        SimNode node = world.node(victim);
        switch (random.nextInt(3)) {
            case 0 -> harm("lose " + victim + " to a power cut", node::powerLoss);
            case 1 -> harm("lose " + victim + " to a pause", () -> pause(node));
            default -> harm("lose " + victim + " to a partition", () -> cluster.cutOff(List.of(victim)));
        }
    }

    /** Region hosts fall behind and call themselves saturated, so that cuts slow down and gateways shed writes. */
    void swampHosts() {
        for (SimNode node : world.nodes()) {
            node.busy(slot -> new Address(node.name(), slot).isHost() ? 1 : SimNode.USUAL_BUSY);
            node.stall(Address.FIRST_HOST + random.nextInt(2), millis(random.nextInt(200, 700)));
        }
    }

    /** Joins a node or drains one. */
    void reshape(String victim) {
        int size = cluster.names().size();
        if (mayDrain(victim) && random.nextBoolean()) {
            drain(victim);
        } else if (cluster.large || size < Cluster.MOST_WHEN_SMALL) {
            log.accept("join " + cluster.join());
        }
    }

    /** Drains a node, or else grows the cluster enough that votes and copies move. */
    void replace(String victim) {
        if (mayDrain(victim)) {
            drain(victim);
        } else {
            while (cluster.names().size() < Math.min(Cluster.MOST_WHEN_SMALL, 5 + drained.size())) {
                log.accept("join " + cluster.join());
            }
        }
    }

    private boolean mayDrain(String victim) {
        return cluster.names().size() > 3 + drained.size() && !drained.contains(victim);
    }

    private void drain(String victim) {
        drained.add(victim);
        harm("drain " + victim, () -> cluster.drain(DrainRequest.newBuilder().setNode(victim)));
    }

    private void spoilDisk(SimNode node) {
        if (!diskMayGoBad || spoiled) {
            harm("crash " + node.name(), node::crash);
            return;
        }
        spoiled = true;
        Runnable rollBack = rollBacks.get(node.name());
        int kind = random.nextInt(3);
        if (kind == 0 && rollBack != null) {
            harm("roll back " + node.name(), rollBack);
        } else if (kind == 1) {
            corrupted = node.name();
            harm("corrupt " + node.name(), node::corrupt);
        } else {
            harm("wipe " + node.name(), node::wipe);
        }
        if (random.nextInt(4) == 0) {
            harm("power cut everywhere", this::cutAllPower);
        } else if (random.nextBoolean()) {
            harm("restart " + node.name(), () -> restart(node));
        }
    }

    /**
     * Snapshot time follows the voters' median clock, and a mark's key lasts ten minutes of it. So one clock of three or
     * more may be wrong by hours, and the others by less than those minutes.
     */
    private void jumpClock(SimNode node) {
        if (wildClock == null && cluster.names().size() >= 3) {
            wildClock = node.name();
        }
        long mostSeconds = node.name().equals(wildClock) ? 10_000 : 60;
        long seconds = random.nextLong(-mostSeconds, mostSeconds);
        harm("move the clock of " + node.name() + " by " + seconds + " s", () -> node.jumpClock(seconds * 1_000_000));
    }

    private void stallOneActor(SimNode node) {
        int slot = random.nextInt(Address.FIRST_HOST + 2);
        int millis = random.nextInt(random.nextBoolean() ? 100 : 1_500);
        harm(
                "stall actor " + slot + " of " + node.name() + " for " + millis + " ms",
                () -> node.stall(slot, millis(millis)));
    }

    /** Takes a node away for longer than the cluster waits, so that its copies and its vote go to others. */
    void takeAway(String victim) {
        harm(
                "take away " + victim,
                random.nextBoolean() ? world.node(victim)::powerLoss : () -> pause(world.node(victim)));
    }

    /** The same for all nodes of its machine, or of its zone. */
    void takeAwayPlaceOf(String victim) {
        boolean zone = !cluster.zoneOf(victim).isEmpty() && random.nextBoolean();
        (zone ? cluster.inZoneOf(victim) : cluster.onMachineOf(victim)).forEach(this::takeAway);
    }

    private void failDuringSync(SimNode node) {
        boolean everywhere = random.nextInt(3) == 0;
        node.disk(random.nextInt(3) == 0 ? Address.SEQUENCER : Address.LEDGER)
                .failPowerAtSync(
                        random.nextInt(1, 10),
                        () -> harm(
                                "power cut in a sync of " + node.name() + (everywhere ? ", everywhere" : ""),
                                everywhere ? this::cutAllPower : node::powerLoss));
    }

    void cutAllPower() {
        world.nodes().forEach(SimNode::powerLoss);
    }

    private static void pause(SimNode node) {
        if (node.up()) {
            node.pause();
        }
    }

    /** As on SIGTERM, except that the node may not wait until its work has been handed over. */
    private void stopCleanly(SimNode node) {
        DrainRequest.Builder request =
                DrainRequest.newBuilder().setNode(node.name()).setBrief(true);
        cluster.drainAt(node.name(), request.build());
        world.runFor(random.nextLong(millis(600)));
        world.runFor(random.nextLong(millis(100)));
        node.crash();
    }

    private void restart(SimNode node) {
        node.crash();
        cluster.start(node.name());
    }

    /** Ends every fault, and starts the nodes that are down. */
    void mend() {
        cluster.status().getNodesList().stream()
                .filter(NodeStatus::getDraining)
                .filter(node -> !drained.contains(node.getName())
                        || (node.getStopping() && !cluster.acceptedDrains.contains(node.getName())))
                .forEach(node -> cluster.drain(
                        DrainRequest.newBuilder().setNode(node.getName()).setUndo(true)));
        cluster.cutOffNanos.clear();
        world.network().heal();
        world.network().loss(0);
        world.network().packetLoss(0);
        world.network().stalls(0, 0);
        for (SimNode node : world.nodes()) {
            node.resume();
            node.machine().throttle(1);
            node.diskFull(false);
            node.busy(slot -> SimNode.USUAL_BUSY);
            node.laneDelay(millis(1) / 10, millis(2));
            node.disk(Address.SEQUENCER).failPowerAtSync(0, () -> {});
            node.disk(Address.LEDGER).failPowerAtSync(0, () -> {});
            if (!node.up()) {
                cluster.start(node.name());
            }
        }
    }

    String anyNode() {
        List<String> names = cluster.names();
        return names.get(random.nextInt(names.size()));
    }

    private void harm(String what, Runnable how) {
        log.accept(what);
        how.run();
    }
}
