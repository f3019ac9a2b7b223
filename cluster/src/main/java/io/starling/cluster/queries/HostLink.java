package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Install;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.RegionMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The gateway's end of its sessions with one region host: the orders to send, and the frames not yet applied. */
final class HostLink {
    private static final int ORDERS_BYTES = 1 << 20;
    private static final int KEPT_SNAPSHOTS = 1024;
    private static final long ACKNOWLEDGED_BYTES = 8L << 20;
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    /** How soon to ask again when the host is silent or has not confirmed the last orders. */
    private static final long DOUBT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Well before the host takes the silence of an unused session for its end. */
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Spaces out new sessions with a host that refuses each. */
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Queued(long snapshot, ByteString entries, long arrivedNanos) {}

    final Address address;
    final long incarnation;

    /** The one-shot queries with a part here. */
    final Set<OneShot> oneShots = new LinkedHashSet<>();

    int standingParts;

    /** The snapshot up to which the standing parts' entries have been applied, or 0. */
    long applied;

    /** Whether the frontier waits for this host. */
    boolean awaited;

    /** Set while the standing parts here are looked up, to be ended or to be published again. */
    boolean marked;

    private final Env env;
    private final Consumer<HostLink> onUnsent;
    private final ArrayDeque<Queued> queue = new ArrayDeque<>();
    private final LongArrayList reported = new LongArrayList();
    private Orders.Builder orders = Orders.newBuilder();
    private int ordersBytes;
    private long queuedBytes;
    private long session;
    private long sent;
    private long confirmed;
    private long received;
    private long unacknowledgedBytes;
    private long sentNanos;
    private long heardNanos;
    private long resetNanos;
    private long quietUntilNanos;

    /** @param firstSession above any session that this gateway has had with the host */
    HostLink(Env env, Address address, long incarnation, long firstSession, Consumer<HostLink> onUnsent) {
        this.env = env;
        this.address = address;
        this.incarnation = incarnation;
        this.onUnsent = onUnsent;
        session = firstSession;
        resetNanos = env.nanos() - RETRY_NANOS;
        quietUntilNanos = resetNanos;
        sentNanos = resetNanos - DOUBT_NANOS;
    }

    void install(Install install, long notBefore) {
        orders.addInstalls(install).setNotBefore(notBefore);
        if (orders.getInstallsCount() == 1) {
            onUnsent.accept(this);
        }
        added(install.getQuery().size() + 32);
    }

    /** Nobody waits for a drop, so it goes with the next install or tick. */
    void drop(long part) {
        orders.addDrops(part);
        added(Long.BYTES);
    }

    /**
     * Returns false if the orders must wait, because the host has just refused two sessions.
     *
     * @param newestCut what standing installs wait for, so that their first results travel in a frame that is due anyway
     * @param allWait whether one-shot installs wait for it too, rather than only for their barrier
     */
    boolean flush(long newestCut, boolean allWait) {
        if (env.nanos() - quietUntilNanos < 0) {
            return false;
        }
        if (ordersBytes > 0) {
            orders.setStandingNotBefore(newestCut)
                    .setNotBefore(Math.max(allWait ? newestCut : 0, orders.getNotBefore()));
            send();
        }
        return true;
    }

    /** Drops wait for an install to travel with, until the last orders are {@code lingerNanos} old. */
    void tick(long nowNanos, long lingerNanos) {
        if (sent == 0) {
            return;
        }
        if (ordersBytes > 0 && nowNanos - sentNanos >= lingerNanos) {
            send();
        } else if (standingParts + oneShots.size() > 0) {
            boolean doubt = confirmed < sent || nowNanos - heardNanos >= 2 * DOUBT_NANOS;
            if (nowNanos - sentNanos >= (doubt ? DOUBT_NANOS : HEARTBEAT_NANOS)
                    || unacknowledgedBytes >= ACKNOWLEDGED_BYTES) {
                send();
            }
        } else if (confirmed < sent && heardNanos - sentNanos >= DOUBT_NANOS) {
            send(); // The host still sends frames, so the last drops may have been lost.
        } else if (nowNanos - sentNanos >= FORGET_NANOS) {
            forgetSession();
        }
    }

    boolean inSession(RegionMessage message) {
        return message.getSession() == session && message.getGatewayIncarnation() == env.incarnation();
    }

    /** The host still serves an ended session. Opening the next one makes it drop those parts. */
    void onStrayFrame() {
        if (confirmed == 0 && env.nanos() - sentNanos >= DOUBT_NANOS) {
            send();
        }
    }

