package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * How long each ledger node has lately taken to answer a new session. An answer counts even if the host has turned away
 * meanwhile, or it would never learn to wait for nodes that are all far or busy. A dead node earns no time.
 */
final class Openings {
    private static final long MOST_NANOS = SECONDS.toNanos(1);

    /** Longer than a node is shunned, so its trial has the time too. */
    private static final long MEMORY_NANOS = SECONDS.toNanos(12);

    private final Map<String, Opened> timed = new HashMap<>();
    private final Map<String, Answer> answers = new HashMap<>();

    private record Opened(long session, long nanos) {}

    private record Answer(long tookNanos, long nanos) {}

    /** Returns how long the answer may be expected to take. */
    long onOpened(String node, long session, long nowNanos) {
        timed.putIfAbsent(node, new Opened(session, nowNanos));
        Answer last = answers.get(node);
        return last == null || nowNanos - last.nanos > MEMORY_NANOS ? 0 : last.tookNanos;
    }

    void onData(String node, long session, long nowNanos) {
        Opened opened = timed.get(node);
        if (opened != null && session >= opened.session) {
            timed.remove(node);
            if (session == opened.session) {
                answers.put(node, new Answer(Math.min(MOST_NANOS, nowNanos - opened.nanos), nowNanos));
            }
        }
    }
}
