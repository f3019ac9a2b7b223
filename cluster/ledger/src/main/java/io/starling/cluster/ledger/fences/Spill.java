package io.starling.cluster.ledger.fences;

import io.starling.cluster.wire.EventRun;
import java.util.function.Consumer;

/** Takes the events of one step that has too many for the memory. Steps before level 6 may have any number. */
public interface Spill {
    /** Up to this size a step's events are one record, which is all that release 0.6.0 can read or send. */
    int MOST_RECORD_BYTES = 60 << 20;

    void putAside(EventRun run);

    /** In the order in which they were put aside. */
    void forEach(Consumer<EventRun> reader);

    /** Takes all events once more, in their final order. */
    void keep(EventRun run);

    /** What it was to keep is durable on return. */
    void end();
}
