package io.starling.cluster.ledger.fences;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceEvent.Kind;
import io.starling.api.v1.FenceEvent.Reason;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.model.SpacePrefix;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The events that one table makes in the step under way, by channel, and what it remembers of all earlier ones. */
final class StepEvents {
    /** That of the step under way. */
    long snapshot;
    /** Of the last event, or 0. */
    long lastSnapshot;
    /** Of all events so far, so that a digest covers them. */
    long hash;

    private final Map<String, EventList.Builder> byChannel = new LinkedHashMap<>();
    private int count;

    /** In this step so far. */
    int count() {
        return count;
    }

    FenceEvent.Builder event(Edition fence, ByteString id, Kind kind, Reason reason, Sighting seen) {
        return FenceEvent.newBuilder()
                .setSnapshot(snapshot)
                .setFence(SpacePrefix.plain(fence.name))
                .setIdBytes(id)
                .setKind(kind)
                .setReason(reason)
                .setEpoch(seen.epoch())
                .setSeq(seen.seq())
                .setLonE7(seen.lonE7())
                .setLatE7(seen.latE7())
                .setTime(seen.millis());
    }

    void add(Edition fence, FenceEvent.Builder event) {
        byChannel
                .computeIfAbsent(fence.channel, channel -> EventList.newBuilder())
                .addEvents(event);
        count++;
    }

    /** Ends the step, and returns its events if it had any. */
    @Nullable
    EventRecord take() {
        if (count == 0) {
            return null;
        }
        var record = EventRecord.newBuilder().setAfter(lastSnapshot).setThrough(snapshot);
        byChannel.forEach((channel, events) -> {
            byte[] bytes = events.build().toByteArray();
            hash = IdBytes.longHash(bytes, 0, bytes.length, hash + channel.hashCode());
            record.addRuns(EventRun.newBuilder()
                    .setSnapshot(snapshot)
                    .setChannel(channel)
                    .setEvents(UnsafeByteOperations.unsafeWrap(bytes)));
        });
        byChannel.clear();
        count = 0;
        lastSnapshot = snapshot;
        return record.build();
    }
}
