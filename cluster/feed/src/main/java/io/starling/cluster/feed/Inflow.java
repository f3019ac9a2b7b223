package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedOrder;
import io.starling.cluster.wire.FeedProbe;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import io.starling.cluster.wire.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a host subscribed at one copy of every shard, and puts what comes into its regions' queues. While a shard changes
 * its source both may send, and each snapshot's changes are taken from the first that brings them. Only a lost message takes a new session.
 */
final class Inflow {
    private final Env env;
    private final Long2ObjectMap<RegionFeed> regions;
    private final long[] through;
    private final int windowBytes;
    private final Sources sources;
    private final Timer probing;
    private final Map<String, LedgerSession> sessions = new TreeMap<>();
    private long lastAmendment;
    private boolean regionsChanged;

    /**
     * @param through gets, by shard, the snapshot up to which the queues have had the changes
     * @param windowBytes how much each node may send before the host has had a say
     */
    Inflow(Env env, Long2ObjectMap<RegionFeed> regions, long[] through, int windowBytes) {
        this.env = env;
        this.regions = regions;
        this.through = through;
        this.windowBytes = windowBytes;
        sources = new Sources(through);
        probing = new Timer(env, this::probe);
    }

    void onShards(List<Shard> shards) {
        sources.onShards(shards, env.nanos());
        reconcile();
        sessions.keySet()
                .removeIf(node -> shards.stream()
                        .noneMatch(shard -> shard.getReplicasList().contains(node)));
    }

    /** Returns the number of the first amendment that will tell of it. */
    long onRegionsChanged() {
        regionsChanged = true;
        return lastAmendment + 1;
    }

    /** Returns whether it has brought any shard further. Its bytes are not needed afterwards. */
    boolean onMessage(String node, FeedMessage message) {
        LedgerSession session = sessions.get(node);
        if (message.hasOffer()) {
            if (sources.onOffer(node, message.getOffer(), env.nanos())) {
                reconcile();
            }
        } else if (message.hasContents()) {
            for (FeedRows run : message.getContents().getRunsList()) {
                RegionFeed region = regions.get(run.getRegion());
                if (region != null) {
                    region.addContents(run);
                }
            }
            if (session != null && session.owns(message)) {
                session.onContents(message.getContents());
            }
        } else if (session != null && session.owns(message)) {
            if (session.receive(message) && !(session.shards == 0 && isOfNoUse(message.getData()))) {
                return message.hasData() && take(session, message.getData());
            }
            subscribe(node, session.shards);
        }
        return false;
    }

    /** Later changes than this may concern contents that are still on their way. */
    long contentsFrom() {
        long from = LedgerSession.NO_CONTENTS;
        for (LedgerSession session : sessions.values()) {
            if (session.contentsFrom < from
                    && (session.shards & ~Progress.before(session.contentsFrom + 1, through)) != 0) {
                from = session.contentsFrom;
            }
        }
        return from;
    }

    /**
     * Ends a turn of the host.
     *
     * @param hasRoom whether it keeps up with the changes that it has got
     */
    void review(boolean hasRoom) {
        if (regionsChanged) {
            reconcile();
        }
        long lacking = 0;
        long contentsBytes = 0;
        for (RegionFeed region : regions.values()) {
            lacking |= ~region.received.whole();
            contentsBytes += region.contentsBytes();
        }
        for (LedgerSession session : sessions.values()) {
            if (session.shards == 0) {
                continue;
            }
            if (session.isHeldBack()) {
                sources.excuse(session.shards, env.nanos());
            }
            session.grant(hasRoom, env.nanos());
            if ((session.shards & lacking) != 0
                    && session.contentsFrom == LedgerSession.NO_CONTENTS
                    && contentsBytes < windowBytes) {
                session.order(lacks(session.shards), Progress.least(session.shards & lacking, through));
            }
        }
        probe();
    }

