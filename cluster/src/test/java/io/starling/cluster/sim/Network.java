package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries messages between nodes: in order for each pair of actors, once at most, and maybe late or never. */
public final class Network {
    /** Sees each message as it is sent, within a node too. */
    public interface Tap {
        /** Returns the message to deliver in its place, or null to lose it. */
        @Nullable
        Envelope pass(Address from, Address to, Envelope message);
    }

    private record Pair(String from, String to) {}

    private record Packet(Address from, Address to, Envelope message) {}

    /** One direction between two nodes. */
    private static final class Link {
        final ArrayDeque<Packet> held = new ArrayDeque<>();
        /** By sending and receiving slot. */
        final Map<Integer, long[]> lastArrivalNanos = new LinkedHashMap<>();

        boolean cut;
        boolean holding;
        long losingUntilNanos;
    }

    private static final int MAX_HELD = 2_000;

    private final World world;
    private final Map<Pair, Link> links = new LinkedHashMap<>();
    private Tap tap = (from, to, message) -> message;
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 300_000;
    private double lossChance;
    private double stallChance;
    private long maxStallNanos;

    Network(World world) {
        this.world = world;
    }

    public void tap(Tap tap) {
        this.tap = tap;
    }

    public void delay(long minNanos, long maxNanos) {
        minDelayNanos = minNanos;
        maxDelayNanos = maxNanos;
    }

    /** With this chance a message is lost, and sometimes with it all that its link carries for up to 20 ms. */
    public void loss(double chance) {
        lossChance = chance;
    }

    /** With this chance a message, and so each one behind it, is up to this much later. */
    public void stalls(double chance, long maxNanos) {
        stallChance = chance;
        maxStallNanos = maxNanos;
    }

    /** Loses what one node sends to the other, until {@link #heal}. */
    public void cut(String from, String to) {
        link(from, to).cut = true;
    }

    /** Keeps what one node sends to the other and delivers it at {@link #heal}, as a connection that survives does. */
    public void hold(String from, String to) {
        link(from, to).holding = true;
    }

    /** Cuts both ways between these nodes and all others that exist now. */
    public void isolate(Collection<String> side) {
        for (SimNode other : world.nodes()) {
            if (!side.contains(other.name())) {
                for (String inside : side) {
                    cut(inside, other.name());
                    cut(other.name(), inside);
                }
            }
        }
    }

    /** Ends every cut and hold. Delay, loss and stalls stay. */
    public void heal() {
        for (Link link : links.values()) {
            link.cut = false;
            link.holding = false;
            while (!link.held.isEmpty()) {
                carry(link, link.held.remove());
            }
        }
    }

    void send(Address from, Address to, Envelope sent) {
        Envelope message = tap.pass(from, to, sent);
        if (message == null) {
            return;
        }
        if (from.node().equals(to.node())) {
            world.node(to.node()).deliver(from, to.slot(), message);
            return;
        }
        Link link = link(from.node(), to.node());
        if (link.cut || world.nanos() < link.losingUntilNanos) {
            return;
        }
        if (lossChance > 0 && world.random().nextDouble() < lossChance) {
            if (world.random().nextBoolean()) {
                link.losingUntilNanos = world.nanos() + world.random().nextLong(World.millis(20));
            }
            return;
        }
        var packet = new Packet(from, to, message);
        if (!link.holding) {
            carry(link, packet);
        } else if (link.held.size() < MAX_HELD) {
            link.held.add(packet);
        }
    }

    private void carry(Link link, Packet packet) {
        long delayNanos = world.random().nextLong(minDelayNanos, maxDelayNanos + 1);
        if (stallChance > 0 && world.random().nextDouble() < stallChance) {
            delayNanos += world.random().nextLong(maxStallNanos + 1);
        }
        long[] last = link.lastArrivalNanos.computeIfAbsent(
                packet.from.slot() << 8 | packet.to.slot(), unused -> new long[1]);
        last[0] = Math.max(last[0], world.nanos() + delayNanos);
        SimNode receiver = world.node(packet.to.node());
        world.after(last[0] - world.nanos(), () -> receiver.deliver(packet.from, packet.to.slot(), packet.message));
    }

    private Link link(String from, String to) {
        return links.computeIfAbsent(new Pair(from, to), unused -> new Link());
    }
}
