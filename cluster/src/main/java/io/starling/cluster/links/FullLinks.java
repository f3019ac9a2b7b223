package io.starling.cluster.links;

import io.starling.cluster.env.RecentShare;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Finds the peers for which a node's live messages keep waiting. Any thread may use it. */
public final class FullLinks {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Senders hold back once they have a backlog, so even a link that limits them is often free of one. */
    private static final double FULL_SHARE = 0.25;

    private final Map<String, Peer> peers = new TreeMap<>();

    private static final class Peer {
        final RecentShare share = new RecentShare(MEMORY_NANOS);
        int fullQueues;
        long countedNanos;

        Peer(long nowNanos) {
            countedNanos = nowNanos;
        }

        double shareAt(long nowNanos) {
            share.add(fullQueues > 0 ? 1 : 0, Math.max(0, nowNanos - countedNanos));
            countedNanos = nowNanos;
            return share.get();
        }
    }

    /** Returns what a queue for this node tells when it becomes full, and when it no longer is. */
    public SendQueue.Gauge gaugeFor(String node) {
        return (full, nowNanos) -> onChange(node, full, nowNanos);
    }

    public synchronized List<String> nodes(long nowNanos) {
        peers.values().removeIf(peer -> peer.shareAt(nowNanos) < FULL_SHARE / 100 && peer.fullQueues == 0);
        return peers.entrySet().stream()
                .filter(peer -> peer.getValue().share.get() > FULL_SHARE)
                .map(Map.Entry::getKey)
                .toList();
    }

    private synchronized void onChange(String node, boolean full, long nowNanos) {
        Peer peer = peers.computeIfAbsent(node, name -> new Peer(nowNanos));
        var unused = peer.shareAt(nowNanos);
        peer.fullQueues += full ? 1 : -1;
    }
}
