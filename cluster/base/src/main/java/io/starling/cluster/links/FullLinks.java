package io.starling.cluster.links;

import io.starling.cluster.env.RecentShare;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What all of a node's links know of live messages that wait. Any thread may use it. */
public final class FullLinks {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Senders hold back once they have a backlog, so even a link that limits them is often free of one. */
    private static final double FULL_SHARE = 0.25;

    /** A few rounds, in which a link that is still late says so again. */
    static final long PRESSED_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private final Map<String, Peer> peers = new TreeMap<>();
    private final Map<String, Long> heardNanos = new ConcurrentHashMap<>();
    private volatile long pressedUntilNanos;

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

    public FullLinks(long nowNanos) {
        pressedUntilNanos = nowNanos - MEMORY_NANOS;
    }

    /** Live messages from this node or to it have queued on their way. */
    public void onLate(long nowNanos) {
        pressedUntilNanos = nowNanos + PRESSED_NANOS;
    }

    /** Whether repair from this node or to it should give way. */
    public boolean isPressed(long nowNanos) {
        return nowNanos - pressedUntilNanos < 0;
    }

    /** Some bytes have come from the node. */
    public void onHeard(String node, long nowNanos) {
        heardNanos.put(node, nowNanos);
    }

    /** As {@code Env.silenceOnFullLink} says. */
    public synchronized long silenceOnFullLink(String node, long nowNanos) {
        Long heard = heardNanos.get(node);
        boolean full = nowNanos - pressedUntilNanos < MEMORY_NANOS
                || peers.values().stream().anyMatch(peer -> peer.fullQueues > 0);
        return heard != null && full ? Math.max(0, nowNanos - heard) : Long.MAX_VALUE;
    }

    public synchronized List<String> nodes(long nowNanos) {
        heardNanos.values().removeIf(nanos -> nowNanos - nanos > MEMORY_NANOS);
        if (peers.isEmpty()) {
            return List.of();
        }
        peers.values().removeIf(peer -> peer.shareAt(nowNanos) < FULL_SHARE / 100 && peer.fullQueues == 0);
        return peers.entrySet().stream()
                .filter(peer -> peer.getValue().share.get() > FULL_SHARE)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Live messages for the node have begun or ceased to wait for their window. */
    synchronized void onChange(String node, boolean full, long nowNanos) {
        Peer peer = peers.computeIfAbsent(node, name -> new Peer(nowNanos));
        var unused = peer.shareAt(nowNanos);
        peer.fullQueues += full ? 1 : -1;
    }
}
