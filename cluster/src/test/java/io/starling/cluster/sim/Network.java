package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries messages between nodes: in order for each pair of actors, once at most, and maybe late or never. */
public final class Network {
    /** Sees each message as it is sent, within a node too. The sender may reuse its bytes afterwards. */
    public interface Tap {
        /** Returns the message to deliver in its place, or null to lose it. */
        @Nullable
        Envelope pass(Address from, Address to, Envelope message);
    }

    private record Pair(String from, String to) {}

    private record Message(Connection connection, long bytes, Runnable arrive) {}

    /** One direction between two nodes, or between a node and a client. */
    private final class Link {
        final ArrayDeque<Message> held = new ArrayDeque<>();
        /** By sending and receiving slot. */
        final Map<Integer, Connection> connections = new LinkedHashMap<>();

        final @Nullable Machine sender;
        final @Nullable Machine receiver;
        boolean cut;
        boolean holding;
        long largestBytes = Long.MAX_VALUE;
        long losingUntilNanos;
        long extraNanos;
        long nanosPerByte;
        final Pair pair;

        Link(Pair pair) {
            this.pair = pair;
            sender = world.machineOf(pair.from);
            receiver = world.machineOf(pair.to);
        }
    }

    /** One direction of a TCP connection. */
    public final class Connection {
        private final Link link;

        /** What waits behind a lost packet, which comes first. */
        private final List<Message> behindLoss = new ArrayList<>(0);

        private long lastArrivalNanos;
        private long busyUntilNanos;
        private long brokenUntilNanos;
        private boolean stuck;
        private int underWay;
        private long unreceivedBytes;

        private Connection(Link link) {
            this.link = link;
        }

        /** Loses nothing. What the link does not carry waits until it is healed. */
        public void send(long bytes, Runnable arrive) {
            var message = new Message(this, bytes, arrive);
            unreceivedBytes += bytes;
            stuck |= link.cut || link.holding || bytes > link.largestBytes;
            if (stuck) {
                link.held.add(message);
            } else {
                carry(message);
            }
        }

        public long unreceivedBytes() {
            return unreceivedBytes;
        }

        /** As a node's transport does, which gives up a connection that is stuck, and all that it holds. */
        private void sendOrLose(long bytes, Runnable arrive) {
            long nowNanos = world.nanos();
            if (link.cut || bytes > link.largestBytes) {
                world.node(link.pair.from).onFailedConnection(link.pair.to);
            }
            if (link.cut || nowNanos < link.losingUntilNanos || nowNanos < brokenUntilNanos) {
                return;
            }
            if (bytes > link.largestBytes) {
                brokenUntilNanos = nowNanos + GIVE_UP_NANOS;
            } else if (happens(lossChance)) {
                if (world.random().nextBoolean()) {
                    link.losingUntilNanos = nowNanos + world.random().nextLong(World.millis(20));
                }
            } else if (!link.holding || link.held.size() < MAX_HELD) {
                send(bytes, arrive);
            }
        }

        /** TCP sends a lost packet again when a later one shows the gap, or else after its least timeout. */
        private void carry(Message message) {
            if (happens(packetLossChance)) {
                behindLoss.add(message);
                world.after(RESEND_NANOS, () -> {
                    if (behindLoss.contains(message)) {
                        resend();
                    }
                });
            } else if (behindLoss.isEmpty()) {
                transmit(message, 0);
            } else {
                behindLoss.add(message);
                resend();
            }
        }

        private void resend() {
            behindLoss.forEach(message -> transmit(message, minDelayNanos + maxDelayNanos));
            behindLoss.clear();
        }

        private void transmit(Message message, long extraNanos) {
            // Once the window is full, small messages share packets.
            long packets = message.bytes / PACKET_BYTES + (underWay++ < WINDOW_PACKETS ? 1 : 0);
            Runnable arrive = () -> {
                underWay--;
                unreceivedBytes -= message.bytes;
                message.arrive.run();
            };
            Runnable receive = () -> pass(link.receiver, packets, message.bytes, arrive);
            busyUntilNanos = Math.max(busyUntilNanos, world.nanos()) + message.bytes * link.nanosPerByte;
            long waitNanos = extraNanos + busyUntilNanos - world.nanos();
            pass(link.sender, packets, message.bytes, () -> travel(waitNanos, receive));
        }