    /** Returns false if a frame before this one was lost. */
    boolean onFrame(long number, PartialFrame frame) {
        if (number != ++received) {
            return false;
        }
        heardNanos = env.nanos();
        confirmed = frame.getHeard();
        unacknowledgedBytes += frame.getStanding().size() + frame.getOneShots().size();
        long snapshot = frame.getSnapshot();
        boolean news = !frame.getContinued() && snapshot > newest();
        if (news) {
            if (reported.size() == KEPT_SNAPSHOTS) {
                reported.removeElements(0, KEPT_SNAPSHOTS / 2);
            }
            reported.add(snapshot);
        }
        if (standingParts > 0 && (news || !frame.getStanding().isEmpty())) {
            queue.add(new Queued(snapshot, frame.getStanding(), heardNanos));
            queuedBytes += frame.getStanding().size();
        }
        return true;
    }

    boolean overflowing(long mostBytes) {
        return queuedBytes > mostBytes || queue.size() > 8 * KEPT_SNAPSHOTS;
    }

    /** Starts a new session with the next orders. The caller has ended every part of the present one. */
    void reset() {
        long now = env.nanos();
        if (now - resetNanos < 2 * RETRY_NANOS) {
            quietUntilNanos = now + RETRY_NANOS;
        }
        resetNanos = now;
        forgetSession();
    }

    /** The newest snapshot that the host has reported in full, or 0. */
    long newest() {
        return reported.isEmpty() ? 0 : reported.getLong(reported.size() - 1);
    }

    /** Whether the host has reported this very snapshot, which it may also have skipped. */
    boolean reported(long snapshot) {
        return indexOf(snapshot) >= 0;
    }

    /** The newest reported snapshot below the given one, or 0. */
    long reportedBefore(long snapshot) {
        int index = indexOf(snapshot);
        int before = index >= 0 ? index - 1 : -index - 2;
        return before < 0 ? 0 : reported.getLong(before);
    }

    /** Whether the frames that wait here begin after the snapshot, and no earlier one has been applied. */
    boolean beginsAfter(long snapshot) {
        return applied == 0 && !queue.isEmpty() && queue.getFirst().snapshot > snapshot;
    }

    /** The newest snapshot of a waiting frame that arrived before that time, or 0. */
    long queuedBefore(long nanos) {
        long snapshot = 0;
        for (Queued frame : queue) {
            if (frame.arrivedNanos - nanos >= 0) {
                break;
            }
            snapshot = frame.snapshot;
        }
        return snapshot;
    }

    long heardNanos() {
        return heardNanos;
    }

    /** The snapshot of the oldest waiting frame, or the greatest value if there is none. */
    long oldestQueued() {
        return queue.isEmpty() ? Long.MAX_VALUE : queue.getFirst().snapshot;
    }

    /** Hands over the standing parts' entries up to a snapshot. */
    void apply(long snapshot, Consumer<ByteString> consumer) {
        while (!queue.isEmpty() && queue.getFirst().snapshot <= snapshot) {
            ByteString entries = queue.removeFirst().entries;
            queuedBytes -= entries.size();
            if (!entries.isEmpty()) {
                consumer.accept(entries);
            }
        }
        applied = snapshot;
    }

    void onLastStandingPartEnded() {
        queue.clear();
        queuedBytes = 0;
        applied = 0;
        awaited = false;
    }

    private int indexOf(long snapshot) {
        return Arrays.binarySearch(reported.elements(), 0, reported.size(), snapshot);
    }

    private void added(int bytes) {
        ordersBytes += bytes;
        if (ordersBytes >= ORDERS_BYTES) {
            send();
        }
    }

    private void send() {
        RegionMessage.Builder message = RegionMessage.newBuilder()
                .setGatewayIncarnation(env.incarnation())
                .setSession(session)
                .setNumber(++sent)
                .setOrders(orders.setHostIncarnation(incarnation).setHeard(received));
        env.send(address, Envelope.newBuilder().setRegion(message).build());
        orders = Orders.newBuilder();
        ordersBytes = 0;
        unacknowledgedBytes = 0;
        sentNanos = env.nanos();
    }

    private void forgetSession() {
        session++;
        sent = 0;
        confirmed = 0;
        received = 0;
        orders = Orders.newBuilder();
        ordersBytes = 0;
        reported.clear();
    }

    @Override
    public String toString() {
        return "host " + (address.slot() - Address.FIRST_HOST) + " of " + address.node();
    }
}
