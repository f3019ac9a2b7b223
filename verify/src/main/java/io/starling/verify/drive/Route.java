package io.starling.verify.drive;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import java.util.List;
import java.util.function.Consumer;

/** A way for writes to get to the cluster. */
interface Route {
    /** Sends writes in one request, and tells the last one's outcome once: {@code UNKNOWN} if it takes too long. */
    void write(List<Write> writes, Consumer<Outcome> whenKnown);

    /** Records the writes that are still open as unknown. */
    void giveUp();
}