        private void pass(@Nullable Machine machine, long packets, long bytes, Runnable then) {
            if (world.costs == null || machine == null || link.sender == link.receiver) {
                then.run();
            } else {
                machine.transfer(world.costs, packets, bytes, then);
            }
        }

        private void travel(long extraNanos, Runnable then) {
            long delayNanos = extraNanos + link.extraNanos + world.random().nextLong(minDelayNanos, maxDelayNanos + 1);
            if (happens(stallChance)) {
                delayNanos += world.random().nextLong(maxStallNanos + 1);
            }
            lastArrivalNanos = Math.max(lastArrivalNanos, world.nanos() + delayNanos);
            world.after(lastArrivalNanos - world.nanos(), then);
        }
    }

    private static final int MAX_HELD = 2_000;
    private static final int PACKET_BYTES = 60_000;
    private static final int WINDOW_PACKETS = 10;
    private static final long RESEND_NANOS = World.millis(200);
    private static final long GIVE_UP_NANOS = World.millis(1_500);

    private final World world;
    private final Map<Pair, Link> links = new LinkedHashMap<>();
    private Tap tap = (from, to, message) -> message;
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 300_000;
    private double lossChance;
    private double packetLossChance;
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

    /** Adds to the delay of one direction of one link. */
    public void lengthen(String from, String to, long nanos) {
        link(from, to).extraNanos = nanos;
    }

    /** Limits the rate of each connection in one direction of one link. */
    public void narrow(String from, String to, int megabitsPerSecond) {
        link(from, to).nanosPerByte = 8_000 / megabitsPerSecond;
    }

    /** With this chance a message is lost, and sometimes with it all that its link carries for up to 20 ms. */
    public void loss(double chance) {
        lossChance = chance;
    }

    /** With this chance a message's last packet is lost, which stalls its connection for up to 200 ms. */
    public void packetLoss(double chance) {
        packetLossChance = chance;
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

    /** Until {@link #heal}, a larger message gets stuck. Between nodes, its connection starts anew 1.5 s later. */
    public void dropLarge(String from, String to, long largestBytes) {
        link(from, to).largestBytes = largestBytes;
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

    /** Mends every link. Delay, loss and stalls stay. */
    public void heal() {
        for (Link link : links.values()) {
            link.cut = false;
            link.holding = false;
            link.largestBytes = Long.MAX_VALUE;
            while (!link.held.isEmpty()) {
                Message message = link.held.remove();
                message.connection.stuck = false;
                message.connection.carry(message);
            }
        }
    }

    /** A connection to or from a client, which has a name like a node but no machine. */
    public Connection connect(String from, String to) {
        return new Connection(link(from, to));
    }

    void send(SimEnv sender, Address to, Envelope sent) {
        Address from = sender.self();
        Envelope message = tap.pass(from, to, sent);
        if (message == null) {
            return;
        }
        Costs.Price price = world.costs == null
                ? new Costs.Price(Costs.Work.NONE, Costs.Work.NONE, message.getSerializedSize())
                : world.costs.of(from, to, message);
        sender.spend(price.sender());
        byte[] encoded = message.toByteArray();
        Runnable arrive = () -> world.node(to.node()).deliver(from, to.slot(), encoded, price.receiver());
        if (from.node().equals(to.node())) {
            world.afterWork(arrive);
        } else {
            Link link = link(from.node(), to.node());
            Connection connection =
                    link.connections.computeIfAbsent(from.slot() << 8 | to.slot(), unused -> new Connection(link));
            world.afterWork(() -> connection.sendOrLose(price.bytes(), arrive));
        }
    }

    private boolean happens(double chance) {
        return chance > 0 && world.random().nextDouble() < chance;
    }

    private Link link(String from, String to) {
        return links.computeIfAbsent(new Pair(from, to), Link::new);
    }
}
