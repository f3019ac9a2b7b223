package io.starling.verify.drive;

import io.grpc.Context;
import io.grpc.Status;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.EventsRequest;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads a channel at one gateway after another. It moves on when a call ends or has lasted a while, and sometimes in the middle of a frame. */
final class EventFollower {
    private static final int LONGEST_STAY_MS = 4000;
    private static final int PAUSE_MS = 100;
    private static final double BROKEN_FRAME_SHARE = 0.01;

    final String name;

    /** It has all events up to this snapshot. */
    long progress;

    Status lastEnd = Status.OK;

    private final List<Gateway> gateways;
    private final Inputs inputs;
    private String cursor;
    private int calls;

    EventFollower(String name, List<Gateway> gateways, Inputs inputs, String cursor) {
        this.name = name;
        this.gateways = gateways;
        this.inputs = inputs;
        this.cursor = cursor;
        calls = inputs.random.nextInt(gateways.size());
    }

    void read() {
        Gateway gateway = gateways.get(calls++ % gateways.size());
        var request = EventsRequest.newBuilder()
                .setChannel(inputs.tag)
                .setAfter(cursor)
                .build();
        Context.CancellableContext call = Context.ROOT.withCancellation();
        call.run(() -> gateway.stub
                .withDeadlineAfter(inputs.random.nextInt(LONGEST_STAY_MS / 4, LONGEST_STAY_MS), TimeUnit.MILLISECONDS)
                .events(request, new Replies<EventsFrame>(frame -> onFrame(gateway, call, frame), status -> {
                    call.close();
                    lastEnd = status;
                    gateway.loop.after(PAUSE_MS, this::read);
                })));
    }

    private void onFrame(Gateway gateway, Context.CancellableContext call, EventsFrame whole) {
        if (call.isCancelled()) {
            return;
        }
        EventsFrame frame = whole;
        if (whole.getEventsCount() > 0 && inputs.chance(BROKEN_FRAME_SHARE)) {
            int taken = 1 + inputs.random.nextInt(whole.getEventsCount());
            frame = EventsFrame.newBuilder()
                    .addAllEvents(whole.getEventsList().subList(0, taken))
                    .setCursor(whole.getEvents(taken - 1).getCursor())
                    .build();
            call.close();
        }
        cursor = frame.getCursor();
        progress = Math.max(progress, frame.getProgress());
        record(gateway.loop, gateway.address, name, frame);
    }

    static void record(Loop loop, String source, String reader, EventsFrame frame) {
        long now = loop.nowMicros();
        loop.record(Event.of(Kind.EVENTS, source, now, now, EventsRequest.getDefaultInstance(), frame)
                .withNote(reader));
    }
}
