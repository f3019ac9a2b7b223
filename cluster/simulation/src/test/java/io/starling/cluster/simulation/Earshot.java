package io.starling.cluster.simulation;

import io.starling.api.v1.NodeStatus;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Cluster.Gateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Who could tell the cluster of a write, going by the faults alone. A node or a sender that cannot is like an idle one that has
 * died. Each gets half of the promised 500 ms to make itself heard.
 */
final class Earshot {
    private static final long TELLING_NANOS = History.FRESH_NANOS / 2;
    private static final long LOOK_NANOS = World.millis(10);

    /**
     * What a gateway or the Java client can know.
     *
     * @param throughNanos all that the cluster had heard by then
     * @param ofLibrary whether that includes the calls of the Java client
     */
    record Knowledge(long throughNanos, boolean ofLibrary) {
        static final Knowledge ALL = new Knowledge(Long.MAX_VALUE, true);
    }

    private record Untold(Gateway gateway, long gotNanos, LongConsumer onDue) {}

    private final Cluster cluster;
    private final World world;
    private final List<Untold> untold = new ArrayList<>();
    private final Set<String> drained = new HashSet<>();

    /** Since when each gateway has been heard without a break, and the Java client through it. */
    private final Map<Gateway, Long> heardNanos = new HashMap<>();

    private final Map<Gateway, Long> libraryHeardNanos = new HashMap<>();

    /** Since when each node and the clients have heard the cluster without a break, and when they last had for long enough. */
    private final Map<String, Long> hearingNanos = new HashMap<>();

    private final Map<String, Long> informedNanos = new HashMap<>();

    /** Since when each gateway's process has heard the cluster without a break. */
    private final Map<Gateway, Long> inTouchNanos = new HashMap<>();

    /** The last through which the Java client could hear the cluster. */
    private List<Gateway> informers = List.of();

    Earshot(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        world.after(0, this::look);
    }

    /**
     * The gateway has just got a write. Runs the task in 500 ms, or else as soon as the cluster can know of that. It gets the
     * {@link Knowledge#throughNanos} that takes, which is 0 if no cut can have passed the write.
     */
    void whenDue(Gateway gateway, LongConsumer task) {
        untold.add(new Untold(gateway, world.nanos(), task));
        world.after(History.FRESH_NANOS, this::runDue);
    }

    Knowledge knowledgeAt(String place) {
        long throughNanos = informedNanos.getOrDefault(place, 0L);
        return new Knowledge(
                hasHadTime(hearingNanos.getOrDefault(place, world.nanos())) ? Long.MAX_VALUE : throughNanos,
                place.equals(Cluster.CLIENTS)
                        || libraryHeardNanos.values().stream()
                                .anyMatch(nanos -> throughNanos - nanos >= TELLING_NANOS));
    }

    private boolean hasHadTime(long sinceNanos) {
        return world.nanos() - sinceNanos >= TELLING_NANOS;
    }

    private void look() {
        cluster.status().getNodesList().forEach(this::followDrain);
        List<Gateway> heard = cluster.gateways().stream()
                .filter(gateway -> reachesMost(gateway.machine.name(), world.network()::carries))
                .toList();
        keepOnly(heardNanos, heard);
        keepOnly(
                libraryHeardNanos,
                heard.stream().filter(this::isReachedByLibrary).toList());
        List<Gateway> inTouch = cluster.gateways().stream()
                .filter(gateway -> reachesMost(
                        gateway.machine.name(), (to, from) -> world.network().carries(from, to)))
                .toList();
        keepOnly(inTouchNanos, inTouch);
        List<String> hearing = inTouch.stream()
                .map(gateway -> gateway.machine.name())
                .collect(Collectors.toCollection(ArrayList::new));
        List<Gateway> informing = inTouch.stream().filter(this::informsLibrary).toList();
        if (!informing.isEmpty()) {
            informers = informing;
            hearing.add(Cluster.CLIENTS);
        }
        keepOnly(hearingNanos, hearing);
        hearing.stream()
                .filter(place -> hasHadTime(hearingNanos.get(place)))
                .forEach(place -> informedNanos.put(place, world.nanos()));
        runDue();
        world.after(LOOK_NANOS, this::look);
    }

    private void followDrain(NodeStatus node) {
        if (!node.getDraining()) {
            drained.remove(node.getName());
        } else if (node.getDrained() && !node.getStopping() && cluster.acceptedDrains.contains(node.getName())) {
            drained.add(node.getName());
        }
    }

    private <T> void keepOnly(Map<T, Long> sinceNanos, List<T> present) {
        sinceNanos.keySet().retainAll(present);
        present.forEach(each -> sinceNanos.putIfAbsent(each, world.nanos()));
    }

    private void runDue() {
        untold.removeIf(each -> {
            long sinceNanos = heardNanos.getOrDefault(each.gateway, world.nanos());
            boolean isDue = world.nanos() - each.gotNanos >= History.FRESH_NANOS && hasHadTime(sinceNanos);
            if (isDue) {
                each.onDue.accept(each.gotNanos - sinceNanos >= TELLING_NANOS ? 0 : world.nanos());
            }
            return isDue || !each.gateway.alive();
        });
    }

    private boolean isReachedByLibrary(Gateway gateway) {
        String node = gateway.machine.name();
        return cluster.knownToClients.contains(node) && world.network().carries(Cluster.CLIENTS, node);
    }

    /** The client can turn to another process only once that has had its own time to hear the cluster. */
    private boolean informsLibrary(Gateway gateway) {
        String node = gateway.machine.name();
        return cluster.knownToClients.contains(node)
                && world.network().carries(node, Cluster.CLIENTS)
                && (informers.contains(gateway) || hasHadTime(inTouchNanos.get(gateway)));
    }

    /** Any node may pass a message on. As in the cluster, a drained one counts only where it is reached, and an outsider never. */
    private boolean reachesMost(String node, BiPredicate<String, String> leadsTo) {
        List<String> all = cluster.names();
        List<String> reached = new ArrayList<>(runs(node) ? List.of(node) : List.of());
        for (int i = 0; i < reached.size() && reached.size() < all.size(); i++) {
            for (String next : all) {
                if (!reached.contains(next) && runs(next) && leadsTo.test(reached.get(i), next)) {
                    reached.add(next);
                }
            }
        }
        List<String> counted = all.stream()
                .filter(name -> name.equals(node) || !cluster.isOutsider(name))
                .toList();
        reached.retainAll(counted);
        List<String> others = counted.stream()
                .filter(name -> !reached.contains(name) && !drained.contains(name))
                .toList();
        // Then they are the cluster, however many drained nodes this side has.
        boolean othersAreMost = 2 * others.stream().filter(this::runs).count() > counted.size() - drained.size();
        return reached.size() > others.size() && !othersAreMost;
    }

    private boolean runs(String name) {
        SimNode node = world.node(name);
        return node.up() && !node.paused();
    }
}
