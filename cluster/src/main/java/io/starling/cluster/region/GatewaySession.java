package io.starling.cluster.region;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Query;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Install;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RegionMessage;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The host's end of a session: one gateway's parts, and the frame that is being filled for it. */
final class GatewaySession {
    /** An index tag holds the session's slot, then the kind of part, then the part. */
    private static final int SLOT_SHIFT = 50;

    private static final int KIND_SHIFT = 48;
    private static final long PART_MASK = (1L << KIND_SHIFT) - 1;

    private static final int FRAME_BYTES = 1 << 20;
    private static final long MOST_UNREAD_BYTES = 128L << 20;
    private static final long MOST_SILENT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Waiting(Install install, long notBefore) {}

    final Peer gateway;
    final long id;
    final int slot;

    private final Env env;
    private final Address address;
    private final Long2ObjectLinkedOpenHashMap<Waiting> waitingOneShots = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Waiting> waitingStanding = new Long2ObjectLinkedOpenHashMap<>();

    /** For each region, the index's handle of each part. */
    private final Map<HostedRegion, Long2IntOpenHashMap> handles = new LinkedHashMap<>();

    private final LongArrayList answeredOnce = new LongArrayList();
    private final LongLinkedOpenHashSet closedRegions = new LongLinkedOpenHashSet();
    private final PartialEntries.Writer standing = new PartialEntries.Writer();
    private final PartialEntries.Writer oneShots = new PartialEntries.Writer();
    private final IntArrayFIFOQueue unreadFrameBytes = new IntArrayFIFOQueue();
    private long unreadBytes;
    private int installed;
    private boolean continued;
    private long received;
    private long sent;
    private long heardNanos;

    GatewaySession(Env env, Address address, Peer gateway, long id, int slot) {
        this.env = env;
        this.address = address;
        this.gateway = gateway;
        this.id = id;
        this.slot = slot;
    }

    static int slotOf(long tag) {
        return (int) (tag >>> SLOT_SHIFT);
    }

    /** Returns false, and takes nothing, if a message before this one was lost. */
    boolean onOrders(long number, Orders orders) {
        if (number != received + 1) {
            return false;
        }
        received = number;
        heardNanos = env.nanos();
        while (!unreadFrameBytes.isEmpty() && sent - unreadFrameBytes.size() < orders.getHeard()) {
            unreadBytes -= unreadFrameBytes.dequeueInt();
        }
        for (Install install : orders.getInstallsList()) {
            boolean stands = install.getKind() == Install.Kind.STANDING;
            long notBefore = Math.max(orders.getNotBefore(), stands ? orders.getStandingNotBefore() : 0);
            (stands ? waitingStanding : waitingOneShots).put(install.getPart(), new Waiting(install, notBefore));
        }
        for (int i = 0; i < orders.getDropsCount(); i++) {
            long part = orders.getDrops(i);
            if (waitingStanding.remove(part) == null && waitingOneShots.remove(part) == null) {
                unwatch(part);
            }
        }
        return true;
    }

    /** Whether the gateway has stopped reading, or has forgotten the session. */
    boolean abandoned() {
        return unreadBytes > MOST_UNREAD_BYTES || env.nanos() - heardNanos > MOST_SILENT_NANOS;
    }

    boolean hasDueInstalls(long snapshot) {
        return due(waitingOneShots, snapshot) || due(waitingStanding, snapshot);
    }

