package io.starling.cluster.ledger.events;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.RecordsAsk;
import io.starling.cluster.wire.RecordsChunk;
import io.starling.cluster.wire.ShardEvents;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Reads events for gateways, and for peers that lack some. It never passes over a gap without saying so. */
public final class EventServer {
    private static final int MOST_ANSWER_BYTES = 4 << 20;

    /** A copy that is further behind may be new or have been away, and then knows nothing of the gaps that follow it. */
    private static final long MOST_BEHIND_MICROS = SECONDS.toMicros(2);

    private final EventStore store;
    private final EventCopy.All copies;

    public EventServer(EventStore store, EventCopy.All copies) {
        this.store = store;
        this.copies = copies;
    }

    /** The function is as {@link EventRepair#expiredThrough}. */
    public void read(EventsAsk ask, IntToLongFunction expiredThrough, Consumer<EventsResult> reply) {
        var result = EventsResult.newBuilder().setToken(ask.getToken());
        long spaceFloor = store.spaceFloors.of(SpacePrefix.spaceOf(ask.getChannel()));
        int[] open = {1};
        Runnable onPart = () -> {
            if (--open[0] == 0) {
                reply.accept(result.build());
            }
        };
        for (EventsFrom from : ask.getShardsList()) {
            EventCopy copy = copies.get(from.getShard());
            if (copy != null && (!ask.getSeeksOldest() || ask.getWaitFor() - copy.snapshot() <= MOST_BEHIND_MICROS)) {
                open[0]++;
                int mostBytes = Math.min(ask.getMostBytes(), MOST_ANSWER_BYTES) / ask.getShardsCount();
                var reader = new ChannelReader(ask.getChannel(), from, mostBytes);
                LongConsumer then = keptAfter -> {
                    ShardEvents.Builder found = reader.result(copy)
                            .setKeptAfter(keptAfter)
                            .setGoneThrough(keptAfter == 0 ? 0 : store.floor())
                            .setUnexpired(keptAfter > expiredThrough.applyAsLong(from.getShard()));
                    if (reader.thinnedThrough != 0) {
                        long gone = Math.max(reader.thinnedThrough, spaceFloor);
                        found.setKeptAfter(gone).setGoneThrough(gone);
                    }
                    result.addShards(found.setGivenUp(copy.hasGivenUp(from.getAfter(), found.getKeptAfter())));
                    onPart.run();
                };
                long unbrokenAfter = ask.getSeeksOldest()
                        ? endOfOldGaps(
                                store.log(from.getShard()),
                                copy,
                                from.getAfter(),
                                expiredThrough.applyAsLong(from.getShard()))
                        : from.getAfter();
                if (ask.getSeeksOldest() && spaceFloor > unbrokenAfter) {
                    reader.thinnedThrough = spaceFloor; // Records from before the space began do not show its gap.
                    then.accept(0);
                } else if (unbrokenAfter > from.getAfter()) {
                    then.accept(unbrokenAfter);
                } else {
                    read(from.getShard(), copy, from.getAfter(), reader, then);
                }
            }
        }
        onPart.run();
    }

    /** A node that does not keep the shard gives what it still has, and will get no more. */
    public void read(RecordsAsk ask, Consumer<RecordsChunk> reply) {
        if (!Shards.isValid(ask.getShard())) {
            return;
        }
        EventCopy copy = Objects.requireNonNullElse(
                copies.get(ask.getShard()), new EventCopy(ask.getThrough(), ask.getThrough(), List.of()));
        var chunk = RecordsChunk.newBuilder().setAsk(ask).setExpiredThrough(store.expiredThrough());
        var reader = new ChunkReader(chunk);
        read(
                ask.getShard(),
                copy,
                ask.getAfter(),
                reader,
                keptAfter -> reply.accept(chunk.setKeptAfter(keptAfter).build()));
    }

    /** A node that was away keeps old events for a while, though those that followed may have expired everywhere. */
    private static long endOfOldGaps(EventLog log, EventCopy copy, long after, long expiredThrough) {
        long end = after;
        for (long gap = log.firstGap(end); gap < Math.min(expiredThrough, copy.lastEvent()); gap = log.firstGap(end)) {
            end = log.endOfGap(gap, copy.lastEvent());
        }
        return end;
    }

    /** The task gets the end of the gap that the snapshot lies in, or else 0. */
    private void read(int shard, EventCopy copy, long after, Predicate<EventRecord> reader, LongConsumer then) {
        if (after >= copy.lastEvent() && copy.snapshot() >= after) {
            then.accept(0);
        } else if (!store.log(shard).read(after, reader, () -> then.accept(0))) {
            then.accept(after < copy.lastEvent() ? store.log(shard).endOfGap(after, copy.lastEvent()) : 0);
        }
    }
}
