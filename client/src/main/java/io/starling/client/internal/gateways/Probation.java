package io.starling.client.internal.gateways;

import io.starling.client.internal.transport.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Keeps work from gateways that were late of late: for a second, and twice as long each time that they soon relapse. */
public final class Probation {
    private static final long FIRST_NANOS = 1_000 * Loop.MILLI;
    private static final long LONGEST_NANOS = 16 * FIRST_NANOS;

    private record Term(long nanos, long untilNanos) {}

    private final Loop loop;
    private final Map<String, Term> terms = new HashMap<>();

    public Probation(Loop loop) {
        this.loop = loop;
    }

    /** Starts a term, or starts the present one over. */
    public void impose(String gateway) {
        long now = loop.now();
        terms.values().removeIf(term -> now - term.untilNanos > FIRST_NANOS);
        Term last = terms.get(gateway);
        long nanos = FIRST_NANOS;
        if (last != null) {
            nanos = now < last.untilNanos ? last.nanos : Math.min(LONGEST_NANOS, 2 * last.nanos);
        }
        terms.put(gateway, new Term(nanos, now + nanos));
    }

    public boolean holds(String gateway) {
        Term term = terms.get(gateway);
        return term != null && loop.now() < term.untilNanos;
    }

    /** Leaves out those on probation, unless they are most: then the trouble is the cluster's, and all must share it. */
    public <T> List<T> trusted(List<T> candidates, Function<T, String> gatewayOf) {
        List<T> trusted = terms.isEmpty()
                ? candidates
                : candidates.stream()
                        .filter(candidate -> !holds(gatewayOf.apply(candidate)))
                        .toList();
        return 2 * trusted.size() >= candidates.size() ? trusted : candidates;
    }
}
