package io.starling.cluster.events;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.v1.EventsRequest;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.writes.StampClock;
import io.starling.model.SpacePrefix;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One reader's way through a channel. The order of events is by snapshot, shard and ordinal, so an event is passed on once
 * every shard has been fetched up to its place. That order is the same at every gateway, and from every copy.
 */
final class EventReader extends Errand implements FencePort.Events {
    private static final String NOW = "now";
    private static final Pattern SINCE = Pattern.compile("since-(\\d{1,18})");
    private static final long PROGRESS_NANOS = MILLISECONDS.toNanos(50);

    private final String channel;
    private final boolean fromNow;
    private final OptionalLong sinceMillis;
    private final Cursors.@Nullable Parsed after;
    /** It has been told of a gap up to this snapshot, and goes on without the missing events. */
    private final long excusedThrough;

    private final List<ShardQueue> queues = new ArrayList<>();
    private final EventFetcher fetcher;

    /** All before it has been passed on. */
    private Position position = Position.endOf(0);

    private boolean begun;
    private long repliedNanos;
    private FencePort.@Nullable EventsReply waiting;
    private Consumer<FencePort.EventsReply> ending = reply -> {};

    EventReader(FenceReads reads, EventsRequest request) {
        super(reads);
        channel = request.getChannel();
        Matcher since = SINCE.matcher(request.getAfter());
        sinceMillis = since.matches() ? OptionalLong.of(Long.parseLong(since.group(1))) : OptionalLong.empty();
        fromNow = sinceMillis.isPresent() || request.getAfter().equals(NOW);
        after = fromNow || request.getAfter().isEmpty() ? null : Cursors.parse(request.getAfter(), channel);
        excusedThrough = after == null ? 0 : after.excusedThrough();
        fetcher = new EventFetcher(this, channel, queues);
    }

    @Override
    public void next(FencePort.EventsReply reply) {
        reads.env.execute(() -> {
            if (over) {
                ending.accept(reply);
            } else {
                waiting = reply;
                advance(reads.env.nanos());
            }
        });
    }

    @Override
    public void close() {
        reads.env.execute(() -> end(reply -> {}));
    }

    @Override
    void fail(String reason) {
        end(reply -> reply.batch().unavailable(reason));
    }

    @Override
    void advance(long nowNanos) {
        if (reads.timeline.spaces.isDeleted(space())) {
            fail("The space has been deleted.");
        } else if (!begun) {
            failure(arrivedNanos, nowNanos).ifPresent(this::fail);
        }
        if (!over && queues.isEmpty()) {
            findStart();
        }
        if (!queues.isEmpty()) {
            passOn(nowNanos);
            fetcher.fetch(nowNanos);
        }
    }

    @Override
    void onAnswer(String node, FenceMessage answer, long nowNanos) {
        fetcher.onAnswer(node, answer.getEventsResult(), nowNanos);
        long missingThrough = 0;
        boolean expired = true;
        // A gap from before its space was made has none of its events.
        long made = reads.timeline.spaces.numbered(space()).map(Account::made).orElse(0L);
        for (ShardQueue queue : queues) {
            long end = endOfLoss(queue, nowNanos).orElse(0);
            if (end > Math.max(excusedThrough, made)) {
                missingThrough = Math.max(missingThrough, end);
                expired &= queue.expired || end <= queue.goneThrough;
            } else if (end != 0) {
                queue.skipThrough(end);
            }
        }
        if (missingThrough != 0) {
            onGap(missingThrough, expired);
        }
    }

    @Override
    void onLoss(String node) {
        fetcher.onLoss(node);
    }

    private void findStart() {
        if (after != null) {
            Position start = after.position();
            after.foreignTo(reads.cluster)
                    .ifPresentOrElse(why -> end(reply -> reply.gone().accept(why)), () -> startAt(start));
        } else if (!fromNow) {
            startAt(Position.endOf(0));
        } else if (hasPassedBarrier()) {
            long floor = reads.barrier.floor();
            (sinceMillis.isEmpty()
                            ? OptionalLong.of(floor)
                            : StampClock.snapshotAt(sinceMillis.getAsLong(), reads.cluster, floor))
                    .ifPresentOrElse(
                            snapshot -> startAt(Position.endOf(Math.min(snapshot, floor))),
                            () -> end(reply -> reply.gone().accept("that time is not of this cluster's clock")));
        }
    }

