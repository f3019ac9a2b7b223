package io.starling.verify.fences;

import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceEvent;
import java.util.function.Consumer;

/** Checks of one reader's frames that snapshots never fall, and that no event comes after the progress that covered it. */
public final class EventOrder {
    private long through;

    public void check(EventsFrame frame, Consumer<String> complaints) {
        for (FenceEvent event : frame.getEventsList()) {
            if (event.getSnapshot() <= through) {
                complaints.accept(Visits.describe(event) + " of " + event.getId() + " in " + event.getFence()
                        + " came after all events through " + through);
            }
            through = Math.max(through, event.getSnapshot() - 1);
        }
        through = Math.max(through, frame.getProgress());
    }

    /** The snapshot up to which the reader must have got every event. */
    public long through() {
        return through;
    }
}
