package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Machines and a network on one event queue. The same seed and the same calls give the same run.
 *
 * <pre>{@code
 * var world = new World(seed);
 * Ledger ledger = world.node("a").boot().spawn(Address.LEDGER, Ledger::new);
 * world.runFor(World.millis(500));
 * world.node("a").powerLoss();
 * }</pre>
 *
 * An exception from an actor stops its node and, unless the test expects it, fails the run.
 */
public final class World {
    /** Gets each file that a node is about to delete or write over. */
    public BiConsumer<SimNode, String> beforeRemoval = (node, file) -> {};

    /** The files that are renamed only to be written over, which counts as their removal. */
    public Predicate<String> isRenamedForReuse = file -> false;

    /** Runs each turn of an actor, in a world without costs. A test may measure it. */
    public BiConsumer<Address, Runnable> aroundTurn = (actor, turn) -> turn.run();

    public final Counters meters = new Counters();

    /** An exception that stopped a node. */
    public record Stop(String node, long atNanos, Throwable cause) {}

    private record Event(long atNanos, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos != other.atNanos ? Long.compare(atNanos, other.atNanos) : Long.compare(order, other.order);
        }
    }

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, SimNode> nodes = new LinkedHashMap<>();
    private final Network network = new Network(this);
    private final List<Stop> stops = new ArrayList<>();
    private Predicate<Stop> expected = stop -> false;
    private volatile long nowNanos;
    private long scheduled;
    private long fingerprint;

    /** Null while steps take no time. */
    @Nullable
    Costs costs;

    /** The thread whose task runs now, in a world with costs. */
    @Nullable
    SimThread running;

    public World(long seed) {
        SimLog.follow(this::nanos);
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    public static long millis(long millis) {
        return millis * 1_000_000;
    }

    /** True time since the world began. No node can read it. */
    public long nanos() {
        return nowNanos;
    }

    public SplittableRandom random() {
        return random;
    }

    public Network network() {
        return network;
    }

    /** Makes steps take time. Call it before any node boots. */
    public void charge(Costs costs) {
        this.costs = costs;
    }

    /** Runs the effect of a thread's task once that thread has done its work so far, which without costs is now. */
    public void afterWork(Runnable effect) {
        if (running == null) {
            effect.run();
        } else {
            running.afterWork(effect);
        }
    }

    /** Returns the node with this name, which is made, switched off and with an empty disk, if it is new. */
    public SimNode node(String name) {
        return nodes.computeIfAbsent(name, unused -> new SimNode(this, name));
    }

    public Collection<SimNode> nodes() {
        return nodes.values();
    }

    /** Runs a task of the test's own, outside every node. */
    public void after(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduled++, task));
    }

    public void runFor(long nanos) {
        runUntil(() -> false, nanos);
    }

    /** Runs until the condition holds, which is tested after each event, and returns false if time ran out first. */
    public boolean runUntil(BooleanSupplier condition, long limitNanos) {
        long endNanos = nowNanos + limitNanos;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.atNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            events.remove();
            nowNanos = event.atNanos;
            mix(event.atNanos + event.order);
            event.task.run();
        }
        return true;
    }

    /** Names the exceptions that may stop a node without failing the run, such as those of a full disk. */
    public void expectStops(Predicate<Stop> expected) {
        this.expected = expected;
    }

    public List<Stop> stops() {
        return stops;
    }

    /** A digest of every event so far, which two runs of one seed must share. */
    public long fingerprint() {
        return fingerprint;
    }

    /** Adds something that the test saw to the fingerprint. */
    public void mix(long value) {
        fingerprint = (fingerprint ^ value) * 0x9E3779B97F4A7C15L + 1;
    }

    /** Null for a name that is no node's. */
    @Nullable
    Machine machineOf(String name) {
        SimNode node = nodes.get(name);
        return node == null ? null : node.machine();
    }

    void stopped(String node, Throwable cause) {
        var stop = new Stop(node, nowNanos, cause);
        stops.add(stop);
        if (!expected.test(stop)) {
            throw new AssertionError(
                    "Seed " + seed + ": node " + node + " stopped at " + nowNanos / 1_000_000 + " ms: " + cause, cause);
        }
    }
}
