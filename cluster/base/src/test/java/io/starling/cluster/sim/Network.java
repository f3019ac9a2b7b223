package io.starling.cluster.sim;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.Kinds;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
        long toQueriesNanos = -1;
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
        private boolean toQueries;
        private long unreceivedBytes;
        private final Segments segments;
        /** What runs when the newest message has arrived, or null if it has. */
        private @Nullable List<Runnable> followers;

        private Connection(Link link) {
            this.link = link;
            segments = new Segments(pipe(outward, link.pair.from), pipe(inward, link.pair.to));
        }

        /** Loses nothing. What the link does not carry waits until it is healed. */
        @SuppressWarnings("ReferenceEquality") // Each message has a list of its own.
        public void send(long bytes, Runnable arrive) {
            List<Runnable> own = new ArrayList<>(0);
            followers = own;
            var message = new Message(this, bytes, () -> {
                followers = followers == own ? null : followers;
                arrive.run();
                own.forEach(Runnable::run);
            });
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

        /**
         * Runs the task once all that was sent so far has arrived. A link that has no capacity set carries any amount
         * however late it is, so there it is enough that nothing is stuck.
         */
        void afterAll(Runnable task) {
            if (followers == null || !(stuck || isFinite())) {
                world.after(isFinite() ? minDelayNanos : 0, task);
            } else {
                followers.add(task);
            }
        }

        /** Takes a few bytes back to the sender. They queue like any others, but no fault hits them. */
        void answer(Runnable arrive) {
            long delayNanos = isFinite() ? minDelayNanos + link(link.pair.to, link.pair.from).extraNanos : 0;
            pipe(outward, link.pair.to)
                    .pass(
                            ANSWER_BYTES,
                            () -> pipe(inward, link.pair.from)
                                    .pass(ANSWER_BYTES, () -> world.after(delayNanos, arrive)));
        }

        private boolean isFinite() {
            return link.nanosPerByte > 0 || segments.isFinite();
        }

        /** Whether a sender would hear nothing, not even that the connection has broken. */
        boolean isSilent() {
            return link.cut || world.nanos() < brokenUntilNanos;
        }

        /** A node's transport gives up a connection that is stuck, and all that it holds. */
        boolean loses(long bytes) {
            long nowNanos = world.nanos();
            if (link.cut || bytes > link.largestBytes) {
                world.node(link.pair.from).onFailedConnection(link.pair.to);
            }
            if (link.cut || nowNanos < link.losingUntilNanos || nowNanos < brokenUntilNanos) {
                return true;
            } else if (bytes > link.largestBytes) {
                brokenUntilNanos = nowNanos + GIVE_UP_NANOS;
                return true;
            } else if (happens(lossChance)) {
                if (world.random().nextBoolean()) {
                    link.losingUntilNanos = nowNanos + world.random().nextLong(World.millis(20));
                }
                return true;
            }
            return link.holding && link.held.size() >= MAX_HELD;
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
            boolean alone = underWay++ < WINDOW_PACKETS;
            if (toQueries) {
                // A node's actors for queries share one socket, so what one turn has for them leaves in one write.
                alone &= link.toQueriesNanos != world.nanos();
                link.toQueriesNanos = world.nanos();
            }
            long packets = message.bytes / PACKET_BYTES + (alone ? 1 : 0);
            Runnable arrive = () -> {
                underWay--;
                unreceivedBytes -= message.bytes;
                message.arrive.run();
            };
            Runnable receive = () -> pass(link.receiver, packets, message.bytes, arrive);
            busyUntilNanos = Math.max(busyUntilNanos, world.nanos()) + message.bytes * link.nanosPerByte;
            long waitNanos = extraNanos + busyUntilNanos - world.nanos();
            pass(
                    link.sender,
                    packets,
                    message.bytes,
                    () -> segments.send(message.bytes, () -> travel(waitNanos, receive)));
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
    private static final int ANSWER_BYTES = 16;
    static final long GIVE_UP_NANOS = World.millis(1_500);

    private final World world;
    private final Map<Pair, Link> links = new LinkedHashMap<>();
    private final Map<String, Pipe> outward = new HashMap<>();
    private final Map<String, Pipe> inward = new HashMap<>();
    private final Map<Traffic, Map<String, Long>> sentBytes = new EnumMap<>(Traffic.class);
    int givenUp;
    private Tap tap = (from, to, message) -> message;
    private Tap magnifier = tap;
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 300_000;
    private double lossChance;
    private double packetLossChance;
    private double stallChance;
    private long maxStallNanos;

    Network(World world) {
        this.world = world;
    }

    /** Has the hosts report so many times the objects and queries that they have, so that a small load is worth many. */
    public void magnifyRegions(int times) {
        magnifier = new Magnifier(times);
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

    /** Limits what a node sends in all, and what it receives. That includes its clients' traffic. */
    public void capacity(String node, double megabitsPerSecond) {
        pipe(outward, node).capacity(megabitsPerSecond);
        pipe(inward, node).capacity(megabitsPerSecond);
    }

    public long bytesFrom(String node) {
        return pipe(outward, node).bytes;
    }

    public long bytesTo(String node) {
        return pipe(inward, node).bytes;
    }

    /** What actors have sent to other nodes so far, by kind. */
    public Map<String, Long> bytes(Traffic traffic) {
        return new TreeMap<>(sentBytes.getOrDefault(traffic, Map.of()));
    }

    /** How many messages were lost because their senders did not heed a backlog. */
    public int givenUp() {
        return givenUp;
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

    public boolean carries(String from, String to) {
        return !link(from, to).cut && !link(from, to).holding;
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

    void send(SimEnv sender, Address to, Envelope sent, Traffic traffic) {
        Flow flow = sender.flows.to(to, traffic);
        Address from = sender.self();
        Envelope message = tap.pass(from, to, magnifier.pass(from, to, sent));
        if (message == null) {
            linkOf(sender, to).lose(flow, 0);
            return;
        }
        Costs.Price price = world.costs == null
                ? new Costs.Price(Costs.Work.NONE, Costs.Work.NONE, message.getSerializedSize())
                : world.costs.of(from, to, message);
        sender.spend(price.sender());
        byte[] encoded = message.toByteArray();
        int bytes = Math.toIntExact(price.bytes());
        flow.onQueued(bytes);
        if (from.node().equals(to.node())) {
            world.afterWork(() -> sender.node.deliver(from, to.slot(), encoded, price, () -> flow.onGone(bytes)));
        } else {
            sentBytes
                    .computeIfAbsent(traffic, unused -> new HashMap<>())
                    .merge(Kinds.of(message), price.bytes(), Long::sum);
            Runnable arrive = () -> world.node(to.node()).deliver(from, to.slot(), encoded, price, () -> {});
            world.afterWork(() -> linkOf(sender, to).send(flow, bytes, arrive));
        }
    }

    private SimLink linkOf(SimEnv sender, Address to) {
        SimLink known = sender.links.get(to);
        if (known == null || known.hasFailed()) {
            Link link = link(sender.self().node(), to.node());
            int slots = sender.self().slot() << 8 | to.slot();
            Connection connection = link.connections.computeIfAbsent(slots, unused -> new Connection(link));
            connection.toQueries = Address.numberOfQueries(to.slot()) >= 0;
            known = new SimLink(sender, to, connection);
            sender.links.put(to, known);
        }
        return known;
    }

    private Pipe pipe(Map<String, Pipe> direction, String node) {
        return direction.computeIfAbsent(node, unused -> new Pipe(world));
    }

    private boolean happens(double chance) {
        return chance > 0 && world.random().nextDouble() < chance;
    }

    private Link link(String from, String to) {
        return links.computeIfAbsent(new Pair(from, to), Link::new);
    }
}
