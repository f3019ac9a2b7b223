package io.starling.cluster.region;

import com.google.protobuf.ByteString;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.parts.Install;
import io.starling.cluster.parts.PartCensus;
import io.starling.cluster.parts.PartIds;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.PartialEntries.Kind;
import io.starling.cluster.parts.Session;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RegionMessage;
import io.starling.index.results.PartialSink;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's parts at a host, and its orders that wait for their turn. A part that the host ends keeps its slot
 * until the gateway drops it, so both have the same parts after each order.
 */
final class GatewaySession implements FrameSender.Parts {
    /** An index's tag holds the session's number at the host, whether the part is wanted once, and the part's id. */
    private static final long ONCE = 1L << PartIds.BITS;

    private static final int NUMBER_SHIFT = PartIds.BITS + 1;

    /** A long query takes as long to start as one short one for each of these that it is charged. */
    private static final int BYTES_PER_START = 6000;

    /** The same for the query's own bytes. Its ids and tags are parsed and indexed one by one. */
    private static final int QUERY_BYTES_PER_START = 200;

    private static final int PARTS_PER_LATE_START = 4;

    final Peer gateway;
    final Session session;
    final FrameSender frame;
    final int number;

    /** Counted in the host's own ticks, so that its pauses are not held against the gateway. */
    int silentTicks;

    private final QueryRoom room;

    /** No part starts while this much is on its way to the gateway, or may soon be. */
    private final long windowBytes;

    private long awaitedBytes;
    private final Int2ObjectOpenHashMap<HostedPart> parts = new Int2ObjectOpenHashMap<>();
    private final WaitingInstalls urgent = new WaitingInstalls();
    private final WaitingInstalls patient = new WaitingInstalls();
    private final WaitingInstalls large = new WaitingInstalls();

    /** In the order in which they are served. */
    private final WaitingInstalls[] queues = {urgent, patient, large};

    private final PartCensus census = new PartCensus();
    private long orderedCensus;

    /** The parts that were wanted once and have been whole. They stay exact until a frame is sure to name the snapshot. */
    private final LongArrayList answered = new LongArrayList();
    /** Results come before new parts, so a late session starts only so many for each frame that it gets out. */
    private int lateStarts;

    private boolean owesFrame;
    private boolean owesFrameNow;
    private boolean askedAgain;

    GatewaySession(Peer gateway, Session session, int number, QueryRoom room, long windowBytes, long snapshot) {
        this.windowBytes = windowBytes;
        this.gateway = gateway;
        this.session = session;
        this.number = number;
        this.room = room;
        frame = new FrameSender(session, this, windowBytes, snapshot);
    }

    static int numberOf(long tag) {
        return (int) ((tag & ~(PartialSink.LEAN_MOVES | PartialSink.NAMED_LEAVERS)) >>> NUMBER_SHIFT);
    }

    static boolean isWantedOnce(long tag) {
        return (tag & ONCE) != 0;
    }

    void onMessage(RegionMessage message) {
        silentTicks = 0;
        Orders orders = message.getOrders();
        owesFrame = true;
        owesFrameNow |= orders.getOverdue();
        askedAgain |= orders.getOverdue() && message.getSignal();
        boolean next = session.receive(message);
        frame.reuseIfHeard();
        if (!next) {
            return;
        }
        accept(orders.getInstalls().toByteArray(), orders.getNotBefore());
        for (int i = 0; i < orders.getDropsCount(); i++) {
            drop(orders.getDrops(i));
        }
        for (int i = 0; i < orders.getPullsCount(); i++) {
            HostedPart part = find(orders.getPulls(i));
            if (part != null) {
                part.pull();
            }
        }
        orderedCensus = orders.getCensus();
    }

    boolean hasDueParts(long snapshot) {
        return dueQueue(snapshot) != null;
    }

    /** Starts about this many of the parts that wait for no later snapshot, and returns how many. */
    int startParts(long snapshot, int most, LongFunction<@Nullable HostedRegion> regions) {
        int left = most;
        for (WaitingInstalls queue = dueQueue(snapshot); left > 0 && queue != null; queue = dueQueue(snapshot)) {
            var install = new Install();
            byte[] bytes = queue.take(install);
            HostedPart part = queueOf(install).equals(queue) ? find(install.part) : null;
            if (part != null && part.waiting) {
                start(part, install, bytes, regions.apply(install.region));
                left -= 1 + part.bytes / BYTES_PER_START + install.query(bytes).size() / QUERY_BYTES_PER_START;
            }
        }
        lateStarts -= most - left;
        return most - left;
    }

    void onResults(Results.Parcel results) {
        ByteString entries = results.takeEntries();
        if (awaitedBytes != 0) {
            awaitNoLonger(entries);
        }
        frame.add(entries);
        answered.addAll(results.answered);
        results.refused.forEach((long id) -> end(id));
    }

    void note(long tag, Kind kind, double measure) {
        frame.entries.add(tag & PartIds.MASK, kind, measure);
    }

    /** Ends a part between two settles. */
    void evict(long tag, Kind why, double load) {
        if (end(tag & PartIds.MASK)) {
            note(tag, why, load);
        }
    }

