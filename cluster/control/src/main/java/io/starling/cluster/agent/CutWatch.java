package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;

/** Tells a node's log and its probes when it hears of no cuts. Without a leader, no status can. */
final class CutWatch {
    /** Longer than any election. */
    private static final long LASTING_NANOS = SECONDS.toNanos(5);

    private final Logger log;
    private long seenNanos;
    private boolean warned;
    private volatile String awaited = "";

    CutWatch(Logger log, long nowNanos) {
        this.log = log;
        seenNanos = nowNanos;
    }

    /**
     * @param misses whether the node has a cluster and has read its disk, but has lately heard of no cut
     * @param why says whom it waits for
     */
    void tick(boolean misses, Supplier<String> why, long nowNanos) {
        awaited = misses ? why.get() : "";
        if (!misses) {
            if (warned) {
                log.info("This node hears from a majority again.");
            }
            warned = false;
            seenNanos = nowNanos;
        } else if (!warned && nowNanos - seenNanos >= LASTING_NANOS) {
            warned = true;
            log.warn("This node serves nobody. {}", awaited);
        }
    }

    /** Any thread may ask. */
    Optional<String> awaited() {
        return Optional.of(awaited).filter(words -> !words.isEmpty());
    }
}
