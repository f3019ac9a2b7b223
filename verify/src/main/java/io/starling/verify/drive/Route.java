package io.starling.verify.drive;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A way for writes to get to the cluster. */
interface Route {
    int WAIT_MS = 1000;

    /** Returns what passes on only the first outcome, which is {@code UNKNOWN} if no other comes in time. */
    static Consumer<Outcome> once(Loop loop, Consumer<Outcome> whenKnown) {
        var told = new AtomicBoolean();
        Consumer<Outcome> tell = outcome -> {
            if (!told.getAndSet(true)) {
                whenKnown.accept(outcome);
            }
        };
        loop.after(WAIT_MS, () -> tell.accept(Outcome.UNKNOWN));
        return tell;
    }

    /** Sends writes in one request, and tells the last one's outcome once: {@code UNKNOWN} if it takes too long. */
    void write(List<Write> writes, Consumer<Outcome> whenKnown);

    /** Records the writes that are still open as unknown. */
    void giveUp();

    /** Whether it may send a write more than once. */
    default boolean repeats() {
        return false;
    }
}
