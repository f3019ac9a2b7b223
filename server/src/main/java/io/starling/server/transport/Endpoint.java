package io.starling.server.transport;

import io.netty.channel.EventLoop;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Meters;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/** One actor's connections, in and out. Only that actor's thread may use it. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures reach its pipeline.
public final class Endpoint {
    /** A link that has this much unsent drops messages. */
    static final long LINK_QUEUE_BYTES = 32 << 20;

    /** While all of an actor's links together hold this much, each may hold only {@link #ASSURED_QUEUE_BYTES}. */
    private static final long TOTAL_QUEUE_BYTES = 128 << 20;

    private static final long ASSURED_QUEUE_BYTES = 256 << 10;

    /** A sender closes a link that it has not used for two sweeps. A receiver waits for four, in case the sender died. */
    private static final long SWEEP_SECONDS = 30;

    final Address self;
    final EventLoop loop;
    final Receiver receiver;

    private final Transport transport;
    private final Map<Address, Link> links = new HashMap<>();
    private final Map<Address, Inbound> inbound = new HashMap<>();
    private final DoubleConsumer sentMessages;
    private final DoubleConsumer sentBytes;
    private final DoubleConsumer droppedMessages;
    private long queuedBytes;
    private int sweeps;

    Endpoint(Transport transport, Address self, EventLoop loop, Meters meters, Receiver receiver) {
        this.transport = transport;
        this.self = self;
        this.loop = loop;
        this.receiver = receiver;
        sentMessages = meters.counter("transport_sent_messages_total", "Messages queued for other nodes.");
        sentBytes = meters.counter("transport_sent_bytes_total", "Bytes queued for other nodes.");
        droppedMessages =
                meters.counter("transport_dropped_messages_total", "Messages dropped because a send queue was full.");
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    }

    /** Sends at once, since actors bundle by themselves and may work for long after a send. A full queue drops it. */
    public void send(Address to, Envelope message) {
        Link link = links.get(to);
        if (link == null) {
            link = new Link(transport, this, to);
            links.put(to, link);
        }
        if (link.queuedBytes() >= (queuedBytes < TOTAL_QUEUE_BYTES ? LINK_QUEUE_BYTES : ASSURED_QUEUE_BYTES)) {
            droppedMessages.accept(1);
            link.complainOfFullQueue();
            return;
        }
        transport.messagesSent.increment();
        sentMessages.accept(1);
        sentBytes.accept(message.getSerializedSize());
        link.send(Frames.encode(message));
    }

    /** The bytes that no socket has taken yet. */
    public long queuedBytes() {
        return queuedBytes;
    }

    void addQueuedBytes(long bytes) {
        queuedBytes += bytes;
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
