package io.starling.verify.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.verify.history.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * When word of a late write could not travel, for reasons that the record shows and that no cluster can mend. Such a write may have
 * been unknown to the cluster when it answered a ping, so only a later frame can warn of it.
 */
final class Silences {
    /** A stream that is heard has a frame every 100 ms. */
    private static final long LONGEST_GAP_MICROS = 150_000;

    private final Map<String, Long> lastFrameMicros = new HashMap<>();
    private final Map<String, RangeSet<Long>> byStream = new HashMap<>();
    private final RangeSet<Long> stalls = TreeRangeSet.create();
    private long clientHeardMicros = Long.MAX_VALUE;

    void accept(Event event) {
        switch (event.kind()) {
            case STALL -> stalls.add(Range.closedOpen(event.sent(), event.got()));
            case WATCH_OPEN, WATCH_FRAME -> heard(event.source(), event.got());
            case END -> Map.copyOf(lastFrameMicros).keySet().forEach(source -> heard(source, event.got()));
            case WRITE -> {
                if (event.source().equals(Event.CLIENT) && event.succeeded()) {
                    clientHeardMicros = Math.min(clientHeardMicros, event.got());
                }
            }
            default -> {}
        }
    }

    private void heard(String source, long micros) {
        Long last = lastFrameMicros.put(source, micros);
        if (last != null && micros - last > LONGEST_GAP_MICROS) {
            byStream.computeIfAbsent(source, unused -> TreeRangeSet.create()).add(Range.closedOpen(last, micros));
        }
    }

    /** What a subscriber reads after a silence may be older by that much, but not older than the ping that it answers. */
    long heardUntil(String source, long pingMicros, long untilMicros) {
        return untilMicros - length(byStream.getOrDefault(source, TreeRangeSet.create()), pingMicros, untilMicros);
    }

    /** For how long the Java client could tell the cluster of a call: once it had got through, and while the recorder ran. */
    long toldMicros(long calledMicros, long untilMicros) {
        long fromMicros = Math.min(untilMicros, Math.max(calledMicros, clientHeardMicros));
        return untilMicros - fromMicros - length(stalls, fromMicros, untilMicros);
    }

    private static long length(RangeSet<Long> spells, long fromMicros, long toMicros) {
        return spells.subRangeSet(Range.closedOpen(fromMicros, toMicros)).asRanges().stream()
                .mapToLong(spell -> spell.upperEndpoint() - spell.lowerEndpoint())
                .sum();
    }
}
