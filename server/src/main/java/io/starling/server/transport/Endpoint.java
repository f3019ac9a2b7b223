package io.starling.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Meters;
import io.starling.cluster.links.Flow;
import io.starling.cluster.links.SendQueue;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;

/** One loop's connections, in and out. Only that loop's thread may use it. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
public final class Endpoint {
    /** The queues lie outside the heap, where the JVM allows as much again and callers' buffers may take a third of that. */
    private static final long TOTAL_QUEUE_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4);

    /** A sender closes a link that it has not used for two sweeps. A receiver waits for four, in case the sender died. */
    private static final long SWEEP_SECONDS = 30;

    final Address self;
    final EventLoop loop;
    final Receiver receiver;
    final BooleanSupplier shortOfMemory = () -> queuedBytes() >= TOTAL_QUEUE_BYTES;

    private final Transport transport;
    private final Map<Address, Link> links = new LinkedHashMap<>();
    private final Map<Address, Inbound> inbound = new LinkedHashMap<>();
    private final ArrayDeque<Link> unflushed = new ArrayDeque<>();
    private final DoubleConsumer sentMessages;
    private final DoubleConsumer droppedMessages;
    private int unflushedMessages;
    private int swampedSlots;
    private int sweeps;

    Endpoint(Transport transport, Address self, EventLoop loop, Meters meters, Receiver receiver) {
        this.transport = transport;
        this.self = self;
        this.loop = loop;
        this.receiver = receiver;
        sentMessages = meters.counter("transport_sent_messages_total", "Messages queued for other nodes.");
        droppedMessages = meters.counter(
                "transport_dropped_messages_total", "Messages given up because their backlog grew too large.");
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    }

    /** Queues a frame for another node's endpoint, until the next {@link #flush}. */
    public void write(Address to, Flow flow, ByteBuf frame) {
        Link link = links.get(to);
        if (link == null) {
            link = new Link(transport, this, to);
            links.put(to, link);
        }
        unflushedMessages++;
        if (link.write(flow, frame)) {
            unflushed.add(link);
        }
    }

    /** Gives each socket all its frames in one call. */
    public void flush() {
        if (unflushedMessages == 0) {
            return;
        }
        for (Link link = unflushed.poll(); link != null; link = unflushed.poll()) {
            link.flush();
        }
        transport.messagesSent.add(unflushedMessages);
        sentMessages.accept(unflushedMessages);
        unflushedMessages = 0;
    }

    void onGivenUp(int messages, String node) {
        droppedMessages.accept(messages);
        transport.complaints.log("Giving up a backlog of messages for " + node + ", which does not take them.");
    }

    /** Has the senders keep what they have for a slot, from their next receipt on and until {@link #resume}. */
    public void holdBack(int slot) {
        swampedSlots |= SendQueue.bitOf(slot);
    }

    public void resume(int slot) {
        swampedSlots &= ~SendQueue.bitOf(slot);
        List.copyOf(inbound.values()).forEach(connection -> connection.resume(slot));
    }

    int swampedSlots() {
        return swampedSlots;
    }

    /**
     * Deals its connections out to these loops, which may be just its own. Those that cannot move now, and new ones, go at a
     * later call.
     */
    public void carryOn(List<? extends EventLoop> loops) {
        int next = 0;
        for (Link link : links.values()) {
            link.moveTo(loops.get(next++ % loops.size()));
        }
        for (Inbound connection : inbound.values()) {
            connection.moveTo(loops.get(next++ % loops.size()));
        }
    }

    /** The bytes that no socket has taken yet. */
    public long queuedBytes() {
        long bytes = 0;
        for (Link link : links.values()) {
            bytes += link.queuedBytes();
        }
        return bytes;
    }

    /** Makes this the only connection whose messages from that sender count. */
    void adopt(Address from, Inbound connection) {
        Inbound old = inbound.put(from, connection);
        if (old != null) {
            old.close();
        }
    }

    boolean isCurrent(Address from, Inbound connection) {
        return connection.equals(inbound.get(from));
    }

    void forget(Address from, Inbound connection) {
        inbound.remove(from, connection);
    }

    /** A clock that costs nothing to read. */
    int sweeps() {
        return sweeps;
    }

    private void sweep() {
        sweeps++;
        for (Iterator<Link> all = links.values().iterator(); all.hasNext(); ) {
            Link link = all.next();
            if (sweeps - link.usedAtSweep() > 2) {
                all.remove();
                link.close();
            }
        }
        for (Inbound connection : List.copyOf(inbound.values())) {
            if (sweeps - connection.heardAtSweep() > 4) {
                connection.close();
            }
        }
    }
}