    private void startAt(Position start) {
        position = start;
        queues.clear();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            queues.add(new ShardQueue(shard, start));
        }
    }

    int space() {
        return SpacePrefix.spaceOf(channel);
    }

    boolean seeksOldest() {
        return after == null && !fromNow && !begun;
    }

    /** A reader waits for a silent copy that may have its events. One without a place need not, if others have deleted them. */
    private OptionalLong endOfLoss(ShardQueue queue, long nowNanos) {
        if (queue.keptAfter.isEmpty()) {
            return OptionalLong.empty();
        } else if (queue.givenUpThrough > queue.through) {
            return OptionalLong.of(queue.givenUpThrough);
        }
        long kept = Collections.min(queue.keptAfter.values());
        if (queue.keptAfter.keySet().containsAll(reads.shardMap.copies(queue.shard))) {
            return OptionalLong.of(kept);
        }
        boolean impatient = seeksOldest() && queue.keptAfter.size() > 1 && nowNanos - arrivedNanos > 4 * HEDGE_NANOS;
        return impatient && queue.goneThrough > queue.through
                ? OptionalLong.of(Math.min(kept, queue.goneThrough))
                : OptionalLong.empty();
    }

    private void onGap(long through, boolean expired) {
        if (expired && seeksOldest()) {
            startAt(Position.endOf(through));
            return;
        }
        String cause = expired
                ? "the cursor is from " + time(position.snapshot()) + ", but events are kept only from " + time(through)
                        + " on; read without a cursor to begin there"
                : "some events up to " + time(through)
                        + " are on no member's disk; start any node that still has them, unless `recover` has given it up";
        String why = cause + ", or go on with those that are left after the cursor "
                + new Cursors(reads.cluster, channel, through).text(position) + " and ask for the fences' members";
        end(reply -> reply.gone().accept(why));
    }

    private void passOn(long nowNanos) {
        FencePort.EventsReply reply = waiting;
        if (reply == null || (!begun && !queues.stream().allMatch(queue -> queue.confirmed))) {
            return;
        }
        String start = after == null && !begun ? cursorBeforeAll() : "";
        ShardQueue last = queues.get(0);
        for (ShardQueue queue : queues) {
            last = queue.through < last.through ? queue : last;
        }
        // One snapshot may have more events than the queues hold, so it is passed on as far as it is known.
        boolean within = last.skip > 0;
        List<EventRun> runs = new ArrayList<>();
        for (ShardQueue queue : queues) {
            queue.takeThrough(last.through + (within && queue.shard <= last.shard ? 1 : 0), runs);
        }
        if (runs.isEmpty() && begun && nowNanos - repliedNanos < PROGRESS_NANOS) {
            return;
        }
        Position reached =
                within ? new Position(last.through + 1, last.shard, last.skip - 1) : Position.endOf(last.through);
        var cursors = new Cursors(reads.cluster, channel, position.snapshot() <= excusedThrough ? excusedThrough : 0);
        position = reached.compareTo(position) > 0 ? reached : position;
        begun = true;
        repliedNanos = nowNanos;
        waiting = null;
        int bytes = runs.stream().mapToInt(EventRun::bytesLeft).sum();
        reads.sentBytes.accept(bytes);
        boolean stale = reads.timeline.isStale(space(), last.through, nowNanos);
        reply.batch().done(new MergedEvents(runs, cursors, start, cursors.text(position), last.through, stale));
    }

    /** The latest such one, which the retention reaches last. */
    private String cursorBeforeAll() {
        long snapshot =
                queues.stream().mapToLong(ShardQueue::emptyThrough).min().orElseThrow();
        return new Cursors(reads.cluster, channel).text(Position.endOf(snapshot));
    }

    private void end(Consumer<FencePort.EventsReply> how) {
        over = true;
        ending = how;
        queues.clear();
        if (waiting != null) {
            how.accept(waiting);
            waiting = null;
        }
    }

    private static Instant time(long snapshot) {
        return Instant.ofEpochMilli(snapshot / 1000);
    }
}
