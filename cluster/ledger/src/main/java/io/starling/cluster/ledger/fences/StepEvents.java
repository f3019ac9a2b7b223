package io.starling.cluster.ledger.fences;

import com.google.protobuf.ByteString;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceEvent.Kind;
import io.starling.api.v1.FenceEvent.Reason;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.rows.StreamHash;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.model.SpacePrefix;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The events that one table makes in the step under way, by channel, and what it remembers of all earlier ones. */
final class StepEvents {
    /** Once a step has begun to spill. */
    private static final int MOST_HELD_BYTES = 16 << 20;

    /** That of the step under way. */
    long snapshot;
    /** Of the last event, or 0. */
    long lastSnapshot;
    /** Of all events so far, so that a digest covers them. */
    long hash;

    /** It gets the step's record without runs. Without it, all events stay in memory. */
    @Nullable
    Function<EventRecord, Spill> spills;

    private final Map<String, Channel> byChannel = new LinkedHashMap<>();
    private int count;
    private long heldBytes;
    private @Nullable Spill spill;

    private static final class Channel {
        final String name;
        /** An encoded {@link EventList}. */
        ByteString.Output held = ByteString.newOutput();
        /** With those that are put aside. */
        long bytes;

        Channel(String name) {
            this.name = name;
        }

        EventRun takeHeld(long snapshot) {
            ByteString events = held.toByteString();
            held = ByteString.newOutput(0);
            return EventRun.newBuilder()
                    .setSnapshot(snapshot)
                    .setChannel(name)
                    .setEvents(events)
                    .build();
        }
    }

    /** In this step so far. */
    int count() {
        return count;
    }

    FenceEvent.Builder event(Edition fence, ByteString id, Kind kind, Reason reason, Sighting seen) {
        return FenceEvent.newBuilder()
                .setSnapshot(snapshot)
                .setFence(SpacePrefix.plain(fence.name))
                .setId(id.toStringUtf8())
                .setKind(kind)
                .setReason(reason)
                .setEpoch(seen.epoch())
                .setSeq(seen.seq())
                .setLonE7(seen.lonE7())
                .setLatE7(seen.latE7())
                .setTime(seen.millis());
    }

    void add(Edition fence, FenceEvent.Builder event) {
        byte[] bytes = EventList.newBuilder().addEvents(event).build().toByteArray();
        Channel channel = byChannel.computeIfAbsent(fence.channel, Channel::new);
        channel.held.write(bytes, 0, bytes.length);
        channel.bytes += bytes.length;
        heldBytes += bytes.length;
        count++;
        if (spill == null && spills != null && heldBytes > Spill.MOST_RECORD_BYTES) {
            spill = spills.apply(head().build());
        }
        if (spill != null && heldBytes > MOST_HELD_BYTES) {
            putAside(spill);
        }
    }

    /** Ends the step, and returns its events if it had any. The record has no runs if a {@link Spill} has kept them. */
    @Nullable
    EventRecord take() {
        if (count == 0) {
            return null;
        }
        EventRecord.Builder record = head();
        if (spill == null) {
            byChannel.values().forEach(channel -> record.addRuns(takeWhole(channel)));
        } else {
            putAside(spill);
            keepByChannel(spill);
            spill.end();
            spill = null;
        }
        byChannel.clear();
        count = 0;
        heldBytes = 0;
        lastSnapshot = snapshot;
        return record.build();
    }

    private EventRecord.Builder head() {
        return EventRecord.newBuilder().setAfter(lastSnapshot).setThrough(snapshot);
    }

    private void putAside(Spill to) {
        byChannel.values().stream()
                .filter(channel -> channel.held.size() > 0)
                .forEach(channel -> to.putAside(channel.takeHeld(snapshot)));
        heldBytes = 0;
    }

    /** Each pass streams one channel, and gathers as many of the next as the memory allows. */
    private void keepByChannel(Spill from) {
        var rest = new ArrayDeque<>(byChannel.values());
        while (!rest.isEmpty()) {
            Channel streamed = rest.remove();
            Map<String, Channel> gathered = new LinkedHashMap<>();
            for (long room = MOST_HELD_BYTES;
                    !rest.isEmpty() && rest.element().bytes <= room;
                    room -= rest.remove().bytes) {
                gathered.put(rest.element().name, rest.element());
            }
            var ofStreamed = new StreamHash(streamed.bytes, hash + streamed.name.hashCode());
            from.forEach(run -> {
                Channel later = gathered.get(run.getChannel());
                if (later != null) {
                    later.held.write(
                            run.getEvents().toByteArray(), 0, run.getEvents().size());
                } else if (run.getChannel().equals(streamed.name)) {
                    ofStreamed.add(run.getEvents());
                    from.keep(run);
                }
            });
            hash = ofStreamed.value();
            gathered.values().forEach(channel -> from.keep(takeWhole(channel)));
        }
    }

    private EventRun takeWhole(Channel channel) {
        EventRun run = channel.takeHeld(snapshot);
        var ofRun = new StreamHash(channel.bytes, hash + channel.name.hashCode());
        ofRun.add(run.getEvents());
        hash = ofRun.value();
        return run;
    }
}