    /** A new snapshot is news by itself, to a gateway that has parts here. */
    void sendAfterSnapshot(float load) {
        if (owesFrame || !parts.isEmpty() || frame.hasNews()) {
            send(load);
            owesFrame = false;
        }
    }

    /** Between snapshots only what cannot wait is sent, since the next may be long in coming. */
    void sendIfPressing(float load) {
        if (owesFrameNow || frame.hasClosedRegions()) {
            send(load);
        }
    }

    @Override
    public int count() {
        return parts.size();
    }

    @Override
    public boolean differ() {
        return census.digest() != orderedCensus;
    }

    @Override
    public void onFrameEnding() {
        for (int i = 0; i < answered.size(); i++) {
            evict(answered.getLong(i), Kind.ENDED, 0);
        }
        answered.clear();
    }

    @Override
    public void onFrameSent() {
        lateStarts = 1 + parts.size() / PARTS_PER_LATE_START;
    }

    void onRegionClosed(HostedRegion region) {
        List<HostedPart> lost =
                parts.values().stream().filter(part -> part.runsIn(region)).toList();
        if (!lost.isEmpty()) {
            lost.forEach(part -> end(part.id));
            frame.onRegionClosed(region.id);
        }
    }

    void close() {
        parts.values().forEach(this::release);
    }

    /** A gateway that asks must learn that the host is only late, and one whose orders were lost must learn that. */
    private void send(float load) {
        frame.send(load);
        if (askedAgain || (frame.isLate() && (owesFrameNow || (owesFrame && session.hasMissed())))) {
            session.signal(RegionMessage.newBuilder(), owesFrameNow);
        }
        askedAgain = false;
        owesFrameNow = false;
    }

    private @Nullable WaitingInstalls dueQueue(long snapshot) {
        if (frame.isLate() && lateStarts <= 0) {
            return null;
        }
        for (WaitingInstalls queue : queues) {
            if (queue.isDue(snapshot)) {
                return session.unheardBytes() + awaitedBytes < windowBytes ? queue : null;
            }
        }
        return null;
    }

    private WaitingInstalls queueOf(Install order) {
        return order.urgent ? urgent : order.chargedBytes > QueryRoom.LARGE_BYTES ? large : patient;
    }

    /** Each queue gets the whole block if it holds any of its own, and skips the others'. */
    private void accept(byte[] installs, long notBefore) {
        var install = new Install();
        for (int at = 0; at < installs.length; ) {
            at = install.read(installs, at);
            accept(install);
            queueOf(install).addOnce(installs, notBefore);
        }
    }

    private void accept(Install install) {
        HostedPart part = parts.get(PartIds.slot(install.part));
        if (part == null) {
            part = new HostedPart();
            parts.put(PartIds.slot(install.part), part);
        } else {
            census.remove(part.id);
        }
        part.id = install.part;
        part.moves = install.moves || install.nearest;
        census.add(part.id);
        if (!room.fits(install.chargedBytes - part.bytes)) {
            end(part.id);
            note(part.id, Kind.REFUSED, 0);
            return;
        }
        room.charge(install.chargedBytes - part.bytes);
        part.bytes = install.chargedBytes;
        if (!install.sameQuery) {
            part.stop();
        }
        await(part, 0);
        part.waiting = true;
    }

    private void start(HostedPart part, Install install, byte[] bytes, @Nullable HostedRegion region) {
        part.waiting = false;
        if (region == null || !region.isReady()) {
            // A gateway learns of a region only after it was ready, so this one is gone and will not be back.
            frame.onRegionClosed(install.region);
            end(part.id);
            return;
        }
        long flags = (install.once ? ONCE : 0) | (install.lean ? PartialSink.LEAN_MOVES : 0);
        flags |= install.namesLeavers ? PartialSink.NAMED_LEAVERS : 0;
        if (!part.start(install, bytes, region, (long) number << NUMBER_SHIFT | flags | part.id)) {
            evict(part.id, Kind.REFUSED, PartialEntries.LACKS_MAP);
            return;
        }
        long mostBytes = (long) part.k * region.longestMemberBytes();
        await(part, mostBytes > QueryRoom.LARGE_BYTES ? mostBytes : 0);
    }

    private void awaitNoLonger(ByteString entries) {
        for (var entry = new PartialEntries.Reader().open(entries); awaitedBytes != 0 && entry.next(); ) {
            HostedPart part = find(entry.part());
            if (part != null) {
                await(part, 0);
            }
        }
    }

    private void await(HostedPart part, long bytes) {
        awaitedBytes += bytes - part.awaitedBytes;
        part.awaitedBytes = bytes;
    }

    /** The gateway must be told. Returns whether there was such a part. */
    private boolean end(long id) {
        HostedPart part = find(id);
        if (part != null) {
            release(part);
        }
        return part != null;
    }

    private void drop(long id) {
        HostedPart part = find(id);
        if (part != null) {
            parts.remove(PartIds.slot(id));
            census.remove(id);
            release(part);
        }
    }

    private void release(HostedPart part) {
        part.stop();
        room.charge(-part.bytes);
        part.bytes = 0;
        await(part, 0);
        part.waiting = false;
    }

    @Override
    public @Nullable HostedPart find(long id) {
        HostedPart part = parts.get(PartIds.slot(id));
        return part != null && part.id == id ? part : null;
    }
}
