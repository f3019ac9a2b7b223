package io.starling.cluster.ledger;

import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import java.util.HashMap;
import java.util.Map;

/** One file of the shared log, and how long it is needed. */
final class Segment {
    final long number;
    /** Where its last synced record begins. It has none while this is negative. */
    long lastOffset = -1;

    /** The size of its file, which may be an earlier and longer segment's. */
    long fileBytes;

    boolean damaged;

    /** The last batch of each writer in it. */
    private final Map<Long, Last> lastByWriter = new HashMap<>();

    private long decidedAt = Long.MAX_VALUE;

    private record Last(long opened, long number) {}

    Segment(long number) {
        this.number = number;
    }

    void add(LogFact fact) {
        if (fact.hasBatch()) {
            WriteBatch batch = fact.getBatch();
            lastByWriter.merge(
                    batch.getWriter(),
                    new Last(batch.getOpened(), batch.getNumber()),
                    (a, b) -> a.number > b.number ? a : b);
        }
    }

    /** Takes the newest step, once nothing more is added. */
    void review(Step head) {
        if (!isDecided()
                && lastByWriter.entrySet().stream()
                        .allMatch(last -> StepBacklog.isDecided(
                                last.getKey(), last.getValue().opened, last.getValue().number, head))) {
            decidedAt = head.getNumber();
            lastByWriter.clear();
        }
    }

    boolean isDecided() {
        return decidedAt != Long.MAX_VALUE;
    }

    /** Whether it says nothing about the steps after this one. */
    boolean endsBy(long step) {
        return decidedAt <= step;
    }
}
