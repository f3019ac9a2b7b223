package io.starling.cluster.ledger.events;

import com.google.protobuf.ByteString;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.ShardEvents;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;

/** Picks one channel's next events from a shard's records. */
final class ChannelReader implements PieceFile.Seeker {
    /** A reader of a quiet channel gets an answer after so much of the others. */
    private static final int MOST_PASSED_BYTES = 512 << 10;

    /** If its very next event may have been taken out by {@link Thinning}, a snapshot up to which that is so. */
    long thinnedThrough;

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
        long thinned = record.getThinnedOrDefault(SpacePrefix.spaceOf(channel), 0);
        if (thinned > through) {
            thinnedThrough = through == from.getAfter() && events.isEmpty() ? thinned : 0;
            return false;
        }
        for (EventRun run : record.getRunsList()) {
            if (run.getSnapshot() > through && run.getChannel().equals(channel)) {
                through = run.getSnapshot() - 1;
                if (room <= 0 || !take(run)) {
                    return false;
                }
                if (!run.getContinued()) {
                    through++;
                    skip = 0;
                }
            }
            passedBytes += run.getSnapshot() > from.getAfter() ? run.getEvents().size() : 0;
        }
        if (record.getMore()) {
            return room > 0 && through < record.getThrough();
        }
        through = record.getThrough();
        return room > 0 && passedBytes < MOST_PASSED_BYTES;
    }

    @Override
    public boolean mayStartAt(int piece, EventRun run) {
        return run.getSnapshot() == through + 1 && run.getChannel().equals(channel) && run.getSkipped() <= skip;
    }

    /** No event lies between the copy's last and its snapshot. */
    ShardEvents.Builder result(EventCopy copy) {
        return ShardEvents.newBuilder()
                .setFrom(from)
                .setEvents(ByteString.copyFrom(events))
                .setThrough(through >= copy.lastEvent() ? Math.max(through, copy.snapshot()) : through);
    }

    /** Returns whether it took the run's last event. */
    private boolean take(EventRun run) {
        ByteString all = run.getEvents();
        ByteString rest = skip == 0
                ? all
                : all.substring(
                        Pieces.prefix(all, skip - run.getSkipped(), all.size()).end());
        int end = rest.size() <= room
                ? rest.size()
                : Pieces.prefix(rest, Integer.MAX_VALUE, room).end();
        // A part is copied, or it would keep its whole record in memory.
        events.add(
                end == all.size()
                        ? all
                        : ByteString.copyFrom(rest.substring(0, end).toByteArray()));
        room -= end;
        return end == rest.size();
    }
}
