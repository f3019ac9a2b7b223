package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static java.util.stream.Collectors.joining;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.env.Platform;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** A cluster at the full load, on machines whose work takes time, which suffers one {@link Mishap} after another. */
final class Drill {
    /**
     * One span of time.
     *
     * @param citySeconds the share of the queries that were stale, summed over time
     * @param messages between nodes, each second
     * @param packets each second, in and out, of the machine that had the most
     */
    record Span(
            String what,
            Waits.Figures waits,
            double citySeconds,
            double cores,
            long messages,
            long packets,
            String busiest) {}

    private static final long SECOND = millis(1_000);
    private static final int MOST_SETTLING_SECONDS = 90;

    /** Real runs warm up for minutes, so that all code that runs at all is compiled. */
    private static final int AGE = 100;

    private final World world;
    private final Cluster cluster;
    private final Faults faults;
    private final Waits waits;
    private final City city;
    private final Set<String> relays = new HashSet<>();
    private final Map<SimNode, Platform.Usage> usage = new HashMap<>();
    private final Map<SimNode, Long> packets = new HashMap<>();
    private final MessageCounts counts = new MessageCounts();
    private long spanStartNanos;

    Drill(long seed, Layout layout, int standsFor) {
        this(seed, layout, standsFor, 1, usualWarmUpSeconds(layout));
    }

    /**
     * Returns once the cluster carries the load, or has had its time to get there.
     *
     * @param density how many times the full load it carries
     * @param warmUpSeconds the queries and a denser fleet start over this time, and run for as long again
     */
    Drill(long seed, Layout layout, int standsFor, int density, int warmUpSeconds) {
        world = new World(seed);
        world.network().delay(millis(1) / 4, millis(3) / 2);
        world.network().tap((from, to, message) -> {
            if (Wire.isRelay(from) && !from.node().equals(to.node())) {
                relays.add(from.node());
            }
            counts.add(from, to, message);
            return message;
        });
        world.network().magnifyRegions(standsFor);
        cluster = new Cluster(world, layout, standsFor);
        faults = new Faults(cluster, event -> {});
        waits = new Waits(world);
        settle();
        city = new City(cluster, standsFor, density, waits);
        for (int second = 0; second < 2 * warmUpSeconds; second++) {
            world.runFor(SECOND);
            city.growTo((second + 1.0) / warmUpSeconds);
            city.addQueries(second < warmUpSeconds ? 1.0 / warmUpSeconds : 0);
        }
        settle();
        world.nodes().forEach(node -> node.age(AGE));
        cluster.prices.chargeForYouth();
    }

    static int usualWarmUpSeconds(Layout layout) {
        return 1 + (int) Math.sqrt(layout.nodes());
    }

    /** How many nodes have each role, and how long a round takes. */
    String roles() {
        awaitStatus();
        ClusterStatus status = cluster.status();
        return "%d gateways, %d ledger nodes, %d regions on %d nodes, rounds of %d ms"
                .formatted(
                        status.getNodesList().stream()
                                .filter(node -> !node.getApi().isEmpty() && !node.getStandby())
                                .count(),
                        status.getShardsList().stream()
                                .flatMap(shard -> shard.getReplicasList().stream())
                                .distinct()
                                .count(),
                        status.getRegionsCount(),
                        status.getRegionsList().stream()
                                .map(RegionStatus::getOwner)
                                .distinct()
                                .count(),
                        Math.round(status.getPaceMicros() / 1e3));
    }

    /** From now on each period is a span, which comes with its messages and its busiest actors. */
    void trace(long periodNanos, BiConsumer<Span, String> reader) {
        counts.take();
        world.after(periodNanos, () -> {
            String busiest = world.nodes().stream()
                    .flatMap(node -> node.actors().stream())
                    .sorted(Comparator.comparingDouble(actor -> -actor.busy()))
                    .limit(5)
                    .map(actor -> "%s/%d %.2f"
                            .formatted(actor.self().node(), actor.self().slot(), actor.busy()))
                    .collect(joining(", "));
            reader.accept(
                    endSpan("%.1f s".formatted(world.nanos() / 1e9)),
                    "    " + counts.take() + "\n    busiest: " + busiest);
            trace(periodNanos, reader);
        });
    }

