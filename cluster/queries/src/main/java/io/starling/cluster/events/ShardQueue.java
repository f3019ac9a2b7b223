package io.starling.cluster.events;

import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.ShardEvents;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One reader's events of one shard that have been fetched and not yet passed on, and where the next ones begin. */
final class ShardQueue {
    final int shard;

    /** All events up to this snapshot have been fetched, and {@link #skip} of the one a microsecond later. */
    long through;

    int skip;
    int bytes;

    /** A copy has shown that it keeps the events from here on. */
    boolean confirmed;

    /** Chooses the copy. */
    int attempt;

    /** The token of the ask that it waits for, or 0. */
    long awaited;

    /** The copies that no longer have the next event, with the snapshot after which they have all. */
    final Map<String, Long> keptAfter = new TreeMap<>();

    /** Up to where one of those has let events go for good. It may still be fetching later ones. */
    long goneThrough;

    /** One of those knows that all the events which it lacks have expired. */
    boolean expired;

    /** If this is beyond {@link #through}, no copy has an event in between. */
    long givenUpThrough;

    private final ArrayDeque<EventRun> runs = new ArrayDeque<>(2);

    ShardQueue(int shard, Position after) {
        this.shard = shard;
        through = shard < after.shard() ? after.snapshot() : after.snapshot() - 1;
        skip = shard == after.shard() ? after.ordinal() + 1 : 0;
    }

    EventsFrom from() {
        return EventsFrom.newBuilder()
                .setShard(shard)
                .setAfter(through)
                .setSkip(skip)
                .build();
    }

    boolean isContinuedBy(ShardEvents answer) {
        return answer.getFrom().getAfter() == through && answer.getFrom().getSkip() == skip;
    }

    /** Takes an answer that continues it. Returns whether that brought it further. */
    boolean add(String node, ShardEvents answer) {
        if (answer.getKeptAfter() > through) {
            keptAfter.put(node, answer.getKeptAfter());
            goneThrough = Math.max(goneThrough, answer.getGoneThrough());
            expired |= !answer.getUnexpired();
            givenUpThrough = answer.getGivenUp() ? answer.getKeptAfter() : givenUpThrough;
            return false;
        }
        boolean further = answer.getThrough() > through || !answer.getEvents().isEmpty();
        confirmed = true;
        keptAfter.clear();
        expired = false;
        long last = through + 1;
        int ofLast = skip;
        if (!answer.getEvents().isEmpty()) {
            byte[] events = answer.getEvents().toByteArray();
            var all = new EventRun(shard, events, 0, events.length, last, skip - 1);
            runs.add(all.takeThrough(Long.MAX_VALUE));
            bytes += events.length;
            last = all.snapshot;
            ofLast = all.ordinal + 1;
        }
        boolean whole = last <= answer.getThrough();
        through = whole ? answer.getThrough() : last - 1;
        skip = whole ? 0 : ofLast;
        return further;
    }

    /** Does without the events up to this snapshot that it has not fetched. */
    void skipThrough(long snapshot) {
        through = snapshot;
        skip = 0;
        keptAfter.clear();
        expired = false;
    }

    /** It has no event to pass on up to this snapshot. */
    long emptyThrough() {
        return runs.isEmpty() ? through : runs.element().snapshot - 1;
    }

    /** Moves the events up to this snapshot to the list. */
    void takeThrough(long snapshot, List<EventRun> into) {
        while (!runs.isEmpty() && runs.element().snapshot <= snapshot) {
            EventRun taken = runs.element().takeThrough(snapshot);
            bytes -= taken.bytesLeft();
            into.add(taken);
            if (runs.element().isOver()) {
                runs.remove();
            }
        }
    }
}
