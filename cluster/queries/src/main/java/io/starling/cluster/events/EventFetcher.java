package io.starling.cluster.events;

import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.ShardEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps one reader's queues filled. It reads each shard from one copy, and turns to the next when that is late, behind or
 * lacks the events. A node has one ask at a time, so a slow one gets no more work, and a full queue asks for nothing.
 */
final class EventFetcher {
    private final EventReader errand;
    private final FenceReads reads;
    private final String channel;
    private final List<ShardQueue> queues;
    private final Map<String, Ask> open = new TreeMap<>();

    /** When each node whose last answer showed no backlog was asked. */
    private final Map<String, Long> polledNanos = new TreeMap<>();

    /** How long a useful answer has lately taken at most. On a narrow link, asking other copies would only add to that. */
    private long answerNanos;

    private record Ask(long token, long sentNanos, long waitFor) {}

    EventFetcher(EventReader errand, String channel, List<ShardQueue> queues) {
        this.errand = errand;
        this.reads = errand.reads;
        this.channel = channel;
        this.queues = queues;
    }

    void fetch(long nowNanos) {
        long lateNanos = Math.max(Errand.HEDGE_NANOS, 2 * answerNanos);
        Set<String> late = new TreeSet<>();
        open.forEach((node, ask) -> {
            if (nowNanos - ask.sentNanos > lateNanos) {
                late.add(node);
                turnFrom(ask);
            }
        });
        // A node that has not read its disk yet ignores asks, and only its sender hears of a lost answer.
        open.values().removeIf(ask -> nowNanos - ask.sentNanos > 10 * lateNanos);
        int quota = reads.shardQuotaBytes();
        Map<String, List<ShardQueue>> wanted = new TreeMap<>();
        for (ShardQueue queue : queues) {
            if (queue.awaited == 0 && queue.bytes < quota && (!queue.confirmed || queue.through < reads.newest)) {
                source(queue, late)
                        .filter(node -> isFree(node, nowNanos))
                        .ifPresent(node -> wanted.computeIfAbsent(node, key -> new ArrayList<>())
                                .add(queue));
            }
        }
        wanted.forEach((node, hungry) -> ask(node, hungry, quota, nowNanos));
    }

    void onAnswer(String node, EventsResult result, long nowNanos) {
        Ask ask = open.get(node);
        if (ask == null || ask.token != result.getToken()) {
            ask = null;
        }
        boolean useful = false;
        boolean backlog = false;
        for (ShardEvents answer : result.getShardsList()) {
            ShardQueue queue = queues.get(answer.getFrom().getShard());
            if (queue.isContinuedBy(answer) && queue.add(node, answer)) {
                queue.awaited = 0;
                useful = true;
                backlog |= ask != null && queue.through < ask.waitFor;
            }
        }
        if (ask != null) {
            open.remove(node);
            turnFrom(ask);
            answerNanos = useful ? Math.max(nowNanos - ask.sentNanos, answerNanos * 3 / 4) : answerNanos;
        }
        if (backlog) {
            polledNanos.remove(node);
        }
    }

    void onLoss(String node) {
        Ask ask = open.remove(node);
        if (ask != null) {
            turnFrom(ask);
        }
    }

    /** Sends the queues that still wait for this ask on to their next copies. */
    private void turnFrom(Ask ask) {
        for (ShardQueue queue : queues) {
            if (queue.awaited == ask.token) {
                queue.awaited = 0;
                queue.attempt++;
            }
        }
    }

    private Optional<String> source(ShardQueue queue, Set<String> late) {
        List<String> copies = reads.shardMap.copies(queue.shard);
        for (int tried = 0; tried < copies.size(); tried++, queue.attempt++) {
            String node = copies.get(Math.floorMod(queue.attempt, copies.size()));
            if (!late.contains(node)) {
                return Optional.of(node);
            }
        }
        return Optional.empty();
    }

    private boolean isFree(String node, long nowNanos) {
        Long polled = polledNanos.get(node);
        return !open.containsKey(node) && (polled == null || nowNanos - polled >= reads.pollNanos());
    }

    private void ask(String node, List<ShardQueue> hungry, int quota, long nowNanos) {
        var ask = new Ask(errand.nextToken(), nowNanos, reads.newest);
        var message = EventsAsk.newBuilder()
                .setToken(ask.token)
                .setChannel(channel)
                .setMostBytes(quota * hungry.size())
                .setSeeksOldest(errand.seeksOldest())
                .setWaitFor(ask.waitFor);
        for (ShardQueue queue : hungry) {
            queue.awaited = ask.token;
            message.addShards(queue.from());
        }
        open.put(node, ask);
        polledNanos.put(node, nowNanos);
        errand.ask(node, FenceMessage.newBuilder().setEventsAsk(message));
    }
}