    /** From now on every machine runs for only this share of the time, in bursts. */
    void throttle(double share) {
        world.nodes().forEach(node -> node.machine().throttle(share));
    }

    Span calm(int seconds) {
        endSpan("");
        world.runFor(seconds * SECOND);
        return endSpan("calm");
    }

    /** Returns the span of the fault and the span from its end until all is well, or none if nobody has its roles. */
    List<Span> suffer(Mishap mishap, int seconds) {
        relays.clear();
        world.runFor(SECOND / 2 + world.random().nextLong(SECOND / 10));
        awaitStatus();
        List<String> victims = mishap.inflict(cluster, role -> role.nodes(cluster.status(), relays));
        if (victims.isEmpty()) {
            return List.of();
        }
        endSpan("");
        List<Span> spans = new ArrayList<>();
        world.runFor(seconds * SECOND);
        awaitStatus();
        spans.add(endSpan(mishap + " " + String.join(" ", victims)));
        faults.mend();
        world.runFor(3 * SECOND);
        boolean settled = settle();
        spans.add(endSpan(
                (settled ? "  well after " : "  unwell after ") + (world.nanos() - spanStartNanos) / SECOND + " s"));
        return spans;
    }

    /** Kills every node, and starts them after two seconds. */
    void restartAll() {
        world.nodes().forEach(SimNode::crash);
        world.runFor(2 * SECOND);
        faults.mend();
    }

    /** Runs so long. Returns whether writes were late by then, or a stale query lacks one that a fresh one would have. */
    boolean isBehindAfter(long nanos) {
        world.runFor(nanos - Freshness.STALE_NANOS);
        long due = waits.newestApplied();
        waits.take();
        world.runFor(Freshness.STALE_NANOS);
        Waits.Figures last = waits.take();
        return last.applied() == 0
                || last.unapplied() > 0
                || millis(last.longestWrite()) > Freshness.STALE_NANOS
                || waits.anyStaleBefore(due);
    }

    boolean isStaleAfter(long nanos) {
        world.runFor(nanos);
        return waits.anyStale();
    }

    /** Runs until the status shows no problem and no query is stale. */
    private boolean settle() {
        for (int second = 0; second < MOST_SETTLING_SECONDS; second++) {
            world.runFor(SECOND);
            awaitStatus();
            if (cluster.isWhole() && cluster.status().getProblemsCount() == 0 && !waits.anyStale()) {
                return true;
            }
        }
        return false;
    }

    private void awaitStatus() {
        for (int tries = 0; tries < 10; tries++) {
            cluster.askStatus();
            if (world.runUntil(() -> cluster.status().getNodesCount() > 0, millis(200))) {
                return;
            }
        }
    }

    private Span endSpan(String what) {
        double seconds = (world.nanos() - spanStartNanos) / 1e9;
        spanStartNanos = world.nanos();
        long cpuMicros = 0;
        long messages = 0;
        Map<String, Long> packetsByNode = new HashMap<>();
        for (SimNode node : world.nodes()) {
            Platform.Usage now = node.up() ? node.usage() : new Platform.Usage(0, 0, 0);
            Platform.Usage before = usage.getOrDefault(node, now);
            usage.put(node, now);
            cpuMicros += Math.max(0, now.cpuMicros() - before.cpuMicros());
            messages += Math.max(0, now.messagesSent() - before.messagesSent());
            packetsByNode.put(node.name(), node.machine().packets() - packets.getOrDefault(node, 0L));
            packets.put(node, node.machine().packets());
        }
        String busiest = cluster.names().stream()
                .max(Comparator.comparing(packetsByNode::get))
                .orElseThrow();
        Waits.Figures figures = waits.take();
        return new Span(
                what,
                figures,
                figures.staleSeconds() / Math.max(1, city.queryCount()),
                cpuMicros / 1e6 / seconds,
                (long) (messages / seconds),
                (long) (packetsByNode.get(busiest) / seconds),
                busiest + rolesOf(busiest));
    }

    private List<Role> rolesOf(String node) {
        return List.of(Role.values()).stream()
                .filter(role -> role.nodes(cluster.status(), relays).contains(node))
                .toList();
    }
}
