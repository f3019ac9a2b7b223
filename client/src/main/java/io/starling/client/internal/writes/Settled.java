package io.starling.client.internal.writes;

import io.starling.client.internal.transport.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The failed requests that retries have made good, until their gateways know. Those would else ask the ledger about each write,
 * just when they are short of time, and keep results stale meanwhile.
 */
final class Settled {
    /** By then a gateway has stopped counting the request. */
    private static final long LAPSE_NANOS = 10_500 * Loop.MILLI;

    private static final int MOST_AT_ONCE = 1_024;

    /** By gateway and number, when each was settled. */
    private final Map<String, Map<Long, Long>> untold = new HashMap<>();

    void add(Attempts.Attempt attempt, long now) {
        untold.computeIfAbsent(attempt.gateway(), unused -> new LinkedHashMap<>())
                .put(attempt.number(), now);
    }

    /** Those that have something to hear. */
    Set<String> gateways(long now) {
        untold.values().forEach(own -> own.values().removeIf(nanos -> now - nanos > LAPSE_NANOS));
        untold.values().removeIf(Map::isEmpty);
        return Set.copyOf(untold.keySet());
    }

    List<Long> next(String gateway, Set<Long> onTheirWay) {
        return untold.getOrDefault(gateway, Map.of()).keySet().stream()
                .filter(number -> !onTheirWay.contains(number))
                .limit(MOST_AT_ONCE)
                .toList();
    }

    void forget(String gateway, Collection<Long> numbers) {
        Map<Long, Long> own = untold.get(gateway);
        if (own != null) {
            numbers.forEach(own::remove);
        }
    }
}