    /** Starts up to {@code most} of the parts that wait for nothing later than the snapshot, one-shots first. Returns how many. */
    int install(long snapshot, int most, LongFunction<@Nullable HostedRegion> regions) {
        int before = installed;
        for (int i = 0; i < most && hasDueInstalls(snapshot); i++) {
            Install install = (due(waitingOneShots, snapshot) ? waitingOneShots : waitingStanding)
                    .removeFirst()
                    .install();
            HostedRegion region = regions.apply(install.getRegion());
            if (region == null || !region.isReady()) {
                // A gateway learns of a region only after it was ready, so this one is gone and will not be back.
                closedRegions.add(install.getRegion());
                continue;
            }
            long tag = (long) slot << SLOT_SHIFT | (long) install.getKindValue() << KIND_SHIFT | install.getPart();
            region.begin();
            int handle = region.index.watch(parse(install), install.getReachMeters(), install.getMoves(), tag);
            if (install.getQuiet()) {
                region.index.keepQuiet(handle);
            }
            region.endQueryWork();
            region.onNewPart();
            handles.computeIfAbsent(region, GatewaySession::noHandles).put(install.getPart(), handle);
            installed++;
        }
        return installed - before;
    }

    void add(long snapshot, long tag, int count, double lastMeters, boolean complete, byte[] change, int at, int size) {
        int kind = (int) (tag >>> KIND_SHIFT) & 3;
        long part = tag & PART_MASK;
        (kind == Install.Kind.STANDING_VALUE ? standing : oneShots)
                .add(part, count, lastMeters, complete, change, at, size);
        if (kind == Install.Kind.ONCE_VALUE && complete) {
            answeredOnce.add(part);
        }
        if (standing.bytes() + oneShots.bytes() >= FRAME_BYTES) {
            send(snapshot, true);
        }
    }

    /** Sends what has been added. A new snapshot is news by itself, to a gateway that has parts here. */
    void flush(long snapshot, boolean newSnapshot) {
        boolean hasParts = installed + waitingStanding.size() + waitingOneShots.size() > 0;
        boolean hasNews = continued || standing.bytes() + oneShots.bytes() > 0 || !closedRegions.isEmpty();
        if (hasNews || (newSnapshot && hasParts)) {
            send(snapshot, false);
        }
        for (int i = 0; i < answeredOnce.size(); i++) {
            unwatch(answeredOnce.getLong(i));
        }
        answeredOnce.clear();
    }

    void onRegionClosed(HostedRegion region) {
        Long2IntOpenHashMap parts = handles.remove(region);
        if (parts != null && !parts.isEmpty()) {
            installed -= parts.size();
            closedRegions.add(region.id);
        }
    }

    void close() {
        handles.forEach((region, parts) -> parts.values().forEach((int handle) -> region.index.unwatch(handle)));
    }

    private void unwatch(long part) {
        for (Map.Entry<HostedRegion, Long2IntOpenHashMap> entry : handles.entrySet()) {
            if (entry.getValue().containsKey(part)) {
                entry.getKey().index.unwatch(entry.getValue().remove(part));
                installed--;
                return;
            }
        }
    }

    private void send(long snapshot, boolean more) {
        int bytes = standing.bytes() + oneShots.bytes();
        unreadFrameBytes.enqueue(bytes);
        unreadBytes += bytes;
        PartialFrame.Builder frame = PartialFrame.newBuilder()
                .setSnapshot(snapshot)
                .setContinued(more)
                .setHeard(received)
                .setStanding(standing.take())
                .setOneShots(oneShots.take())
                .addAllClosedRegions(closedRegions);
        closedRegions.clear();
        continued = more;
        RegionMessage.Builder message = RegionMessage.newBuilder()
                .setGatewayIncarnation(gateway.getIncarnation())
                .setSession(id)
                .setNumber(++sent)
                .setFrame(frame);
        env.send(address, Envelope.newBuilder().setRegion(message).build());
    }

    private static Long2IntOpenHashMap noHandles(HostedRegion region) {
        return new Long2IntOpenHashMap();
    }

    private static boolean due(Long2ObjectLinkedOpenHashMap<Waiting> waiting, long snapshot) {
        return !waiting.isEmpty() && waiting.get(waiting.firstLongKey()).notBefore() <= snapshot;
    }

    private static Query parse(Install install) {
        try {
            return Query.parseFrom(install.getQuery());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A gateway sent a broken query for region " + install.getRegion(), e);
        }
    }
}
