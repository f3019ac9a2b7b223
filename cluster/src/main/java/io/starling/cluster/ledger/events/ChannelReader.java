package io.starling.cluster.ledger.events;

import com.google.protobuf.ByteString;
import io.starling.api.Fields;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.ShardEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Picks one channel's next events from a shard's records. */
final class ChannelReader implements Predicate<EventRecord> {
    /** A reader of a quiet channel gets an answer after so much of the others. */
    private static final int MOST_PASSED_BYTES = 512 << 10;

    private final String channel;
    private final EventsFrom from;
    private final List<ByteString> events = new ArrayList<>();
    private long through;
    private int skip;
    private int room;
    private int passedBytes;

    ChannelReader(String channel, EventsFrom from, int mostBytes) {
        this.channel = channel;
        this.from = from;
        through = from.getAfter();
        skip = from.getSkip();
        room = Math.max(1, mostBytes);
    }

    /** Returns whether it wants the next record. */
    @Override
    public boolean test(EventRecord record) {
        for (EventRun run : record.getRunsList()) {
            if (run.getSnapshot() > through && run.getChannel().equals(channel)) {
                through = run.getSnapshot() - 1;
                if (room <= 0 || !take(run.getEvents())) {
                    return false;
                }
                through++;
            }
            passedBytes += run.getSnapshot() > from.getAfter() ? run.getEvents().size() : 0;
        }
        through = record.getThrough();
        return room > 0 && passedBytes < MOST_PASSED_BYTES;
    }

    /** No event lies between the copy's last and its snapshot. */
    ShardEvents.Builder result(EventCopy copy) {
        return ShardEvents.newBuilder()
                .setFrom(from)
                .setEvents(ByteString.copyFrom(events))
                .setThrough(through >= copy.lastEvent() ? Math.max(through, copy.snapshot()) : through);
    }

    /** Returns whether it took the run's last event. */
    private boolean take(ByteString run) {
        int start = 0;
        int end = run.size();
        if (skip > 0 || run.size() > room) {
            var event = new Fields(run.toByteArray(), 0, run.size());
            for (; skip > 0 && event.next(); skip--) {
                start = event.end();
            }
            skip = 0;
            for (end = start; end - start < room && event.next(); ) {
                end = event.end();
            }
        }
        events.add(run.substring(start, end));
        room -= end - start;
        return end == run.size();
    }
}