    private void probe() {
        if (regions.isEmpty()) {
            return;
        }
        long now = env.nanos();
        Map<String, Long> probes = sources.review(now);
        probing.setAt(sources.dueNanos(now));
        for (Map.Entry<String, Long> asked : probes.entrySet()) {
            FeedMessage.Builder message = FeedMessage.newBuilder()
                    .setIncarnation(env.incarnation())
                    .setProbe(FeedProbe.newBuilder().setShards(asked.getValue()).setSentNanos(now));
            env.send(
                    new Address(asked.getKey(), Address.LEDGER),
                    Envelope.newBuilder().setFeed(message).build(),
                    Traffic.URGENT);
        }
    }

    /**
     * A node that has missed the end of its session goes on sending. It would repeat all that happened while it was away,
     * and spoil each new region in every round.
     */
    private boolean isOfNoUse(FeedData data) {
        boolean known = data.getThroughList().stream()
                .allMatch(each -> (each.getShards() & Progress.before(each.getSnapshot(), through)) == 0);
        return data.getThroughCount() > 0
                && (known || regions.values().stream().anyMatch(region -> lackedBy(data, region) != 0));
    }

    /** The shards of which this message may lack some of the region's changes. */
    private static long lackedBy(FeedData data, RegionFeed region) {
        return data.getAmendment() < region.firstAmendment ? Masks.ALL : data.getGone();
    }

    private boolean take(LedgerSession session, FeedData data) {
        sources.onHeard(session.shards, env.nanos());
        Bytes changes = session.changesOf(data);
        if (changes == null) {
            return false;
        }
        sources.onCrowd(data.getHosts());
        Changes.read(changes, (id, snapshot, moves, rows) -> {
            RegionFeed region = regions.get(id);
            if (region != null) {
                region.addChanges(snapshot, Progress.before(snapshot, through) & ~data.getGone(), moves, rows);
            }
        });
        boolean advanced = false;
        for (int i = 0; i < data.getThroughCount(); i++) {
            long snapshot = data.getThrough(i).getSnapshot();
            long shards = data.getThrough(i).getShards() & Progress.before(snapshot, through);
            for (RegionFeed region : regions.values()) {
                region.onGap(shards & lackedBy(data, region), snapshot);
            }
            for (long rest = shards; rest != 0; rest &= rest - 1) {
                through[Long.numberOfTrailingZeros(rest)] = snapshot;
            }
            advanced |= shards != 0;
        }
        return advanced;
    }

    /** Makes the sessions match the regions and the sources. */
    private void reconcile() {
        Map<String, Long> wanted = regions.isEmpty() ? new TreeMap<>() : sources.shardsByNode();
        sessions.keySet().forEach(node -> wanted.putIfAbsent(node, 0L));
        if (sessions.values().stream().allMatch(session -> session.shards == 0)) {
            sources.excuse(Masks.ALL, env.nanos());
        }
        wanted.forEach((node, shards) -> {
            LedgerSession session = sessions.get(node);
            if (session != null && session.shards != 0) {
                if (session.shards != shards || regionsChanged) {
                    session.amend(shards, wanted(shards));
                }
            } else if (shards != 0) {
                subscribe(node, shards);
            }
        });
        regionsChanged = false;
    }

    private void subscribe(String node, long shards) {
        sessions.put(node, new LedgerSession(env, node, shards, wanted(shards), windowBytes));
    }

    private FeedSubscribe.Builder wanted(long shards) {
        FeedSubscribe.Builder wanted =
                FeedSubscribe.newBuilder().setNumber(++lastAmendment).setEmpty(shards);
        Progress.tell(shards, through, wanted::addSince);
        regions.forEach((id, region) -> {
            wanted.addRegionsBuilder().setId(id).setBounds(Boxes.toWire(region.box));
            wanted.setEmpty(wanted.getEmpty() & ~region.received.begun());
        });
        return wanted;
    }

    /** Regions that queries wait for come first, and alone. */
    private FeedOrder.Builder lacks(long shards) {
        FeedOrder.Builder order = FeedOrder.newBuilder()
                .setBytes(windowBytes)
                .setPressing(
                        regions.values().stream().anyMatch(region -> region.isPressing() && region.lacksAnyOf(shards)));
        regions.forEach((id, region) -> {
            if (region.lacksAnyOf(shards) && region.isPressing() == order.getPressing()) {
                order.addRegions(region.received.toWire().setRegion(id));
            }
        });
        return order;
    }
}
