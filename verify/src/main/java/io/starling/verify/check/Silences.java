package io.starling.verify.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.verify.history.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * When word of a call of the Java client could not travel, for reasons that the record shows and that no cluster can mend. Such a write
 * may have been unknown to the cluster when it answered a ping, so only a later frame can warn of it.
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

    /**
     * For how long word of a call could travel to a subscriber: once the client had got through, while the recorder ran, and while the
     * stream was heard. What is read after a silence may be older by that much, but not older than the ping that it answers.
     */
    long travelMicros(long calledMicros, String source, long pingMicros, long untilMicros) {
        RangeSet<Long> open = TreeRangeSet.create();
        open.add(Range.closedOpen(Math.min(untilMicros, Math.max(calledMicros, clientHeardMicros)), untilMicros));
        open.removeAll(stalls);
        open.removeAll(byStream.getOrDefault(source, TreeRangeSet.create()).subRangeSet(Range.atLeast(pingMicros)));
        return open.asRanges().stream()
                .mapToLong(spell -> spell.upperEndpoint() - spell.lowerEndpoint())
                .sum();
    }
}
