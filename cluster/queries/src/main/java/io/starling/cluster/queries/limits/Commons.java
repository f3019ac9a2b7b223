package io.starling.cluster.queries.limits;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.memory.Share;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.queries.roads.Atlas;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** One actor's way to what it shares with the gateway's others. All must name the same limit for the same use. */
public final class Commons {
    /** What is let in only while it fits. */
    public enum Room {
        STANDING_QUERIES,
        ONE_SHOTS,
        SCOUTS,
        MIRRORS
    }

    /** What is counted one by one. */
    public enum Count {
        STREAMS,
        STANDING_QUERIES,
        OPERATION_BYTES,
        ASKERS_OF_FIRST_RESULTS
    }

    /** What is counted for each space too. */
    public enum Calls {
        ONE_SHOTS,
        QUERIES_IN_BATCHES
    }

    /** What fills and empties too often for that. */
    public enum Buffer {
        HELD_RESULTS,
        LATE_RESULTS,
        BACKLOGS,
        SIGHTINGS
    }

    private static final class Accounts {
        final Atlas atlas = new Atlas();
        final Map<Room, SharedRoom.Family> rooms = new ConcurrentHashMap<>();
        final Map<Count, AtomicLong> counts = new ConcurrentHashMap<>();
        final Map<Calls, SharedCount> calls = new ConcurrentHashMap<>();
        final Map<Buffer, AtomicLongArray> buffers = new ConcurrentHashMap<>();
        final Map<String, AtomicLongArray> startsByHost = new ConcurrentHashMap<>();
        final Map<Integer, AtomicLongArray> guessesBySize = new ConcurrentHashMap<>();
    }

    /** Which of the gateway's actors this is, from 0. */
    public final int actor;

    public final int actors;

    /** The most that the node's heap can hold, of which queries get shares. */
    public final long heapBytes;

    public final MirrorLimits mirrorLimits;
    public final Atlas atlas;

    private final Accounts accounts;
    private long chargedBytes;

    private Commons(int actor, int actors, long heapBytes, MirrorLimits mirrorLimits, Accounts accounts) {
        this.actor = actor;
        this.actors = actors;
        this.heapBytes = heapBytes;
        this.mirrorLimits = mirrorLimits;
        this.accounts = accounts;
        atlas = accounts.atlas;
    }

    /** Returns one for each actor. */
    public static List<Commons> among(int actors, long heapBytes) {
        return among(actors, heapBytes, MirrorLimits.forHeap(heapBytes));
    }

    public static List<Commons> among(int actors, long heapBytes, MirrorLimits mirrorLimits) {
        var accounts = new Accounts();
        return IntStream.range(0, actors)
                .mapToObj(actor -> new Commons(actor, actors, heapBytes, mirrorLimits, accounts))
                .toList();
    }

    public SharedRoom room(Room use, NodeRoom node, int heapParts) {
        return accounts.rooms
                .computeIfAbsent(use, first -> new SharedRoom.Family(node, heapBytes / heapParts))
                .join();
    }

    public AtomicLong count(Count use) {
        return accounts.counts.computeIfAbsent(use, first -> new AtomicLong());
    }

    public SharedCount count(Calls use, int most) {
        return accounts.calls.computeIfAbsent(use, first -> new SharedCount(most));
    }

    public Share share(Buffer use, long limitBytes) {
        return new Share(
                accounts.buffers.computeIfAbsent(use, first -> new AtomicLongArray(actors)), actor, limitBytes);
    }

    /** Charges the node for what this actor has last said of its buffers. They grow by doubling, so they take up to twice that. */
    public void chargeBuffers(NodeRoom node) {
        long bytes = 0;
        for (AtomicLongArray used : accounts.buffers.values()) {
            bytes += 2 * used.get(actor);
        }
        if (bytes != chargedBytes) {
            node.charge(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }

    /** A table of hints that any actor may overwrite, so that each learns from all. It is made at the first call. */
    public AtomicLongArray guesses(int size) {
        return accounts.guessesBySize.computeIfAbsent(size, AtomicLongArray::new);
    }

    /** Of the parts that a host has yet to start for the gateway. */
    public Share startsAt(String host, int limit) {
        return new Share(
                accounts.startsByHost.computeIfAbsent(host, first -> new AtomicLongArray(actors)), actor, limit);
    }
}
